#include "storage/history_codec.h"

#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/io/zero_copy_stream_impl_lite.h>
#include <google/protobuf/wire_format_lite.h>

#include "storage/compression.h"
#include "storage/frame.h"
#include "storage/protobuf.h"
#include "storage/untrusted_history.h"

namespace throng {
namespace {

constexpr size_t kMaxLayoutSize = 1 << 28;
constexpr size_t kMaxTableSize = 1 << 28;
constexpr int kBoxValueCount = 6;
constexpr std::array<int32_t Point3::*, 3> kAxes = {&Point3::x, &Point3::y, &Point3::z};

void write_counts(const SparseCounts& counts, stored::SparseCounts& message) {
  uint32_t previous_index = 0;
  for (const auto& [index, count] : counts.get_entries()) {
    message.add_index_steps(index - std::exchange(previous_index, index));
    message.add_counts(count);
  }
}

SparseCounts read_counts(const stored::SparseCounts& message) {
  if (message.index_steps_size() != message.counts_size())
    throw CorruptDataError("count columns differ in length");
  SparseCounts counts;
  uint32_t index = 0;
  for (int row = 0; row < message.counts_size(); ++row) {
    // Each index that is out of order would move all later entries.
    if (message.index_steps(row) > kNoIndex - index) throw CorruptDataError("count indices do not ascend");
    index += message.index_steps(row);
    counts.add_count(index, message.counts(row));
  }
  return counts;
}

stored::Layout parse_layout(ByteSpan bytes) {
  ByteReader reader(bytes);
  Bytes buffer;
  return parse_message<stored::Layout>(read_block(reader, kMaxLayoutSize, buffer));
}

/// The bytes of each occurrence of the length-delimited field `field_number`, within `message`. Throws
/// CorruptDataError if there are over `max_count`.
std::vector<ByteSpan> locate_fields(ByteSpan message, int field_number, size_t max_count = SIZE_MAX) {
  using google::protobuf::internal::WireFormatLite;
  google::protobuf::io::CodedInputStream input(message.data(), static_cast<int>(message.size()));
  std::vector<ByteSpan> fields;
  while (const uint32_t tag = input.ReadTag()) {
    ByteReader reader(message.subspan(input.CurrentPosition()));
    if (tag == WireFormatLite::MakeTag(field_number, WireFormatLite::WIRETYPE_LENGTH_DELIMITED))
      fields.push_back(reader.read_bytes(reader.read_varint()));
    if (fields.size() > max_count)
      throw CorruptDataError("field {} occurs over {} times", field_number, max_count);
    if (!WireFormatLite::SkipField(&input, tag))
      throw CorruptDataError("a field has tag {} and is malformed", tag);
  }
  return fields;
}

template <typename Message>
BatchKey read_batch_key(const Message& message) {
  if (message.sequence() == kNoIndex) throw CorruptDataError("history batch has sequence {}", kNoIndex);
  return make_batch_key(Generation(message.generation()), message.sequence());
}

Bytes read_congestion_table(const stored::TickSummary& message) {
  if (message.congestion_table().empty())
    return {message.raw_congestion_table().begin(), message.raw_congestion_table().end()};
  ByteReader reader(view_as_bytes(message.congestion_table()));
  Bytes buffer;
  const ByteSpan table = read_block(reader, kMaxTableSize, buffer);
  return {table.begin(), table.end()};
}

void write_position_sum(const PositionSum& sum, google::protobuf::RepeatedField<int64_t>& values) {
  if (sum != PositionSum{}) values.Assign(sum.begin(), sum.end());
}

PositionSum read_position_sum(const google::protobuf::RepeatedField<int64_t>& values) {
  if (values.empty()) return {};
  if (values.size() != 3) throw CorruptDataError("a position sum has {} values, expected 3", values.size());
  return {values[0], values[1], values[2]};
}

}  // namespace

void write_summary(const TickSummary& summary, stored::TickSummary& message) {
  message.set_tick(summary.tick);
  message.set_generation(summary.generation);
  message.set_entity_count(summary.state.entity_count);
  message.set_agent_count(summary.state.agent_count);
  message.set_id_hash_sum(summary.state.id_hash_sum);
  message.set_digest_low(summary.state.digest.low);
  message.set_digest_high(summary.state.digest.high);
  message.set_birth_count(summary.tally.birth_count);
  message.set_removal_count(summary.tally.removal_count);
  message.set_id_hash_change(summary.tally.id_hash_change);
  message.set_active_count(summary.tally.active_count);
  message.set_trapped_count(summary.tally.trapped_count);
  message.set_trapped_spawn_point_count(summary.tally.trapped_spawn_point_count);
  message.set_neighbor_count(summary.tally.neighbor_count);
  write_counts(summary.tally.exit_counts, *message.mutable_exit_counts());
  write_counts(summary.tally.door_counts, *message.mutable_door_counts());
  write_counts(summary.tally.cohort_removal_counts, *message.mutable_cohort_removal_counts());
  message.set_candidate_count(summary.candidate_count);
  message.set_ghost_count(summary.ghost_count);
  message.set_ghost_bytes(summary.ghost_bytes);
  message.set_stored_bytes(summary.stored_bytes);
  if (!summary.congestion_table.empty()) {
    Bytes block;
    append_block(summary.congestion_table, block);
    *message.mutable_congestion_table() = view_as_text(block);
  }
  message.set_advancing_count(summary.tally.advancing_count);
  write_position_sum(summary.tally.position_sum, *message.mutable_position_sum());
  message.set_progress_tick(summary.progress.tick);
  write_position_sum(summary.progress.min_position_sum, *message.mutable_min_position_sum());
  write_position_sum(summary.progress.max_position_sum, *message.mutable_max_position_sum());
}

TickSummary read_summary(const stored::TickSummary& message) {
  return {.tick = message.tick(),
          .generation = Generation(message.generation()),
          .state = {message.entity_count(),
                    message.agent_count(),
                    message.id_hash_sum(),
                    {message.digest_low(), message.digest_high()}},
          .tally = {message.birth_count(), message.removal_count(), message.id_hash_change(),
                    message.active_count(), message.trapped_count(), message.neighbor_count(),
                    read_counts(message.exit_counts()), read_counts(message.door_counts()),
                    read_counts(message.cohort_removal_counts()), message.advancing_count(),
                    read_position_sum(message.position_sum()), message.trapped_spawn_point_count()},
          .candidate_count = message.candidate_count(),
          .ghost_count = message.ghost_count(),
          .ghost_bytes = message.ghost_bytes(),
          .stored_bytes = message.stored_bytes(),
          .congestion_table = read_congestion_table(message),
          .progress = {message.progress_tick(), read_position_sum(message.min_position_sum()),
                       read_position_sum(message.max_position_sum())}};
}

TickSummary decode_summary(ByteSpan bytes, bool has_table) {
  auto message = parse_message<stored::TickSummary>(bytes);
  if (!has_table) {
    message.clear_congestion_table();
    message.clear_raw_congestion_table();
  }
  return read_summary(message);
}

Bytes encode_layout(const Layout& layout) {
  stored::Layout message;
  message.set_epoch(layout.epoch);
  message.set_first_tick(layout.first_tick);
  RegionPlacement previous;
  for (const RegionPlacement& region : layout.regions) {
    message.add_key_steps(region.key - previous.key);
    message.add_depths(region.depth);
    for (const auto axis : kAxes) message.add_boxes(int64_t{region.box.min.*axis} - previous.box.min.*axis);
    for (const auto axis : kAxes) message.add_boxes(int64_t{region.box.max.*axis} - region.box.min.*axis);
    message.add_owners(region.owner);
    message.add_replicas(region.replica);
    previous = region;
  }
  message.mutable_hosts()->insert(layout.hosts.begin(), layout.hosts.end());
  std::string text;
  {
    // By default the order of a map field depends on memory addresses.
    google::protobuf::io::StringOutputStream stream(&text);
    google::protobuf::io::CodedOutputStream coded_stream(&stream);
    coded_stream.SetSerializationDeterministic(true);
    THRONG_CHECK(message.SerializeToCodedStream(&coded_stream));
  }
  Bytes bytes;
  append_block(view_as_bytes(text), bytes);
  return bytes;
}

Layout decode_layout(ByteSpan bytes) {
  const stored::Layout message = parse_layout(bytes);
  const int region_count = message.key_steps_size();
  if (message.depths_size() != region_count ||
      message.boxes_size() != int64_t{kBoxValueCount} * region_count ||
      message.owners_size() != region_count || message.replicas_size() != region_count) {
    throw CorruptDataError("columns of the layout of epoch {} differ in length", message.epoch());
  }
  Layout layout{Epoch(message.epoch()), message.first_tick()};
  for (const auto& [node, host] : message.hosts()) layout.hosts[NodeId(node)] = host;
  RegionPlacement region;
  auto box_value = message.boxes().begin();
  const auto add_next_value = [&](int32_t base) {
    return static_cast<int32_t>(static_cast<uint64_t>(*box_value++) + base);
  };
  for (int row = 0; row < region_count; ++row) {
    region.key += message.key_steps(row);
    region.depth = message.depths(row);
    for (const auto axis : kAxes) region.box.min.*axis = add_next_value(region.box.min.*axis);
    for (const auto axis : kAxes) region.box.max.*axis = add_next_value(region.box.min.*axis);
    region.owner = NodeId(message.owners(row));
    region.replica = NodeId(message.replicas(row));
    layout.regions.push_back(region);
  }
  return layout;
}

Bytes encode_history_batch(const HistoryBatch& batch) {
  stored::HistoryBatch message;
  message.set_generation(batch.generation);
  message.set_sequence(batch.sequence);
  for (const TickSummary& summary : batch.ticks) write_summary(summary, *message.add_ticks());
  for (const Layout& layout : batch.layouts) *message.add_layouts() = view_as_text(encode_layout(layout));
  for (const CommitMark& commit : batch.commits) {
    stored::CommitMark& mark = *message.add_commits();
    mark.set_tick(commit.tick);
    mark.set_unix_time_us(commit.unix_time_us);
  }
  message.set_cpu_seconds(batch.counters.cpu_seconds);
  message.set_recovery_count(batch.counters.recovery_count);
  message.set_split_count(batch.counters.split_count);
  message.set_merge_count(batch.counters.merge_count);
  if (batch.final_tick) message.set_final_tick(*batch.final_tick);
  message.set_recent_tick_count(batch.retention.recent_tick_count);
  message.set_retention_interval_ticks(batch.retention.interval_ticks);
  message.set_thinned_tick_count(batch.retention.thinned_tick_count);
  const std::string text = message.SerializeAsString();
  return {text.begin(), text.end()};
}

BatchIndex index_history_batch(ByteSpan bytes) {
  const auto message = parse_message<stored::HistoryBatch>(bytes);
  BatchIndex index{read_batch_key(message), {Generation(message.generation()), message.sequence()}};
  for (const ByteSpan field : locate_fields(bytes, stored::HistoryBatch::kTicksFieldNumber)) {
    const stored::TickSummary& summary = message.ticks(static_cast<int>(index.ticks.size()));
    index.ticks.push_back({summary.tick(), Generation(summary.generation()), field});
  }
  for (const ByteSpan field : locate_fields(bytes, stored::HistoryBatch::kLayoutsFieldNumber)) {
    const stored::Layout layout = parse_layout(field);
    index.layouts.push_back(
        {layout.first_tick(), layout.depths().empty() ? 0 : std::ranges::max(layout.depths()), field});
  }
  HistoryBatch& batch = index.batch;
  for (const stored::CommitMark& mark : message.commits())
    batch.commits.push_back({mark.tick(), mark.unix_time_us()});
  batch.counters = {message.cpu_seconds(), message.recovery_count(), message.split_count(),
                    message.merge_count()};
  if (message.has_final_tick()) batch.final_tick = message.final_tick();
  if (message.retention_interval_ticks() != 0) {
    batch.retention = {message.recent_tick_count(), message.retention_interval_ticks(),
                       message.thinned_tick_count()};
  }
  return index;
}

HistoryBatch decode_history_batch(ByteSpan bytes) {
  BatchIndex index = index_history_batch(bytes);
  for (const BatchIndex::TickEntry& entry : index.ticks)
    index.batch.ticks.push_back(decode_summary(entry.bytes));
  for (const BatchIndex::LayoutEntry& entry : index.layouts)
    index.batch.layouts.push_back(decode_layout(entry.bytes));
  return std::move(index.batch);
}

HistoryBatch decode_untrusted_history_batch(ByteSpan bytes) {
  const auto check_limit = [](std::string_view unit, size_t count, size_t max_count) {
    if (count > max_count) throw CorruptDataError("the batch has over {} {}", max_count, unit);
  };
  check_limit("bytes", bytes.size(), kMaxUploadedBatchBytes);
  const auto list_fields = [&](int number) {
    return locate_fields(bytes, number, kMaxUploadedBatchTickCount);
  };
  size_t remaining_bytes = kMaxUploadedBatchBytes;
  Bytes buffer;
  const auto decompress_block = [&](ByteSpan block) {
    ByteReader reader(block);
    const ByteSpan contents = read_block(reader, remaining_bytes, buffer);
    remaining_bytes -= contents.size();
    return contents;
  };
  list_fields(stored::HistoryBatch::kCommitsFieldNumber);
  size_t entry_count = 0;
  for (const ByteSpan field : list_fields(stored::HistoryBatch::kTicksFieldNumber)) {
    const auto summary = parse_message<stored::TickSummary>(field);
    if (!summary.congestion_table().empty()) decompress_block(view_as_bytes(summary.congestion_table()));
    entry_count += summary.exit_counts().counts_size() + summary.door_counts().counts_size() +
                   summary.cohort_removal_counts().counts_size();
    check_limit("counts", entry_count, kMaxUploadedBatchCountEntryCount);
  }
  size_t region_count = 0;
  size_t host_count = 0;
  for (const ByteSpan field : list_fields(stored::HistoryBatch::kLayoutsFieldNumber)) {
    const ByteSpan layout = decompress_block(field);
    host_count += locate_fields(layout, stored::Layout::kHostsFieldNumber,
                                2 * kMaxUploadedBatchRegionCount - host_count)
                      .size();
    region_count += parse_message<stored::Layout>(layout).key_steps_size();
    check_limit("regions", region_count, kMaxUploadedBatchRegionCount);
  }
  return decode_history_batch(bytes);
}

BatchKey parse_batch_key(ByteSpan bytes) {
  return read_batch_key(parse_message<stored::BatchKey>(bytes));
}

Bytes encode_history_frame(uint64_t run, ByteSpan payload, uint64_t tag) {
  const BatchKey key = parse_batch_key(payload);
  const Record record{{tag, RecordKind::kHistory}, {payload.begin(), payload.end()}};
  return encode_frame({run, get_batch_generation(key), Epoch{}, get_batch_sequence(key)}, {&record, 1});
}

}  // namespace throng
