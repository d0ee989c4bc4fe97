#include "entity/keyed_sums.h"

#include <algorithm>
#include <functional>
#include <utility>

namespace throng {
namespace {

using Entry = KeyedSums::Entry;

/// Sorts `entries` by key. The sums of many tiles or nodes are sorted runs whose keys hardly interleave, and
/// merging those takes linear time.
void sort_entries(std::vector<Entry>& entries) {
  constexpr size_t kMinMeanRunSize = 8;
  std::vector<std::span<const Entry>> runs;
  for (auto first = entries.cbegin(); first != entries.cend();) {
    if (runs.size() * kMinMeanRunSize > entries.size())
      return void(std::ranges::sort(entries, {}, &Entry::key));
    const auto end = std::ranges::is_sorted_until(first, entries.cend(), {}, &Entry::key);
    runs.emplace_back(std::exchange(first, end), end);
  }
  if (runs.size() <= 1) return;
  const auto get_first_key = [](std::span<const Entry> run) { return run.front().key; };
  std::ranges::make_heap(runs, std::greater(), get_first_key);
  std::vector<Entry> merged;
  merged.reserve(entries.size());
  while (!runs.empty()) {
    std::ranges::pop_heap(runs, std::greater(), get_first_key);
    std::span<const Entry>& run = runs.back();
    const uint64_t max_key = runs.size() == 1 ? UINT64_MAX : get_first_key(runs.front());
    for (; !run.empty() && run.front().key <= max_key; run = run.subspan(1)) merged.push_back(run.front());
    if (run.empty()) {
      runs.pop_back();
    } else {
      std::ranges::push_heap(runs, std::greater(), get_first_key);
    }
  }
  entries = std::move(merged);
}

}  // namespace

KeyedSums& KeyedSums::operator+=(const KeyedSums& other) {
  entries_.insert(entries_.end(), other.entries_.begin(), other.entries_.end());
  return *this;
}

std::span<const KeyedSums::Entry> KeyedSums::combine_terms() {
  sort_entries(entries_);
  size_t count = 0;
  for (const Entry& term : entries_) {
    if (count > 0 && entries_[count - 1].key == term.key) {
      entries_[count - 1].sum += term.sum;
    } else {
      entries_[count++] = term;
    }
  }
  entries_.resize(count);
  std::erase_if(entries_, [](const Entry& entry) { return entry.sum == 0; });
  return entries_;
}

Bytes KeyedSums::encode_sums() {
  Bytes bytes;
  uint64_t previous_key = 0;
  for (const auto& [key, sum] : combine_terms()) {
    append_varint(bytes, key - std::exchange(previous_key, key));
    append_varint(bytes, sum);
  }
  return bytes;
}

void KeyedSums::add_encoded_sums(ByteSpan bytes) {
  ByteReader reader(bytes);
  for (uint64_t key = 0; !reader.get_remaining().empty();) {
    key += reader.read_varint();
    add_term(key, reader.read_varint());
  }
}

}  // namespace throng
