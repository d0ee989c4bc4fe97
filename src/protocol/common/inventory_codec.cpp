#include "protocol/common/inventory_codec.h"

namespace throng {

void append_span(wire::Spans& spans, const RecordSpan& span) {
  spans.add_generations(span.generation);
  spans.add_regions(span.region);
  spans.add_first_ticks(span.first_tick);
  spans.add_last_ticks(span.last_tick);
}

std::vector<RecordSpan> parse_spans(const wire::Spans& spans) {
  const int count = spans.regions_size();
  if (spans.generations_size() != count || spans.first_ticks_size() != count ||
      spans.last_ticks_size() != count) {
    throw CorruptDataError("the columns of {} spans differ in length", count);
  }
  std::vector<RecordSpan> result;
  for (int index = 0; index < count; ++index) {
    result.push_back({Generation(spans.generations(index)), spans.regions(index), spans.first_ticks(index),
                      spans.last_ticks(index)});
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

uint64_t sum_checksums(const google::protobuf::RepeatedPtrField<std::string>& batches) {
  uint64_t sum = 0;
  for (const std::string& batch : batches) sum += compute_checksum(view_as_bytes(batch));
  return sum;
}

}  // namespace throng
