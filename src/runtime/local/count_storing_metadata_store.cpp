#include "runtime/local/count_storing_metadata_store.h"

#include <spdlog/spdlog.h>

#include "protocol/coordinator/cluster/state_layout.h"

namespace throng {

void CountStoringMetadataStore::compare_and_swap(const std::string& key, const Value& expected,
                                                 const Value& desired, const Writes& other_writes,
                                                 std::function<void(Outcome)> callback) {
  const Tick tick_count = key == kStateKey && desired ? find_marked_tick_count({*desired, other_writes}) : 0;
  if (tick_count <= stored_tick_count_)
    return store_.compare_and_swap(key, expected, desired, other_writes, std::move(callback));
  scheduler_.run_task(
      Executor::kDisk,
      [count = count_, tick_count] {
        count.raise_count(tick_count);
        return tick_count;
      },
      [this, key, expected, desired, other_writes,
       callback = std::move(callback)](const TaskResult<Tick>& result) {
        if (!result.error.empty()) {
          spdlog::warn("cannot store the committed tick count: {}", result.error);
          return callback(Outcome::kUnavailable);
        }
        stored_tick_count_ = std::max(stored_tick_count_, result.value);
        store_.compare_and_swap(key, expected, desired, other_writes, callback);
      });
}

}  // namespace throng
