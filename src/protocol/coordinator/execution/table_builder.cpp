#include "protocol/coordinator/execution/table_builder.h"

namespace throng {

TableBuilder::TableBuilder(Environment& environment, std::shared_ptr<const Model> model,
                           const EncodedTables& stored_tables, Handlers handlers)
    : model_(std::move(model)), handlers_(std::move(handlers)), scheduler_(environment) {
  if (stored_tables.empty()) return;
  next_index_ = stored_tables.rbegin()->first + 1;
  last_table_ = share_bytes(stored_tables.rbegin()->second);
}

void TableBuilder::add_sums(wire::CongestionSums sums, size_t share_count) {
  Shares& shares = shares_[sums.table_index()];
  shares.sums.push_back(std::move(*sums.mutable_sums()));
  shares.expected_count = share_count;
  encode_next_table();
}

void TableBuilder::encode_next_table() {
  const auto entry = shares_.find(next_index_);
  if (is_encoding_ || entry == shares_.end() || entry->second.sums.size() < entry->second.expected_count)
    return;
  is_encoding_ = true;
  auto encode = [model = model_, index = next_index_, shares = std::move(entry->second.sums),
                 previous_table = last_table_] {
    KeyedSums sums;
    for (const std::string& share : shares) sums.add_encoded_sums(view_as_bytes(share));
    return share_bytes(model->encode_congestion_table(index, std::move(sums), *previous_table));
  };
  shares_.erase(entry);
  scheduler_.run_task(Executor::kTables, std::move(encode), [this](TaskResult<SharedBytes>& table) {
    if (!table.value)
      return handlers_.handle_error(fmt::format("congestion table {}: {}", next_index_, table.error));
    is_encoding_ = false;
    const uint32_t index = next_index_++;
    tables_[get_table_summary_tick(index)] = last_table_ = table.value;
    encode_next_table();
    handlers_.handle_table(index, table.value);
  });
}

void TableBuilder::complete_summary(TickSummary& summary) {
  if (const auto entry = tables_.extract(summary.tick)) summary.congestion_table = *entry.mapped();
}

}  // namespace throng
