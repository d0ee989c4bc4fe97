#include "storage/frame_log.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <charconv>
#include <set>

#include "storage/frame_layout.h"

namespace throng {
namespace {

/// The next frame goes to a new segment once a segment has this size, so a frame's offset fits 32 bits.
constexpr uint64_t kSegmentSize = uint64_t{256} << 20;
constexpr uint64_t kSearchChunkSize = 1 << 16;
/// Records of a frame that are at most this far apart are read with one system call.
constexpr uint64_t kMaxSkippedSize = 8 << 10;

/// The offset of the next possible frame after `offset`.
uint64_t find_magic(ReadFile& file, uint64_t offset) {
  const Bytes chunk = file.read_range(offset + 1, kSearchChunkSize + sizeof(FramePrefix::kMagic));
  const size_t index =
      view_as_text(chunk).find(view_as_text(view_array_bytes(std::span(&FramePrefix::kMagic, 1))));
  return offset + 1 + std::min<uint64_t>(index, kSearchChunkSize);
}

/// Appends those of the ascending `entries` that verify to `records`; their frame starts at `frame_offset`.
void read_payloads(ReadFile& file, uint64_t frame_offset, std::span<const DirectoryEntry> entries,
                   std::vector<Record>& records) {
  const uint64_t start = entries.front().offset;
  const Bytes bytes =
      file.read_range(frame_offset + start, entries.back().offset + entries.back().size - start);
  for (const DirectoryEntry& entry : entries) {
    if (entry.offset - start + entry.size > bytes.size()) break;
    const ByteSpan payload = ByteSpan(bytes).subspan(entry.offset - start, entry.size);
    if (entry.verify_payload(payload)) records.push_back({entry.header, {payload.begin(), payload.end()}});
  }
}

}  // namespace

FrameLog::FrameLog(FileSystem& file_system, std::filesystem::path directory, std::string name, uint64_t run)
    : file_system_(file_system), directory_(std::move(directory)), name_(std::move(name)), run_(run) {}

std::filesystem::path FrameLog::get_segment_path(uint32_t segment) const {
  return directory_ / fmt::format("{}-{:06}.segment", name_, segment);
}

std::unique_lock<std::mutex> FrameLog::lock_index() {
  std::unique_lock lock(mutex_);
  if (is_indexed_) return lock;
  for (const std::string& file_name : file_system_.list_directory(directory_)) {
    if (!file_name.starts_with(name_ + "-")) continue;
    uint32_t segment = 0;
    std::from_chars(file_name.data() + name_.size() + 1, file_name.data() + file_name.size(), segment);
    if (get_segment_path(segment).filename() != file_name) continue;
    last_segment_ = std::max(last_segment_, segment);
    index_segment(segment);
  }
  std::ranges::stable_sort(locations_, {}, &Location::get_key);
  is_indexed_ = true;
  return lock;
}

void FrameLog::index_segment(uint32_t segment) {
  const std::filesystem::path path = get_segment_path(segment);
  try {
    const uint64_t file_size = file_system_.get_file_size(path);
    const std::unique_ptr<ReadFile> file = file_system_.open_file(path);
    for (uint64_t offset = 0; offset < std::min(file_size, kSegmentSize);) {
      const auto prefix = parse_frame_prefix(file->read_range(offset, sizeof(FramePrefix)));
      if (!prefix) {
        offset = find_magic(*file, offset);
        continue;
      }
      if (prefix->payload_size > file_size || prefix->get_frame_size() > file_size - offset) return;
      if (prefix->run == run_) {
        locations_.push_back({prefix->generation, prefix->tick, prefix->epoch, segment,
                              static_cast<uint32_t>(offset), prefix->directory_size});
      }
      offset += prefix->get_frame_size();
    }
  } catch (const std::system_error& error) {
    spdlog::warn("ignoring the rest of a segment: {}", error.what());
  }
}

void FrameLog::run_write(const std::function<void()>& write) {
  try {
    write();
  } catch (const std::system_error&) {
    file_.reset();
    const auto lock = lock_index();
    std::erase_if(locations_, [this](const Location& location) {
      return location.segment == last_segment_ && location.offset >= synced_size_;
    });
    ++removal_count_;
    throw;
  }
}

void FrameLog::append_frame(ByteSpan frame) {
  if (file_ && file_size_ >= kSegmentSize) {
    sync_frames();
    file_.reset();
  }
  if (!file_) {
    {
      const auto lock = lock_index();
      ++last_segment_;
    }
    file_ = file_system_.create_file(get_segment_path(last_segment_));
    file_size_ = synced_size_ = 0;
  }
  run_write([&] { file_->append_bytes(frame); });
  const FramePrefix prefix = *parse_frame_prefix(frame);
  const Location location{
      prefix.generation,    prefix.tick, prefix.epoch, last_segment_, static_cast<uint32_t>(file_size_),
      prefix.directory_size};
  file_size_ += frame.size();
  const auto lock = lock_index();
  locations_.insert(std::ranges::upper_bound(locations_, location.get_key(), {}, &Location::get_key),
                    location);
}

void FrameLog::sync_frames() {
  if (!file_ || synced_size_ == file_size_) return;
  run_write([&] { file_->sync_file(); });
  synced_size_ = file_size_;
}

void FrameLog::remove_segments(Tick tick_count) {
  sync_frames();
  std::set<uint32_t> old_segments;
  {
    const auto lock = lock_index();
    for (const Location& location : locations_) {
      if (location.tick < tick_count) old_segments.insert(location.segment);
    }
    if (old_segments.contains(last_segment_)) file_.reset();
    for (const Location& location : locations_) {
      if (location.tick >= tick_count) old_segments.erase(location.segment);
    }
    if (old_segments.empty()) return;
    std::erase_if(locations_,
                  [&](const Location& location) { return old_segments.contains(location.segment); });
    ++removal_count_;
  }
  for (const uint32_t segment : old_segments) file_system_.remove_path(get_segment_path(segment));
}

std::vector<FrameHeader> FrameLog::list_frames() {
  const auto lock = lock_index();
  std::vector<FrameHeader> headers;
  for (const Location& location : locations_) {
    const FrameHeader header{run_, location.generation, location.epoch, location.tick};
    if (headers.empty() || headers.back().generation != header.generation ||
        headers.back().tick != header.tick) {
      headers.push_back(header);
    }
  }
  return headers;
}

std::vector<Frame> FrameLog::read_frames(Generation generation, Tick tick, const RecordFilter& filter,
                                         OpenSegment& segment) {
  std::vector<Location> locations;
  {
    const auto lock = lock_index();
    const auto range =
        std::ranges::equal_range(locations_, std::pair(generation, tick), {}, &Location::get_key);
    locations.assign(range.begin(), range.end());
  }
  std::vector<Frame> frames;
  for (const Location& location : locations) {
    try {
      if (segment.log != this || segment.number != location.segment)
        segment = {this, location.segment, file_system_.open_file(get_segment_path(location.segment))};
      Frame frame = read_frame(location, filter, *segment.file);
      if (!frame.records.empty()) frames.push_back(std::move(frame));
    } catch (const std::runtime_error& error) {
      spdlog::debug("ignoring a frame of tick {} in {}: {}", tick, directory_.string(), error.what());
    }
  }
  return frames;
}

Frame FrameLog::read_frame(const Location& location, const RecordFilter& filter, ReadFile& file) {
  const auto [header, entries] = parse_frame_directory(
      file.read_range(location.offset, sizeof(FramePrefix) + location.directory_size), filter);
  if (header != FrameHeader{run_, location.generation, location.epoch, location.tick}) {
    throw CorruptDataError("segment {} changed after it was indexed", location.segment);
  }
  Frame frame{header};
  for (size_t first = 0, end = 1; first < entries.size(); ++end) {
    const DirectoryEntry& last = entries[end - 1];
    if (end < entries.size() && entries[end].offset <= last.offset + last.size + kMaxSkippedSize) continue;
    read_payloads(file, location.offset, std::span(entries).subspan(first, end - first), frame.records);
    first = end;
  }
  return frame;
}

}  // namespace throng
