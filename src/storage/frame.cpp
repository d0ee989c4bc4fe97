#include "storage/frame.h"

#include "storage/frame_layout.h"

namespace throng {
namespace {

uint32_t compute_short_checksum(ByteSpan bytes) {
  return static_cast<uint32_t>(compute_checksum(bytes));
}

uint64_t compute_trailer(FramePrefix prefix, Incarnation incarnation) {
  prefix.trailer = uint64_t{incarnation} << 32;
  const ByteSpan bytes = view_array_bytes(std::span(&prefix, 1));
  return prefix.version == 1 ? compute_checksum(bytes.first(offsetof(FramePrefix, trailer)))
                             : prefix.trailer | compute_short_checksum(bytes);
}

/// Set in a directory entry's kind byte when the entry has a digest, which empty regions omit.
constexpr uint8_t kHasDigestFlag = 0x80;

}  // namespace

bool DirectoryEntry::verify_payload(ByteSpan payload) const {
  return payload.size() == size && compute_short_checksum(payload) == checksum;
}

Bytes encode_frame(const FrameHeader& header, std::span<const Record> records) {
  const Incarnation incarnation = get_incarnation(header.generation);
  FramePrefix prefix{.version = static_cast<uint8_t>(incarnation == 0 ? 1 : 2),
                     .generation_counter = get_generation_counter(header.generation),
                     .run = header.run,
                     .epoch = header.epoch,
                     .tick = header.tick};
  Bytes directory;
  for (const auto& [record, payload] : records) {
    const bool has_digest = record.digest != Hash128{};
    directory.push_back(static_cast<uint8_t>(record.kind) | (has_digest ? kHasDigestFlag : 0));
    append_varint(directory, record.region);
    append_varint(directory, record.entity_count);
    if (has_digest) append_value(directory, record.digest);
    append_varint(directory, payload.size());
    append_value(directory, compute_short_checksum(payload));
    prefix.payload_size += payload.size();
  }
  prefix.directory_size = directory.size();
  prefix.directory_checksum = compute_short_checksum(directory);
  prefix.trailer = compute_trailer(prefix, incarnation);
  Bytes frame;
  frame.reserve(prefix.get_frame_size());
  append_value(frame, prefix);
  append_bytes(frame, directory);
  for (const Record& record : records) append_bytes(frame, record.payload);
  return frame;
}

std::optional<FramePrefix> parse_frame_prefix(ByteSpan bytes) {
  if (bytes.size() < sizeof(FramePrefix)) return std::nullopt;
  const auto prefix = ByteReader(bytes).read_value<FramePrefix>();
  if (prefix.magic != FramePrefix::kMagic || (prefix.version != 1 && prefix.version != 2) ||
      prefix.trailer != compute_trailer(prefix, get_incarnation(prefix.get_generation())))
    return std::nullopt;
  return prefix;
}

std::pair<FrameHeader, std::vector<DirectoryEntry>> parse_frame_directory(ByteSpan bytes,
                                                                          const RecordFilter& filter) {
  const std::optional<FramePrefix> prefix = parse_frame_prefix(bytes);
  if (!prefix) throw CorruptDataError("frame prefix does not verify");
  ByteReader reader(ByteReader(bytes.subspan(sizeof(FramePrefix))).read_bytes(prefix->directory_size));
  if (compute_short_checksum(reader.get_remaining()) != prefix->directory_checksum) {
    throw CorruptDataError("directory of the frame of tick {} does not verify", prefix->tick);
  }
  std::vector<DirectoryEntry> entries;
  uint64_t payload_offset = 0;
  while (!reader.get_remaining().empty()) {
    DirectoryEntry entry;
    const auto kind = reader.read_value<uint8_t>();
    entry.header.kind = static_cast<RecordKind>(kind & ~kHasDigestFlag);
    if (entry.header.kind > RecordKind::kRetained)
      throw CorruptDataError("frame of tick {} has a record of unknown kind {}", prefix->tick, kind);
    entry.header.region = reader.read_varint();
    entry.header.entity_count = reader.read_varint();
    if ((kind & kHasDigestFlag) != 0) entry.header.digest = reader.read_value<Hash128>();
    entry.offset = sizeof(FramePrefix) + prefix->directory_size + payload_offset;
    entry.size = reader.read_varint();
    entry.checksum = reader.read_value<uint32_t>();
    if (entry.size > prefix->payload_size - payload_offset) {
      throw CorruptDataError("record of {} bytes exceeds the frame of tick {}", entry.size, prefix->tick);
    }
    payload_offset += entry.size;
    if (filter(entry.header)) entries.push_back(entry);
  }
  return {prefix->get_header(), std::move(entries)};
}

std::pair<FrameHeader, std::vector<DirectoryEntry>> verify_frame(ByteSpan bytes) {
  auto directory = parse_frame_directory(bytes, [](const RecordHeader&) { return true; });
  const FramePrefix prefix = *parse_frame_prefix(bytes);
  if (prefix.payload_size != bytes.size() - sizeof(FramePrefix) - prefix.directory_size) {
    throw CorruptDataError("frame has {} bytes, expected {}", bytes.size(), prefix.get_frame_size());
  }
  for (const DirectoryEntry& entry : directory.second) {
    if (!entry.verify_payload(bytes.subspan(entry.offset, entry.size))) {
      throw CorruptDataError("record of region {:x} at tick {} does not verify", entry.header.region,
                             prefix.tick);
    }
  }
  return directory;
}

void visit_frames(ByteSpan frames, const std::function<void(ByteSpan)>& visit) {
  for (ByteReader reader(frames); !reader.get_remaining().empty();) {
    const std::optional<FramePrefix> prefix = parse_frame_prefix(reader.get_remaining());
    if (!prefix) throw CorruptDataError("a frame's prefix does not verify");
    visit(reader.read_bytes(prefix->get_frame_size()));
  }
}

}  // namespace throng
