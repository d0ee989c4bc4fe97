#include "protocol/coordinator/execution/table_distributor.h"

#include <algorithm>

#include "protocol/common/group_interval.h"

namespace throng {
namespace {

/// The first timeout, which doubles up to kMaxBackoffCount times.
constexpr Duration kDeliveryTimeout = std::chrono::milliseconds(200);
constexpr double kDeliverySecondsPerByte = 0.3e-6;
constexpr uint32_t kMaxBackoffCount = 4;

}  // namespace

TableDistributor::TableDistributor(Environment& environment, const NodeClient& node_client,
                                   ParticipantSet& participants, Generation generation)
    : node_client_(node_client),
      participants_(participants),
      generation_(generation),
      scheduler_(environment) {}

void TableDistributor::add_table(uint32_t index, SharedBytes bytes) {
  tables_[index] = {std::move(bytes)};
  send_table(index);
}

void TableDistributor::send_tables() {
  for (const auto& [index, table] : tables_) send_table(index);
}

void TableDistributor::drop_earlier_tables(Tick tick) {
  tables_.erase(tables_.begin(), tables_.lower_bound(get_first_needed_table(tick)));
}

void TableDistributor::send_table(uint32_t index) {
  wire::TableDelivery delivery;
  delivery.set_generation(generation_);
  delivery.set_index(index);
  auto& addresses = *delivery.mutable_relay_addresses();
  for (const auto& [id, participant] : participants_.get_participants()) {
    if (participant.stage == Participant::Stage::kStarted &&
        participant.needed_tick_count > get_table_first_tick(index) &&
        participant.progress.missing_table_index() <= index) {
      addresses.Add(Address(participant.member->address));
    }
  }
  if (addresses.empty()) return;
  Table& table = tables_.at(index);
  std::rotate(addresses.pointer_begin(), addresses.pointer_begin() + table.attempt_count % addresses.size(),
              addresses.pointer_end());
  node_client_.send_table(delivery, table.bytes);
  if (std::exchange(table.has_timer, true)) return;
  // A node reports a table with its next group of ticks.
  const Duration timeout = kDeliveryTimeout + get_group_interval(addresses.size()) +
                           convert_to_duration(table.bytes->size() * kDeliverySecondsPerByte);
  scheduler_.start_timer(timeout * (1 << std::min(table.attempt_count++, kMaxBackoffCount)), [this, index] {
    if (!tables_.contains(index)) return;
    tables_.at(index).has_timer = false;
    send_table(index);
  });
}

}  // namespace throng
