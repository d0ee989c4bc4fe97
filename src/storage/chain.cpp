#include "storage/chain.h"

#include "model/tally.h"
#include "storage/entity_codec.h"

namespace throng {

void apply_record(const Record& record, std::vector<Entity>& entities) {
  ByteReader reader(record.payload);
  if (record.header.kind == RecordKind::kSnapshot) {
    entities.clear();
    decode_snapshot(reader, entities);
  } else {
    apply_delta(reader, entities);
  }
}

void verify_entities(const RecordHeader& header, std::span<const Entity> entities) {
  if (entities.size() != header.entity_count || summarize_entities(entities).digest != header.digest) {
    throw CorruptDataError("decoded region {:x} does not have its recorded digest", header.region);
  }
}

std::vector<Entity> decode_chain(std::span<const Frame> chain, std::vector<Entity> entities) {
  if (chain.empty() ||
      std::ranges::any_of(chain, [](const Frame& frame) { return frame.records.size() != 1; })) {
    throw CorruptDataError("a chain needs at least one frame, and one record in each");
  }
  std::vector<ByteReader> deltas;
  for (const Frame& frame : chain) {
    const Record& record = frame.records.front();
    if (record.header.kind == RecordKind::kDelta) {
      deltas.emplace_back(record.payload);
    } else {
      deltas.clear();
      apply_record(record, entities);
    }
  }
  apply_deltas(deltas, entities);
  verify_entities(chain.back().records.front().header, entities);
  return entities;
}

}  // namespace throng
