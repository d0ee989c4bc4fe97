#include "protocol/node/execution/table_cache.h"

namespace throng {

TableCache::TableCache(Environment& environment, std::shared_ptr<const Model> model,
                       std::function<void(const std::string&)> listener)
    : environment_(environment),
      model_(std::move(model)),
      listener_(std::move(listener)),
      scheduler_(environment) {}

void TableCache::add_table(uint32_t index, const SharedBytes& bytes) {
  if (tables_.contains(index)) return;
  const uint64_t checksum = tables_[index].checksum = compute_checksum(*bytes);
  scheduler_.run_task(
      Executor::kTables,
      [model = model_, index, bytes, recent_table = recent_table_, &environment = environment_] {
        return model->load_congestion_table(get_table_first_tick(index), *bytes, recent_table.get(),
                                            environment.get_executor_pool(Executor::kTables));
      },
      [this, index, checksum](TaskResult<CongestionTablePointer>& table) {
        const auto entry = tables_.find(index);
        if (entry == tables_.end() || entry->second.checksum != checksum) return;
        entry->second.table = std::move(table.value);
        if (!entry->second.table) tables_.erase(entry);
        listener_(table.error);
      });
}

void TableCache::keep_tables(const std::map<uint32_t, uint64_t>& checksums) {
  std::erase_if(tables_, [&](const auto& entry) {
    const auto checksum = checksums.find(entry.first);
    return checksum == checksums.end() || checksum->second != entry.second.checksum;
  });
}

CongestionTablePointer TableCache::find_table(Tick tick) {
  const uint32_t count = count_effective_tables(tick);
  if (count == 0) return recent_table_ = model_->get_initial_table();
  const auto entry = tables_.find(count - 1);
  if (entry == tables_.end() || !entry->second.table) return nullptr;
  return recent_table_ = entry->second.table;
}

uint32_t TableCache::find_missing_index(Tick tick) const {
  uint32_t index = get_first_needed_table(tick);
  while (tables_.contains(index)) ++index;
  return index;
}

void TableCache::drop_earlier_tables(Tick tick) {
  tables_.erase(tables_.begin(), tables_.lower_bound(get_first_needed_table(tick)));
}

}  // namespace throng
