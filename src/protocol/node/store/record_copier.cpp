#include "protocol/node/store/record_copier.h"

#include <algorithm>

#include "protocol/common/timing.h"

namespace throng {
namespace {

constexpr Duration kStoreTimeout = std::chrono::seconds(15);

/// The digest of the records of `spans`, which are of one generation and tick. Throws UnavailableError if one
/// is missing.
Hash128 sum_digests(RecordStores& stores, const Lineage& lineage, std::vector<RecordSpan> spans) {
  if (spans.empty()) return {};
  TickRecords records = SpanSweep(std::move(spans)).take_tick();
  Hash128 sum;
  for (const auto& store : stores.get_lineage_stores(lineage)) {
    store->read_frames(records.generation, records.tick, [&](const RecordHeader& header) {
      if (header.is_state() && records.regions.erase(header.region) != 0) sum += header.digest;
      return false;
    });
  }
  if (!records.regions.empty())
    throw UnavailableError("{} records of tick {} are missing", records.regions.size(), records.tick);
  return sum;
}

}  // namespace

struct RecordCopier::Copy {
  Lineage lineage;
  Address target;
  NodeId target_node;
  Messenger::Responder responder;
  /// Until the first chunk.
  std::vector<RecordSpan> spans;
  SpanSweep sweep;
  /// The spans and records that were omitted because they are unreadable.
  uint64_t damaged_count = 0;
  /// The copier's, at the start.
  uint64_t cancellation_count = 0;
  Time deadline{};
  bool is_repair = false;

  void send_result(const std::string& error, bool has_store_failed = false) const {
    wire::Response response;
    response.set_error(error);
    response.set_has_store_failed(has_store_failed);
    response.set_damaged_record_count(damaged_count);
    responder.send_response(std::move(response));
  }

  /// Extends each span back to the snapshot on which it depends, and drops those that are unreadable.
  void start_sweep(RecordStores& stores) {
    damaged_count += std::erase_if(spans, [&](RecordSpan& span) {
      const auto chains = stores.read_chains(lineage, span.generation, span.first_tick, {&span.region, 1});
      if (!chains[0].empty()) span.first_tick = chains[0].front().header.tick;
      return chains[0].empty();
    });
    sweep = SpanSweep(std::exchange(spans, {}));
  }

  Bytes read_chunk(RecordStores& stores) {
    if (!spans.empty()) start_sweep(stores);
    Bytes chunk;
    while (!sweep.is_finished() && chunk.size() < kChunkSize)
      damaged_count += stores.copy_frames(lineage, sweep.take_tick(), is_repair, chunk);
    return chunk;
  }
};

void RecordCopier::start_copy(const wire::Envelope& request) {
  const wire::CopyRequest& body = request.copy_request();
  if (body.lineage().empty()) throw CorruptDataError("the copy request names no run");
  const auto copy = std::make_shared<Copy>(Copy{body.lineage(), body.target(), NodeId(body.target_node()),
                                                messenger_.make_responder(request, Channel::kControl),
                                                parse_spans(body.spans())});
  copy->cancellation_count = cancellation_count_;
  copy->is_repair = body.is_repair();
  copy->deadline = scheduler_.get_time() + timing::kCopyTimeout;
  copy_chunk(copy);
}

void RecordCopier::send_frames(const wire::Envelope& request) {
  const wire::FramesRequest& body = request.frames_request();
  if (body.lineage().empty()) throw CorruptDataError("the frames request names no run");
  const Messenger::Responder responder = messenger_.make_responder(request, Channel::kBulk);
  scheduler_.run_task(
      Executor::kRead,
      [copy = Copy{body.lineage(), {}, {}, responder, parse_spans(body.spans())},
       summed_spans = parse_spans(body.summed_spans()), stores = stores_]() mutable {
        wire::FetchedFrames answer;
        for (Bytes chunk; !(chunk = copy.read_chunk(*stores)).empty();)
          answer.mutable_frames()->append(view_as_text(chunk));
        const Hash128 digest = sum_digests(*stores, copy.lineage, summed_spans);
        answer.set_digest_low(digest.low);
        answer.set_digest_high(digest.high);
        return serialize_message(answer);
      },
      [responder](TaskResult<Bytes>& result) { responder.send_payload(result); });
}

void RecordCopier::copy_chunk(const std::shared_ptr<Copy>& copy) {
  if (copy->cancellation_count != cancellation_count_ || scheduler_.get_time() >= copy->deadline)
    return copy->send_result("the copy has timed out, or its term has ended");
  scheduler_.run_task(
      Executor::kRead, [copy, stores = stores_] { return copy->read_chunk(*stores); },
      [this, copy](TaskResult<Bytes>& chunk) {
        if (chunk.value.empty()) return copy->send_result(chunk.error);
        wire::Envelope request;
        request.set_store_frames_run(copy->lineage[0]);
        request.set_receiver_node(copy->target_node);
        messenger_.start_call(
            copy->target, Channel::kBulk, std::move(request), share_bytes(std::move(chunk.value)),
            kStoreTimeout, scheduler_.guard_callback([this, copy](const Reply& reply) {
              if (reply.is_failed() || copy->sweep.is_finished())
                return copy->send_result(reply.response.error(), reply.response.has_store_failed());
              scheduler_.start_timer(get_chunk_pause(environment_), [this, copy] { copy_chunk(copy); });
            }));
      });
}

}  // namespace throng
