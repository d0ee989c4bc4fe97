#include "protocol/node/execution/table_cache.h"

#include "base/hash.h"

namespace throng {
namespace {

SlicedTablePointer make_sliced_table(uint64_t checksum, const CongestionTablePointer& table,
                                     bool has_fields) {
  return std::make_shared<const SlicedTable>(
      SlicedTable{checksum, table, has_fields ? list_table_fields(*table) : std::vector<TableField>()});
}

}  // namespace

TableCache::TableCache(const NodeContext& context, std::shared_ptr<const Model> model,
                       uint64_t min_shared_anchor_count, std::function<void(const std::string&)> listener)
    : environment_(context.environment),
      model_(std::move(model)),
      listener_(std::move(listener)),
      server_(environment_, model_->get_definition()),
      scheduler_(environment_) {
  const Router& router = *model_->get_initial_table()->router;
  if (router.count_solved_anchors() < min_shared_anchor_count) {
    initial_table_ = make_sliced_table(0, model_->get_initial_table(), false);
    return;
  }
  router.share_searches();
  requester_.emplace(context, *model_, [this] { listener_(""); });
  scheduler_.run_task(
      Executor::kTables, [model = model_] { return make_sliced_table(0, model->get_initial_table(), true); },
      [this](TaskResult<SlicedTablePointer>& table) {
        // The fields are only a cache.
        initial_table_ = table.value ? table.value : make_sliced_table(0, model_->get_initial_table(), false);
        publish_tables();
        listener_("");
      });
}

void TableCache::add_table(uint32_t index, const SharedBytes& bytes) {
  if (tables_.contains(index)) return;
  const uint64_t checksum = tables_[index].checksum = compute_checksum(*bytes);
  scheduler_.run_task(
      Executor::kTables,
      [model = model_, index, bytes, checksum, recent_table = recent_table_,
       has_fields = requester_.has_value(), &environment = environment_] {
        return make_sliced_table(
            checksum,
            model->load_congestion_table(get_table_first_tick(index), *bytes, recent_table.get(),
                                         environment.get_executor_pool(Executor::kTables)),
            has_fields);
      },
      [this, index, checksum](TaskResult<SlicedTablePointer>& table) {
        const auto entry = tables_.find(index);
        if (entry == tables_.end() || entry->second.checksum != checksum) return;
        entry->second.table = std::move(table.value);
        if (!entry->second.table) tables_.erase(entry);
        publish_tables();
        listener_(table.error);
      });
}

void TableCache::keep_tables(const std::map<uint32_t, uint64_t>& checksums) {
  std::erase_if(tables_, [&](const auto& entry) {
    const auto checksum = checksums.find(entry.first);
    return checksum == checksums.end() || checksum->second != entry.second.checksum;
  });
  first_needed_index_ = 0;
  publish_tables();
}

void TableCache::publish_tables() {
  if (!requester_) return;
  SlicedTables tables;
  if (initial_table_) tables[0] = initial_table_;
  for (const auto& [index, entry] : tables_) {
    if (entry.table) tables[get_table_first_tick(index)] = entry.table;
  }
  server_.set_tables(tables, first_needed_index_ == 0 ? 0 : get_table_first_tick(first_needed_index_));
  requester_->set_tables(std::move(tables));
}

void TableCache::add_map(Tick first_tick, const RegionMap& map, bool is_first) {
  if (requester_) requester_->add_map(first_tick, map, is_first);
}

CongestionTablePointer TableCache::find_table(Tick tick) {
  const uint32_t count = count_effective_tables(tick);
  const auto entry = tables_.find(count - 1);
  const SlicedTablePointer table = count == 0               ? initial_table_
                                   : entry != tables_.end() ? entry->second.table
                                                            : nullptr;
  if (table == nullptr) return nullptr;
  if (requester_ && !requester_->is_ready(tick)) return nullptr;
  return recent_table_ = table->table;
}

uint32_t TableCache::find_missing_index(Tick tick) const {
  uint32_t index = get_first_needed_table(tick);
  while (tables_.contains(index)) ++index;
  return index;
}

void TableCache::drop_earlier_tables(Tick tick) {
  if (requester_) requester_->drop_earlier_maps(tick);
  first_needed_index_ = get_first_needed_table(tick);
  if (tables_.empty() || tables_.begin()->first >= first_needed_index_) return;
  tables_.erase(tables_.begin(), tables_.lower_bound(first_needed_index_));
  publish_tables();
}

}  // namespace throng
