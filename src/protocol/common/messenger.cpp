#include "protocol/common/messenger.h"

#include <spdlog/spdlog.h>

#include "base/hash.h"

namespace throng {
namespace {

/// The resolution of call timeouts.
constexpr Duration kExpiryInterval = std::chrono::milliseconds(250);

constexpr Duration kMinWarningInterval = std::chrono::seconds(10);

/// A stale stream breaks one round trip after a response is sent on it. After a later loss, the call times
/// out.
constexpr Duration kSentResponseRetention = std::chrono::seconds(2);

wire::Envelope make_response_envelope(uint64_t call_id, wire::Response response) {
  wire::Envelope envelope;
  envelope.set_call_id(call_id);
  *envelope.mutable_response() = std::move(response);
  return envelope;
}

const SharedBytes& get_empty_payload() {
  static const SharedBytes payload = share_bytes({});
  return payload;
}

}  // namespace

void Messenger::Responder::send_response(wire::Response response, SharedBytes payload) const {
  messenger->record_response(*this);
  messenger->send_envelope(address, channel, make_response_envelope(call_id, std::move(response)),
                           std::move(payload));
}

void Messenger::Responder::send_status(const std::string& error) const {
  wire::Response response;
  response.set_error(error);
  send_response(std::move(response));
}

void Messenger::Responder::send_payload(TaskResult<Bytes>& result) const {
  if (!result.error.empty()) return send_status(result.error);
  send_response({}, share_bytes(std::move(result.value)));
}

Messenger::Messenger(Environment& environment, Address address, std::optional<NodeId> node)
    : environment_(environment),
      address_(std::move(address)),
      node_(node),
      // Random, so that a response to the previous process at this address matches no call.
      next_call_id_(environment.generate_random() >> 16),
      expiry_(environment, kExpiryInterval, [this] { expire_calls(); }),
      scheduler_(environment) {}

void Messenger::send_envelope(const Address& address, Channel channel, wire::Envelope envelope,
                              SharedBytes payload) {
  envelope.set_sender(address_);
  envelope.set_receiver(address);
  envelope.set_wire_version(kWireVersion);
  envelope.set_cluster_id(cluster_id_ != 0 ? cluster_id_ : proposed_cluster_id_);
  envelope.set_sender_process(process_id_);
  envelope.set_connection_number(connection_number_);
  envelope.set_is_bulk(channel == Channel::kBulk);
  if (channel == Channel::kControl) round_trips_.stamp_envelope(address, environment_.get_time(), envelope);
  if (term_ != 0) {
    envelope.set_term(term_);
    envelope.set_has_lease(has_lease_);
    envelope.set_stamp_us(environment_.get_time().count());
  }
  environment_.send_message(address, channel, {serialize_message(envelope), std::move(payload)});
}

void Messenger::start_call(const Address& address, Channel channel, wire::Envelope envelope,
                           SharedBytes payload, Duration timeout, ReplyHandler handler) {
  envelope.set_call_id(++next_call_id_);
  calls_.emplace(next_call_id_, Call{address, environment_.get_time() + timeout, std::move(handler)});
  send_envelope(address, channel, std::move(envelope), std::move(payload));
  expiry_.request_call();
}

void Messenger::close_streams(const Address& address) {
  ++connection_number_;
  environment_.close_streams(address);
}

void Messenger::fail_calls(const Address& address) {
  ++connection_number_;
  fail_calls_if([&](const Call& call) { return call.address == address; }, "was interrupted");
  report_lost_responses(address);
}

void Messenger::record_response(const Responder& responder) {
  expire_sent_responses();
  sent_responses_.push_back({environment_.get_time(), responder});
}

void Messenger::expire_sent_responses() {
  const Time min_time = environment_.get_time() - kSentResponseRetention;
  while (!sent_responses_.empty() && sent_responses_.front().time < min_time) sent_responses_.pop_front();
}

void Messenger::report_lost_responses(const Address& address) {
  expire_sent_responses();
  std::erase_if(sent_responses_, [&](const SentResponse& sent) {
    if (sent.responder.address != address) return false;
    // A caller that has received the response ignores this one.
    scheduler_.defer_call([this, responder = sent.responder] {
      wire::Response response;
      response.set_error(fmt::format("the response of {} was lost", address_));
      send_envelope(responder.address, responder.channel,
                    make_response_envelope(responder.call_id, std::move(response)));
    });
    return true;
  });
}

void Messenger::expire_calls() {
  const Time now = environment_.get_time();
  fail_calls_if([&](const Call& call) { return call.deadline <= now; }, "timed out");
  if (!calls_.empty()) expiry_.request_call();
}

void Messenger::fail_calls_if(const std::function<bool(const Call&)>& predicate, std::string_view reason) {
  std::erase_if(calls_, [&](const auto& entry) {
    const Call& call = entry.second;
    if (!predicate(call)) return false;
    Reply reply{{}, get_empty_payload()};
    reply.response.set_error(fmt::format("the call to {} {}", call.address, reason));
    scheduler_.defer_call([handler = call.handler, reply] { handler(reply); });
    return true;
  });
}

bool Messenger::accept_connection(const wire::Envelope& envelope) {
  IncomingConnection& latest =
      incoming_connections_[{envelope.sender(), envelope.receiver(), envelope.is_bulk()}];
  if (envelope.sender_process() == latest.sender_process && envelope.connection_number() < latest.number)
    return false;
  latest = {envelope.sender_process(), envelope.connection_number()};
  return true;
}

bool Messenger::accept_receiver(const wire::Envelope& envelope) {
  if (node_ && envelope.receiver() != address_) {
    log_refusal(envelope,
                fmt::format("it resolves {} to this node, which is {}", envelope.receiver(), address_));
    // Its next connection resolves the name again.
    environment_.reset_incoming_stream();
    return false;
  }
  if (!envelope.has_receiver_node() || NodeId(envelope.receiver_node()) == node_) return true;
  make_responder(envelope, Channel::kControl)
      .send_status(
          fmt::format("the process at {} is not node {}", envelope.receiver(), envelope.receiver_node()));
  return false;
}

void Messenger::log_refusal(const wire::Envelope& envelope, std::string_view reason) {
  const Time now = environment_.get_time();
  if (now < next_warning_time_) return;
  next_warning_time_ = now + kMinWarningInterval;
  spdlog::warn("ignoring {}: {}", envelope.sender(), reason);
}

std::optional<wire::Envelope> Messenger::receive_message(Message& message) {
  wire::Envelope envelope;
  if (!envelope.ParseFromArray(message.envelope.data(), static_cast<int>(message.envelope.size()))) {
    spdlog::debug("ignoring a malformed envelope of {} bytes", message.envelope.size());
    return std::nullopt;
  }
  if (envelope.wire_version() != kWireVersion) {
    log_refusal(envelope, fmt::format("its build has wire version {}, and this one {}",
                                      envelope.wire_version(), kWireVersion));
    return std::nullopt;
  }
  if (cluster_id_ != 0 && envelope.cluster_id() != 0 && envelope.cluster_id() != cluster_id_) {
    log_refusal(envelope,
                fmt::format("it is of cluster {:016x}, and this process of cluster {:016x}; correct the "
                            "foreign one's --data-dir or --coordinators, or empty its data directory",
                            envelope.cluster_id(), cluster_id_));
    return std::nullopt;
  }
  if (!accept_receiver(envelope) || !accept_connection(envelope)) return std::nullopt;
  round_trips_.record_envelope(envelope, environment_.get_time());
  if (!message.payload) message.payload = get_empty_payload();
  if (!envelope.has_response()) return envelope;
  if (auto call = calls_.extract(envelope.call_id())) {
    call.mapped().handler({std::move(*envelope.mutable_response()), message.payload});
  }
  return std::nullopt;
}

uint64_t compute_address_checksum(const AddressBook& addresses) {
  uint64_t checksum = 0;
  for (const auto& [node, address] : addresses)
    checksum += mix_bits(compute_checksum(view_as_bytes(address)) + node);
  return checksum;
}

}  // namespace throng
