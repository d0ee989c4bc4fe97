// The input is a segment file, and also a frame as a replica receives it.

#include "fuzz/fuzzer.h"
#include "fuzz/stored_segments.h"
#include "storage/chain.h"
#include "storage/density.h"
#include "support/frame_decoding.h"

namespace throng {

std::vector<Bytes> make_seed_inputs() {
  std::vector<Bytes> inputs;
  for (Bytes& segment : simulate_segment_files()) {
    inputs.push_back(segment);
    segment.resize(parse_frame_prefix(segment).value().get_frame_size());
    inputs.push_back(segment);
  }
  return inputs;
}

void test_input(ByteSpan input) {
  SimulatedDisk disk;
  SegmentStore store = open_segment(disk, input);
  store.read_history();
  for (const RecordSpan& span : store.list_spans()) {
    THRONG_CHECK(span.first_tick <= span.last_tick);
    const std::span region(&span.region, 1);
    std::vector<DensityCell> cells;
    if (const auto payload = store.read_densities(span.generation, span.first_tick, region).at(0))
      decode_density(*payload, cells);
    merge_density_cells(cells);
    decode_chain(store.read_chains(span.generation, span.last_tick, region).at(0));
  }
  for (const Record& record : decode_frame(input).records)
    THRONG_CHECK(record.header.kind <= RecordKind::kRetained);
  store.append_frame(input);
  store.sync_frames();
  store.list_spans();
}

}  // namespace throng
