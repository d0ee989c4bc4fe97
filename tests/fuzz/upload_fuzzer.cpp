// The input is the body of an uploaded history after its size, and then the body of a part of frames. They
// pass through the decoders and checks of the upload routes.

#include "fuzz/fuzzer.h"
#include "fuzz/stored_segments.h"
#include "storage/frame_audit.h"
#include "storage/frame_layout.h"
#include "storage/untrusted_history.h"

namespace throng {
namespace {

/// An upload of one tick, whose regions are those of `frame`.
Bytes make_upload(ByteSpan frame) {
  const auto [header, entries] = verify_frame(frame);
  HistoryBatch batch{.generation = header.generation,
                     .ticks = {{.tick = header.tick, .generation = header.generation}},
                     .layouts = {{.first_tick = header.tick, .hosts = {{NodeId{0}, "host"}}}},
                     .final_tick = header.tick};
  for (const DirectoryEntry& entry : entries) {
    if (!entry.header.is_state()) continue;
    batch.layouts[0].regions.push_back({.key = entry.header.region, .box = kEverywhere});
    batch.ticks[0].state.entity_count += entry.header.entity_count;
    batch.ticks[0].state.digest += entry.header.digest;
  }
  if (batch.layouts[0].regions.empty()) return {};
  const Bytes history = encode_history_batch(batch);
  Bytes input;
  append_varint(input, history.size());
  append_bytes(input, history);
  append_bytes(input, frame);
  // Throws unless the seed is accepted.
  test_input(input);
  return input;
}

}  // namespace

std::vector<Bytes> make_seed_inputs() {
  std::vector<Bytes> inputs;
  for (const Bytes& segment : simulate_segment_files()) {
    const size_t frame_size = parse_frame_prefix(segment).value().get_frame_size();
    if (Bytes input = make_upload(ByteSpan(segment).first(frame_size)); !input.empty())
      inputs.push_back(std::move(input));
  }
  return inputs;
}

void test_input(ByteSpan input) {
  ByteReader reader(input);
  HistoryBatch batch = decode_untrusted_history_batch(reader.read_bytes(reader.read_varint()));
  const Tick first_tick = batch.ticks.empty() ? 0 : batch.ticks.front().tick;
  FrameAudit audit(TestCluster::kRun, batch.generation, first_tick);
  audit.add_frames(NodeId{0}, reader.get_remaining());
  audit.verify_batch(batch);
  // The leader and the nodes store an accepted upload outside the request, so that must not throw.
  try {
    SimulatedDisk disk;
    SegmentStore store(disk, "/run", TestCluster::kRun);
    visit_frames(reader.get_remaining(), [&](ByteSpan frame) { store.append_frame(frame); });
    store.sync_frames();
    store.list_spans();
    batch.sequence = 0;
    History history;
    THRONG_CHECK(history.apply_batch(encode_history_batch(batch)) == (first_tick == 0));
    for (Tick tick = 0; tick < history.get_known_tick_count(); ++tick) {
      THRONG_CHECK(history.get_summary(tick).state == batch.ticks[tick].state);
      THRONG_CHECK(history.get_layout(tick).first_tick <= tick);
    }
  } catch (const CorruptDataError& error) {
    throw Error("an accepted upload cannot be stored: {}", error.what());
  }
}

}  // namespace throng
