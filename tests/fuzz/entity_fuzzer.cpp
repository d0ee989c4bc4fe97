// The input is a snapshot followed by deltas. Whatever they decode to survives a round trip.

#include "fuzz/fuzzer.h"
#include "simulation/simulator/reference_run.h"
#include "storage/entity_codec.h"

namespace throng {

std::vector<Bytes> make_seed_inputs() {
  // The larger run has compressed blocks.
  const auto square = make_square_run(400, 4);
  const ReferenceRun large_run(square->get_world(), square->get_definition());
  std::vector<Bytes> inputs;
  for (const ReferenceRun* run : {&get_test_run(1), &get_test_run(2), &large_run}) {
    Bytes& input = inputs.emplace_back();
    encode_snapshot({}, input);
    EntityStreamEncoder encoder;
    for (const Tick tick : {0U, 1U, 2U, run->get_tick_count() / 2, run->get_tick_count() / 2 + 1})
      encoder.encode_set(run->list_entities(tick, kEverywhere), input);
  }
  return inputs;
}

void test_input(ByteSpan input) {
  ByteReader reader(input);
  std::vector<Entity> entities;
  decode_snapshot(reader, entities);
  while (!reader.get_remaining().empty()) apply_delta(reader, entities);

  Bytes snapshot;
  encode_snapshot(entities, snapshot);
  ByteReader snapshot_reader(snapshot);
  std::vector<Entity> decoded;
  try {
    decode_snapshot(snapshot_reader, decoded);
  } catch (const CorruptDataError& error) {
    throw std::logic_error(error.what());
  }
  THRONG_CHECK(decoded == entities);
}

}  // namespace throng
