#pragma once

#include <deque>
#include <map>
#include <optional>

#include "base/types.h"
#include "proto/protocol.pb.h"
#include "protocol/common/round_trip_meter.h"
#include "protocol/common/scheduler.h"
#include "storage/protobuf.h"

namespace throng {

/// A hash of the sources that produce and interpret messages (protocol/CMakeLists.txt). A process ignores
/// those of another version.
extern const uint32_t kWireVersion;

/// More than a jumbo frame, because a link with a wrong MTU passes small packets; and less than TCP's initial
/// window, so that it takes no further round trip.
inline constexpr size_t kLinkProbeBytes = 10 << 10;

/// The outcome of a call.
struct Reply {
  wire::Response response;
  /// Never null.
  SharedBytes payload;

  bool is_failed() const { return !response.error().empty(); }
};

/// The payload of `reply`; absent if the call has failed or the payload is malformed.
template <typename Proto>
std::optional<Proto> parse_reply(const Reply& reply) {
  Proto message;
  if (reply.is_failed() ||
      !message.ParseFromArray(reply.payload->data(), static_cast<int>(reply.payload->size())))
    return std::nullopt;
  return message;
}

inline std::vector<NodeId> list_node_ids(const google::protobuf::RepeatedField<uint32_t>& field) {
  std::vector<NodeId> nodes;
  for (const uint32_t node : field) nodes.push_back(NodeId(node));
  return nodes;
}

/// Addresses envelopes, and matches responses to calls.
class Messenger {
 public:
  using ReplyHandler = std::function<void(const Reply&)>;

  /// Answers one request.
  struct Responder {
    Messenger* messenger;
    Address address;
    Channel channel;
    uint64_t call_id;

    void send_response(wire::Response response = {}, SharedBytes payload = nullptr) const;
    /// An empty `error` reports success.
    void send_status(const std::string& error) const;
    void send_payload(TaskResult<Bytes>& result) const;
  };

  /// `node` is absent on a coordinator, which may have several addresses.
  Messenger(Environment& environment, Address address, std::optional<NodeId> node = std::nullopt);

  const Address& get_address() const { return address_; }

  RoundTripMeter& get_round_trips() { return round_trips_; }

  /// Later envelopes carry `term` and a stamp; zero ends that.
  void set_term(Term term) { term_ = term; }

  /// As in wire::Envelope, for later envelopes.
  void set_cluster_id(uint64_t cluster_id) { cluster_id_ = cluster_id; }
  /// Later envelopes carry it while there is no cluster ID. It causes no refusals.
  void set_proposed_cluster_id(uint64_t cluster_id) { proposed_cluster_id_ = cluster_id; }
  void set_has_lease(bool has_lease) { has_lease_ = has_lease; }

  void send_envelope(const Address& address, Channel channel, wire::Envelope envelope,
                     SharedBytes payload = nullptr);

  /// Calls `handler` exactly once, later: with the response, or with an error after `timeout` or fail_calls.
  void start_call(const Address& address, Channel channel, wire::Envelope envelope, SharedBytes payload,
                  Duration timeout, ReplyHandler handler);

  /// The calls that this process has started.
  uint64_t get_call_count() const { return next_call_id_ - process_id_; }

  /// Fails the calls to `address`, and its calls to this process whose response may have been lost. To be
  /// called after each loss of a connection to `address`, too.
  void fail_calls(const Address& address);

  /// As in Environment. The receiver ignores their remaining messages once it has one of a later stream.
  void close_streams(const Address& address);

  /// Returns the envelope of `message`, unless it is malformed, of another wire version or cluster, meant for
  /// another node, from a superseded connection, or a response, which goes to its handler. Afterwards the
  /// message's payload is not null.
  std::optional<wire::Envelope> receive_message(Message& message);

  Responder make_responder(const wire::Envelope& request, Channel channel) {
    return {this, request.sender(), channel, request.call_id()};
  }

 private:
  struct Call {
    Address address;
    Time deadline;
    ReplyHandler handler;
  };

  struct SentResponse {
    Time time;
    Responder responder;
  };

  /// The latest connection on which a sender's messages of one channel have arrived.
  struct IncomingConnection {
    uint64_t sender_process = 0;
    uint64_t number = 0;
  };

  /// Returns false for an envelope of a connection that a later one has replaced. TCP still delivers the data
  /// of a closed socket, possibly after that of its successor.
  bool accept_connection(const wire::Envelope& envelope);
  /// Refuses an envelope that is meant for another node, and returns false. A host name may resolve to a
  /// stale IP address, and a node may take over the address of another.
  bool accept_receiver(const wire::Envelope& envelope);
  /// At a bounded rate.
  void log_refusal(const wire::Envelope& envelope, std::string_view reason);
  void fail_calls_if(const std::function<bool(const Call&)>& predicate, std::string_view reason);
  void expire_calls();
  void record_response(const Responder& responder);
  void expire_sent_responses();
  /// Responses travel on this process's streams, so a caller does not see their loss. A stream to a machine
  /// that has lost power breaks only at the first message to its next process.
  void report_lost_responses(const Address& address);

  Environment& environment_;
  Address address_;
  const std::optional<NodeId> node_;
  Term term_{};
  uint64_t cluster_id_ = 0;
  uint64_t proposed_cluster_id_ = 0;
  bool has_lease_ = false;
  uint64_t next_call_id_;
  const uint64_t process_id_ = next_call_id_;
  uint64_t connection_number_ = 0;
  /// By sender, receiver, and whether the channel is kBulk.
  std::map<std::tuple<Address, Address, bool>, IncomingConnection> incoming_connections_;
  std::map<uint64_t, Call> calls_;
  /// The recent ones, oldest first.
  std::deque<SentResponse> sent_responses_;
  Time next_warning_time_{};
  RoundTripMeter round_trips_;
  Throttle expiry_;
  Scheduler scheduler_;
};

using AddressBook = std::map<NodeId, Address>;

uint64_t compute_address_checksum(const AddressBook& addresses);

}  // namespace throng
