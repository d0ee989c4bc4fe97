#include "protocol/common/inventory_codec.h"

namespace throng {
namespace {

/// Bounds the memory that a corrupt message can claim.
constexpr uint32_t kMaxSpanRepeatCount = 127;

RecordSpan shift_span(const RecordSpan& span, Tick tick_count) {
  return {span.generation, span.region, span.first_tick + tick_count, span.last_tick + tick_count};
}

}  // namespace

void append_span(wire::Spans& spans, const RecordSpan& span) {
  spans.add_generations(span.generation);
  spans.add_regions(span.region);
  spans.add_first_ticks(span.first_tick);
  spans.add_last_ticks(span.last_tick);
}

wire::Spans compress_spans(std::span<const RecordSpan> spans) {
  wire::Spans message;
  while (!spans.empty()) {
    const Tick interval_ticks = spans.size() > 1 ? spans[1].first_tick - spans[0].first_tick : 0;
    uint32_t count = 0;
    while (count < kMaxSpanRepeatCount && count + 1 < spans.size() &&
           spans[count + 1] == shift_span(spans[count], interval_ticks))
      ++count;
    append_span(message, spans.front());
    message.add_repeat_counts(count);
    message.add_repeat_interval_ticks(count > 0 ? interval_ticks : 0);
    spans = spans.subspan(count + 1);
  }
  return message;
}

std::vector<RecordSpan> join_retained_spans(std::span<const RecordSpan> spans, const Retention& retention) {
  const auto is_gap_thinned = [&](const RecordSpan& earlier, const RecordSpan& later) {
    return retention.interval_ticks != 0 && earlier.get_chain_key() == later.get_chain_key() &&
           uint64_t{earlier.last_tick} + 1 < later.first_tick &&
           retention.find_stored_tick(later.first_tick - 1) <= earlier.last_tick;
  };
  std::vector<RecordSpan> joined;
  for (const RecordSpan& span : spans) {
    if (!joined.empty() && is_gap_thinned(joined.back(), span)) {
      joined.back().last_tick = span.last_tick;
    } else {
      joined.push_back(span);
    }
  }
  return joined;
}

std::vector<RecordSpan> parse_spans(const wire::Spans& spans) {
  const int count = spans.regions_size();
  if (spans.generations_size() != count || spans.first_ticks_size() != count ||
      spans.last_ticks_size() != count || spans.repeat_interval_ticks_size() != spans.repeat_counts_size() ||
      (spans.repeat_counts_size() != 0 && spans.repeat_counts_size() != count)) {
    throw CorruptDataError("the columns of {} spans differ in length", count);
  }
  std::vector<RecordSpan> result;
  for (int index = 0; index < count; ++index) {
    result.push_back({Generation(spans.generations(index)), spans.regions(index), spans.first_ticks(index),
                      spans.last_ticks(index)});
    const uint32_t repeat_count = spans.repeat_counts().empty() ? 0 : spans.repeat_counts(index);
    if (repeat_count > kMaxSpanRepeatCount)
      throw CorruptDataError("a span repeats {} times, expected at most {}", repeat_count,
                             kMaxSpanRepeatCount);
    for (uint32_t repeat = 0; repeat < repeat_count; ++repeat)
      result.push_back(shift_span(result.back(), spans.repeat_interval_ticks(index)));
  }
  return result;
}

wire::BatchKeys encode_batch_set(const BatchSet& keys) {
  wire::BatchKeys message;
  for (const BatchInterval& interval : keys) {
    message.add_intervals(get_batch_generation(interval.lower()));
    message.add_intervals(get_batch_sequence(interval.lower()));
    message.add_intervals(get_batch_sequence(interval.upper()));
  }
  return message;
}

BatchSet parse_batch_set(const wire::BatchKeys& keys) {
  BatchSet set;
  for (int index = 0; index + 2 < keys.intervals_size(); index += 3) {
    const Generation generation{keys.intervals(index)};
    set.add(BatchInterval(make_batch_key(generation, keys.intervals(index + 1)),
                          make_batch_key(generation, keys.intervals(index + 2))));
  }
  return set;
}

BatchSet parse_own_batches(const wire::Inventory& inventory) {
  return parse_batch_set(inventory.history_keys()) - parse_batch_set(inventory.retired_history_keys());
}

uint64_t sum_checksums(const google::protobuf::RepeatedPtrField<std::string>& batches) {
  uint64_t sum = 0;
  for (const std::string& batch : batches) sum += compute_checksum(view_as_bytes(batch));
  return sum;
}

}  // namespace throng
