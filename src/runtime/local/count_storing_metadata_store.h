#pragma once

#include "protocol/common/scheduler.h"
#include "protocol/environment.h"
#include "storage/stored_tick_count.h"

namespace throng {

/// The metadata store of the coordinator of `throng run`. A coordinator reports only ticks whose marked count
/// the metadata store has, so storing that count in the run directory first makes it an upper bound of what
/// any client has seen, and a lower bound of what two nodes have marked.
class CountStoringMetadataStore final : public MetadataStore {
 public:
  CountStoringMetadataStore(Environment& environment, MetadataStore& store, StoredTickCount count)
      : store_(store), count_(std::move(count)), scheduler_(environment) {}

  void get_value(const std::string& key, std::function<void(Outcome, Value)> callback) override {
    store_.get_value(key, std::move(callback));
  }

  void get_values(const std::string& prefix, std::function<void(Outcome, Values)> callback) override {
    store_.get_values(prefix, std::move(callback));
  }

  void compare_and_swap(const std::string& key, const Value& expected, const Value& desired,
                        const Writes& other_writes, std::function<void(Outcome)> callback) override;

 private:
  MetadataStore& store_;
  const StoredTickCount count_;
  /// The highest count that this process has stored.
  Tick stored_tick_count_ = 0;
  Scheduler scheduler_;
};

}  // namespace throng
