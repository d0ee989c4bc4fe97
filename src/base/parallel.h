#pragma once

#include <algorithm>
#include <functional>
#include <vector>

#include "base/thread_pool.h"

namespace throng {

/// Calls `produce(index, output)` for each index below `count`, and returns all output in index order.
template <typename T, typename Producer>
std::vector<T> collect_in_parallel(ThreadPool& pool, size_t count, const Producer& produce,
                                   size_t chunk_size = 4096) {
  std::vector<std::vector<T>> chunks((count + chunk_size - 1) / chunk_size);
  pool.run_loop(chunks.size(), [&](size_t chunk, size_t) {
    std::vector<T> output;
    const size_t end = std::min(count, (chunk + 1) * chunk_size);
    for (size_t index = chunk * chunk_size; index < end; ++index) produce(index, output);
    chunks[chunk] = std::move(output);
  });
  if (chunks.size() == 1) return std::move(chunks[0]);
  size_t total_size = 0;
  for (const std::vector<T>& chunk : chunks) total_size += chunk.size();
  std::vector<T> result;
  result.reserve(total_size);
  for (const std::vector<T>& chunk : chunks) result.insert(result.end(), chunk.begin(), chunk.end());
  return result;
}

/// Calls `run_task(index, task_pool)` for each index of `costs`. A task with a large share of the total cost
/// runs alone and gets `pool`; the others run side by side, and get a pool of one thread.
inline void run_nested_tasks(ThreadPool& pool, const std::vector<double>& costs,
                             const std::function<void(size_t, ThreadPool&)>& run_task) {
  constexpr double kLargeShare = 0.3;
  double total_cost = 0;
  for (const double cost : costs) total_cost += cost;
  std::vector<size_t> small_tasks;
  for (size_t index = 0; index < costs.size(); ++index) {
    if (costs[index] > kLargeShare * total_cost) {
      run_task(index, pool);
    } else {
      small_tasks.push_back(index);
    }
  }
  std::ranges::sort(small_tasks, std::greater(), [&](size_t index) { return costs[index]; });
  pool.run_loop(small_tasks.size(), [&](size_t item, size_t) {
    ThreadPool serial_pool(1);
    run_task(small_tasks[item], serial_pool);
  });
}

/// Sorts `values`, whose order `is_less` determines completely, so that the thread count has no effect.
template <typename T, typename Compare = std::less<>>
void sort_in_parallel(ThreadPool& pool, std::vector<T>& values, const Compare& is_less = {}) {
  constexpr size_t kMinPartSize = 16384;
  size_t part_size = std::max(kMinPartSize, values.size() / pool.get_thread_count() + 1);
  const auto count_parts = [&](size_t size) { return (values.size() + size - 1) / size; };
  const auto get_start = [&](size_t part) {
    return values.begin() + std::min(values.size(), part * part_size);
  };
  pool.run_loop(count_parts(part_size),
                [&](size_t part, size_t) { std::sort(get_start(part), get_start(part + 1), is_less); });
  for (; part_size < values.size(); part_size *= 2) {
    pool.run_loop(count_parts(2 * part_size), [&](size_t pair, size_t) {
      std::inplace_merge(get_start(2 * pair), get_start(2 * pair + 1), get_start(2 * pair + 2), is_less);
    });
  }
}

}  // namespace throng
