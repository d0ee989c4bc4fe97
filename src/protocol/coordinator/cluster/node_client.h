#pragma once

#include "protocol/common/table_relay.h"
#include "protocol/coordinator/cluster/broadcast_pacer.h"

namespace throng {

/// The leader's access to the registered nodes. The holder of a const reference can list and call them, but
/// can neither quarantine one nor assign it a generation.
class NodeClient {
 public:
  NodeClient(Environment& environment, Messenger& messenger, Membership& membership,
             size_t max_table_send_bytes)
      : messenger_(messenger),
        membership_(membership),
        max_table_send_bytes_(max_table_send_bytes),
        pacer_(environment, messenger, membership) {}

  BroadcastPacer& get_pacer() { return pacer_; }

  const Membership& get_membership() const { return membership_; }
  Membership& edit_membership() { return membership_; }

  /// Where the nodes reach this coordinator.
  const Address& get_own_address() const { return messenger_.get_address(); }

  /// The addresses of the nodes that may have a file.
  std::vector<Address> list_file_sources() const {
    std::vector<Address> sources;
    for (const auto& [id, member] : membership_.get_members()) {
      if (member.can_serve_reads()) sources.push_back(member.address);
    }
    return sources;
  }

  /// As in Messenger; `node` is a member.
  void start_call(NodeId node, Channel channel, wire::Envelope envelope, SharedBytes payload,
                  Duration timeout, Messenger::ReplyHandler handler) const {
    envelope.set_receiver_node(node);
    messenger_.start_call(get_address(node), channel, std::move(envelope), std::move(payload), timeout,
                          std::move(handler));
  }
  void send_envelope(NodeId node, Channel channel, wire::Envelope envelope,
                     SharedBytes payload = nullptr) const {
    messenger_.send_envelope(get_address(node), channel, std::move(envelope), std::move(payload));
  }

  void record_read_duration(NodeId node, Duration duration) const {
    membership_.record_read_duration(node, duration);
  }

  void send_table(const wire::TableDelivery& delivery, const SharedBytes& bytes) const {
    relay_table(messenger_, delivery, bytes, max_table_send_bytes_);
  }

  const Address& get_address(NodeId node) const { return membership_.find_member(node)->address; }

 private:
  Messenger& messenger_;
  Membership& membership_;
  const size_t max_table_send_bytes_;
  BroadcastPacer pacer_;
};

}  // namespace throng
