#include "protocol/node/store/surplus_remover.h"

#include <algorithm>

#include "protocol/node/store/record_copier.h"
#include "protocol/node/store/record_scrubber.h"

namespace throng {

struct SurplusRemover::Removal {
  RunId run;
  uint64_t reference_checksum;
  /// Ascending, and disjoint.
  std::vector<RecordSpan> spans;
  Messenger::Responder responder;
  uint64_t cancellation_count;
  std::shared_ptr<SegmentStore> store{};
  /// The current one is last. Later segments go first, so that no interruption leaves deltas without their
  /// snapshot.
  std::vector<std::pair<FrameLog*, uint32_t>> segments{};
  bool are_spans_trimmed = false;
  /// Of the next chunk of the current segment; absent before its first and after its last.
  std::optional<uint64_t> offset{};
  bool has_removed_records = false;
  /// What the store still lists of `spans` after the removal, and has not verified.
  std::optional<SpanSweep> remaining_copies{};

  /// For the appending thread.
  void list_segments(RecordStores& stores) {
    store = stores.get_own_store(run);
    for (FrameLog* const log : store->list_repair_logs()) {
      log->close_segment();
      std::set<uint32_t> numbers;
      for (const RecordSpan& span : spans)
        numbers.merge(log->find_segments(span.generation, {span.first_tick, span.last_tick}));
      for (const uint32_t number : numbers) segments.emplace_back(log, number);
    }
  }

  /// Spares the records on which the one after each span depends.
  void trim_spans() {
    std::erase_if(spans, [this](RecordSpan& span) {
      const auto chains = store->read_chains(span.generation, span.last_tick + 1, {&span.region, 1});
      if (chains[0].empty()) return false;
      const Tick snapshot_tick = chains[0].front().header.tick;
      span.last_tick = snapshot_tick - 1;
      return snapshot_tick <= span.first_tick;
    });
  }

  bool is_surplus(const RecordId& id) const {
    const auto next = std::ranges::upper_bound(spans, RecordSpan{id.generation, id.region, id.tick, kNoTick});
    return next != spans.begin() && std::prev(next)->get_chain_key() == std::pair(id.generation, id.region) &&
           std::prev(next)->has_tick(id.tick);
  }

  /// Reads only the directories.
  bool has_surplus_record(FrameLog& log, uint32_t segment) const {
    bool is_found = false;
    for (std::optional<uint64_t> position = 0; position && !is_found;) {
      log.read_segment(segment, position, RecordCopier::kChunkSize, [&](const RecordId& id) {
        is_found |= is_surplus(id);
        return false;
      });
    }
    return is_found;
  }

  /// The frames to keep of the next chunk. Absent if the current segment has no surplus record.
  std::optional<Bytes> read_chunk() {
    if (!std::exchange(are_spans_trimmed, true)) trim_spans();
    const auto [log, segment] = segments.back();
    if (!offset && !has_surplus_record(*log, segment)) return std::nullopt;
    offset = offset.value_or(0);
    Bytes chunk;
    for (const Frame& frame : log->read_segment(segment, offset, RecordCopier::kChunkSize,
                                                [this](const RecordId& id) { return !is_surplus(id); }))
      append_bytes(chunk, encode_frame(frame.header, frame.records));
    return chunk;
  }

  /// For the appending thread, which also stores the references.
  void drop_segment(RecordStores& stores) {
    if (stores.get_own_store(run) != store) throw UnavailableError("run {:016x} was indexed again", run);
    if (stores.compute_reference_checksum() != reference_checksum)
      throw UnavailableError("the node's references have changed");
    has_removed_records = true;
    segments.back().first->drop_segments({segments.back().second});
    segments.pop_back();
  }

  /// A removed copy may have stood in for a damaged one in another segment, which must not count now. Returns
  /// whether more are left to verify.
  bool verify_remaining_copies() {
    if (!has_removed_records) return false;
    if (!remaining_copies) {
      std::vector<RecordSpan> overlaps;
      for (const RecordSpan& listed : store->list_spans()) {
        for (RecordSpan span :
             std::ranges::equal_range(spans, listed.get_chain_key(), {}, &RecordSpan::get_chain_key)) {
          span.first_tick = std::max(span.first_tick, listed.first_tick);
          span.last_tick = std::min(span.last_tick, listed.last_tick);
          if (span.first_tick <= span.last_tick) overlaps.push_back(span);
        }
      }
      remaining_copies.emplace(std::move(overlaps));
    }
    verify_next_records(*store, *remaining_copies);
    return !remaining_copies->is_finished();
  }
};

void SurplusRemover::start_removal(const wire::SurplusRequest& request, Messenger::Responder responder) {
  const auto removal = std::make_shared<Removal>(Removal{request.run(), request.reference_checksum(),
                                                         parse_spans(request.spans()), std::move(responder),
                                                         cancellation_count_});
  std::ranges::sort(removal->spans);
  stores_->begin_removal(removal->run);
  scheduler_.run_task(
      Executor::kDisk,
      [removal, stores = stores_] {
        removal->list_segments(*stores);
        return true;
      },
      [this, removal](const TaskResult<bool>& result) {
        result.value ? rewrite_chunk(removal) : finish_removal(removal, result.error);
      });
}

void SurplusRemover::rewrite_chunk(const std::shared_ptr<Removal>& removal) {
  if (removal->segments.empty()) return finish_removal(removal, "");
  if (removal->cancellation_count != cancellation_count_)
    return finish_removal(removal, "its term has ended");
  scheduler_.run_task(
      Executor::kRead, [removal] { return removal->read_chunk(); },
      [this, removal](TaskResult<std::optional<Bytes>>& chunk) {
        if (!chunk.error.empty()) return finish_removal(removal, chunk.error);
        if (!chunk.value) {
          removal->segments.pop_back();
          return rewrite_chunk(removal);
        }
        if (chunk.value->empty()) return finish_chunk(removal);
        writer_.write_frames(removal->run, share_bytes(std::move(*chunk.value)),
                             scheduler_.guard_callback([this, removal](const std::string& error) {
                               if (!error.empty()) return finish_removal(removal, error);
                               scheduler_.start_timer(RecordCopier::get_chunk_pause(environment_),
                                                      [this, removal] { finish_chunk(removal); });
                             }));
      });
}

void SurplusRemover::finish_chunk(const std::shared_ptr<Removal>& removal) {
  if (removal->offset) return rewrite_chunk(removal);
  scheduler_.run_task(
      Executor::kDisk,
      [removal, stores = stores_] {
        removal->drop_segment(*stores);
        return true;
      },
      [this, removal](const TaskResult<bool>& result) {
        result.value ? rewrite_chunk(removal) : finish_removal(removal, result.error);
      });
}

void SurplusRemover::finish_removal(const std::shared_ptr<Removal>& removal, const std::string& error) {
  scheduler_.run_task(
      Executor::kRead, [removal] { return removal->verify_remaining_copies(); },
      [this, removal, error](const TaskResult<bool>& has_more) {
        if (has_more.value) {
          return scheduler_.start_timer(RecordCopier::get_chunk_pause(environment_),
                                        [this, removal, error] { finish_removal(removal, error); });
        }
        stores_->end_removal(removal->run);
        wire::Response response;
        response.set_error(error.empty() ? has_more.error : error);
        response.set_has_removed_records(removal->has_removed_records);
        removal->responder.send_response(std::move(response));
      });
}

}  // namespace throng
