#include "protocol/common/table_relay.h"

#include <algorithm>

namespace throng {
namespace {

constexpr size_t kMinBranchCount = 3;
/// Each message costs its sender a system call, and a fast run has 20 tables per second.
constexpr size_t kMaxBranchCount = 32;
constexpr size_t kEnvelopeBytes = 100;

}  // namespace

void relay_table(Messenger& messenger, const wire::TableDelivery& delivery, const SharedBytes& bytes,
                 size_t max_send_bytes) {
  const auto& addresses = delivery.relay_addresses();
  const size_t address_count = addresses.size();
  const size_t branch_count = std::min(
      address_count,
      std::clamp(max_send_bytes / (kEnvelopeBytes + bytes->size()), kMinBranchCount, kMaxBranchCount));
  const auto get_branch_start = [&](size_t branch) {
    return addresses.begin() + branch * address_count / branch_count;
  };
  for (size_t branch = 0; branch < branch_count; ++branch) {
    wire::Envelope envelope;
    wire::TableDelivery& relayed = *envelope.mutable_table_delivery();
    relayed.set_generation(delivery.generation());
    relayed.set_index(delivery.index());
    relayed.mutable_relay_addresses()->Add(get_branch_start(branch) + 1, get_branch_start(branch + 1));
    messenger.send_envelope(*get_branch_start(branch), Channel::kBulk, std::move(envelope), bytes);
  }
}

}  // namespace throng
