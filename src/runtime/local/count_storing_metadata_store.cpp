#include "runtime/local/count_storing_metadata_store.h"

#include <spdlog/spdlog.h>

#include "proto/run_list.pb.h"

namespace throng {
namespace {

/// The marked count of the only run in the value of `key`; zero if it lists none.
Tick parse_marked_tick_count(const std::string& key, const MetadataStore::Value& value) {
  wire::ClusterState state;
  if (key != kStateKey || !value || !state.ParseFromString(*value) || state.runs().empty()) return 0;
  return state.runs(0).marked_tick_count();
}

}  // namespace

void CountStoringMetadataStore::compare_and_swap(const std::string& key, const Value& expected,
                                                 const Value& desired,
                                                 std::function<void(Outcome)> callback) {
  const Tick tick_count = parse_marked_tick_count(key, desired);
  if (tick_count <= stored_tick_count_)
    return store_.compare_and_swap(key, expected, desired, std::move(callback));
  scheduler_.run_task(
      Executor::kDisk,
      [count = count_, tick_count] {
        count.raise_count(tick_count);
        return tick_count;
      },
      [this, key, expected, desired, callback = std::move(callback)](const TaskResult<Tick>& result) {
        if (!result.error.empty()) {
          spdlog::warn("cannot store the committed tick count: {}", result.error);
          return callback(Outcome::kUnavailable);
        }
        stored_tick_count_ = std::max(stored_tick_count_, result.value);
        store_.compare_and_swap(key, expected, desired, callback);
      });
}

}  // namespace throng
