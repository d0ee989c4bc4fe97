// The input is a sequence of history batches, each after its size.

#include "fuzz/fuzzer.h"
#include "fuzz/stored_segments.h"
#include "storage/history.h"

namespace throng {

std::vector<Bytes> make_seed_inputs() {
  std::vector<Bytes> inputs;
  for (const Bytes& segment : simulate_segment_files()) {
    SimulatedDisk disk;
    Bytes input;
    for (const SharedBytes& batch : open_segment(disk, segment).read_history()) {
      append_varint(input, batch->size());
      append_bytes(input, *batch);
    }
    if (!input.empty()) inputs.push_back(input);
  }
  return inputs;
}

void test_input(ByteSpan input) {
  std::vector<SharedBytes> batches;
  for (ByteReader reader(input); !reader.get_remaining().empty();) {
    const ByteSpan batch = reader.read_bytes(reader.read_varint());
    batches.push_back(std::make_shared<const Bytes>(batch.begin(), batch.end()));
  }
  const History history = assemble_history(batches);
  THRONG_CHECK(history.get_committed_tick_count() <= history.get_known_tick_count());
  for (Tick tick = 0; tick < history.get_known_tick_count(); ++tick) {
    THRONG_CHECK(history.get_summary(tick).tick == tick);
    THRONG_CHECK(history.get_layout(tick).first_tick <= tick);
  }
}

}  // namespace throng
