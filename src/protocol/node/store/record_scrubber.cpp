#include "protocol/node/store/record_scrubber.h"

#include <spdlog/spdlog.h>

namespace throng {
namespace {

/// At most 4 MB per second.
constexpr uint64_t kScrubChunkSize = 1'000'000;
constexpr Duration kChunkInterval = std::chrono::milliseconds(250);
/// Between the chunks of an initial scrub on a node that computes.
constexpr Duration kInitialChunkInterval = std::chrono::milliseconds(40);
/// What reading a tick's directories costs, in bytes of payload.
constexpr uint64_t kTickCost = 1000;

bool has_record(const std::vector<RecordSpan>& spans, const RecordId& id) {
  const auto chain = std::ranges::equal_range(
      spans, std::pair(id.generation, id.region), {},
      [](const RecordSpan& span) { return std::pair(span.generation, span.region); });
  return std::ranges::any_of(
      chain, [&](const RecordSpan& span) { return span.first_tick <= id.tick && id.tick <= span.last_tick; });
}

/// Verifies the ticks of `sweep` until `size` reaches that of a chunk. Returns the count of damaged records.
uint64_t verify_ticks(const SegmentStore& store, SpanSweep& sweep, uint64_t size) {
  std::vector<RecordId> missing_records;
  for (; size < kScrubChunkSize && !sweep.is_finished(); size += kTickCost) {
    TickRecords records = sweep.take_tick();
    for (const Frame& frame : store.take_whole_records(records.generation, records.tick, records.regions)) {
      for (const Record& record : frame.records) size += record.payload.size();
    }
    for (const uint64_t region : records.regions)
      missing_records.push_back({records.generation, records.tick, region});
  }
  if (missing_records.empty()) return 0;
  // Records that were thinned since the sweep began are not damaged.
  const std::vector<RecordSpan> spans = store.list_spans();
  std::erase_if(missing_records, [&](const RecordId& id) { return !has_record(spans, id); });
  for (const RecordId& id : missing_records) store.mark_unreadable(id);
  return missing_records.size();
}

}  // namespace

void verify_records(const SegmentStore& store) {
  for (SpanSweep sweep(store.list_spans()); !sweep.is_finished();) verify_next_records(store, sweep);
}

void verify_next_records(const SegmentStore& store, SpanSweep& sweep) {
  verify_ticks(store, sweep, 0);
}

struct RecordScrubber::Scrub {
  Lineage runs;
  uint64_t history_tag;
  bool is_initial;
  Messenger::Responder responder;
  /// Absent before the first chunk. The last is being verified.
  std::optional<std::vector<std::shared_ptr<SegmentStore>>> stores;
  SpanSweep sweep;
  /// The batches of that store that are not verified yet.
  BatchSet history_keys;
  uint64_t damaged_record_count = 0;

  void select_stores(RecordStores& all_stores) {
    stores.emplace();
    try {
      *stores = all_stores.get_lineage_stores(runs);
    } catch (const std::system_error& error) {
      // The inventory then reports the failure.
      if (!is_disk_failure(error)) throw;
    }
    if (is_initial) std::erase_if(*stores, [&](const auto& store) { return all_stores.is_verified(store); });
  }

  /// Returns the response's payload after the last chunk.
  std::optional<Bytes> verify_chunk(RecordStores& all_stores) {
    if (!stores) select_stores(all_stores);
    if (!stores->empty() && verify_store(*stores->back())) {
      all_stores.mark_verified(stores->back());
      stores->pop_back();
    }
    if (!stores->empty()) return std::nullopt;
    wire::InventoryRequest request;
    request.set_history_run(runs[0]);
    request.set_history_tag(history_tag);
    return all_stores.read_inventory(request);
  }

  /// Returns whether this was the store's last chunk.
  bool verify_store(const SegmentStore& store) {
    if (sweep.is_finished() && history_keys.empty()) {
      std::vector<RecordSpan> spans = store.list_spans();
      // A disk's error may have passed.
      for (const RecordId& id : store.list_unreadable_records())
        spans.push_back({id.generation, id.region, id.tick, id.tick});
      sweep = SpanSweep(std::move(spans));
      history_keys = store.list_history_batches(history_tag);
    }
    uint64_t size = 0;
    while (size < kScrubChunkSize && !history_keys.empty()) {
      const BatchSet keys = select_last_batches(history_keys, 1);
      for (const Bytes& batch : store.read_history_batches(keys, history_tag))
        size += kTickCost + batch.size();
      history_keys -= keys;
    }
    damaged_record_count += verify_ticks(store, sweep, size);
    return sweep.is_finished() && history_keys.empty();
  }
};

void RecordScrubber::queue_scrub(const wire::ScrubRequest& request, Messenger::Responder responder) {
  if (request.runs().empty()) throw CorruptDataError("the scrub request names no run");
  const auto position =
      request.is_initial() ? std::ranges::find(scrubs_, false, &Scrub::is_initial) : scrubs_.end();
  scrubs_.insert(position, std::make_shared<Scrub>(Scrub{request.runs(), request.history_tag(),
                                                         request.is_initial(), std::move(responder)}));
  if (!std::exchange(is_active_, true)) verify_chunk();
}

void RecordScrubber::drop_queued_scrubs() {
  scrubs_.resize(std::min<size_t>(scrubs_.size(), 1));
}

void RecordScrubber::verify_chunk() {
  is_active_ = !scrubs_.empty();
  if (!is_active_) return;
  const std::shared_ptr<Scrub> scrub = scrubs_.front();
  scheduler_.run_task(
      Executor::kRead, [scrub, stores = stores_] { return scrub->verify_chunk(*stores); },
      [this, scrub](TaskResult<std::optional<Bytes>>& result) {
        if (result.error.empty() && !result.value) {
          const Duration initial_interval =
              environment_.get_compute_task() ? kInitialChunkInterval : Duration();
          return scheduler_.start_timer(scrub->is_initial ? initial_interval : kChunkInterval,
                                        [this] { verify_chunk(); });
        }
        if (scrub->damaged_record_count > 0)
          spdlog::warn("{} records of run {:016x} are damaged", scrub->damaged_record_count, scrub->runs[0]);
        wire::Response response;
        response.set_error(result.error);
        response.set_damaged_record_count(scrub->damaged_record_count);
        scrub->responder.send_response(std::move(response), share_bytes(result.value.value_or(Bytes())));
        std::erase(scrubs_, scrub);
        verify_chunk();
      });
}

}  // namespace throng
