#include "storage/frame_log.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <charconv>
#include <set>

namespace throng {
namespace {

constexpr uint64_t kSearchChunkSize = 1 << 16;
/// Records or prefixes that are at most this far apart are read with one system call.
constexpr uint64_t kMaxSkippedSize = 8 << 10;
/// The index has about one extent per block of this many ticks.
constexpr Tick kBlockTickCount = 32;
/// Bounds the prefixes that a read scans for one extent.
constexpr uint32_t kMaxExtentFrameCount = 512;
constexpr size_t kMaxScannedExtentCount = 8;

std::pair<Generation, Tick> get_block_key(Generation generation, Tick tick) {
  return {generation, tick / kBlockTickCount};
}

/// The offset of the next possible frame after `offset`.
uint64_t find_magic(ReadFile& file, uint64_t offset) {
  const Bytes chunk = file.read_range(offset + 1, kSearchChunkSize + sizeof(FramePrefix::kMagic));
  const size_t index = view_as_text(chunk).find(FramePrefix::kMagic.data(), 0, FramePrefix::kMagic.size());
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

/// The frame at `offset`, which had `prefix` when it was located. Throws CorruptDataError.
Frame read_frame(ReadFile& file, uint64_t offset, const FramePrefix& prefix, const RecordFilter& filter) {
  const auto [header, entries] =
      parse_frame_directory(file.read_range(offset, sizeof(FramePrefix) + prefix.directory_size), filter);
  if (header != prefix.get_header()) throw CorruptDataError("the frame at offset {} has changed", offset);
  Frame frame{header};
  for (size_t first = 0, end = 1; first < entries.size(); ++end) {
    const DirectoryEntry& last = entries[end - 1];
    if (end < entries.size() && entries[end].offset <= last.offset + last.size + kMaxSkippedSize) continue;
    read_payloads(file, offset, std::span(entries).subspan(first, end - first), frame.records);
    first = end;
  }
  return frame;
}

}  // namespace

FrameLog::FrameLog(FileSystem& file_system, std::filesystem::path directory, std::string name, uint64_t run,
                   uint64_t segment_size)
    : file_system_(file_system),
      directory_(std::move(directory)),
      name_(std::move(name)),
      run_(run),
      segment_size_(segment_size) {}

std::filesystem::path FrameLog::get_segment_path(uint32_t segment) const {
  return directory_ / fmt::format("{}-{:06}.segment", name_, segment);
}

bool FrameLog::has_segment(uint32_t segment, uint64_t min_size) const {
  return file_system_.has_readable_file(get_segment_path(segment), min_size);
}

bool FrameLog::has_readable_frame(uint32_t segment, uint64_t first_offset) {
  bool has_frame = false;
  try {
    scan_segment(segment, *file_system_.open_file(get_segment_path(segment)), first_offset,
                 kMaxSegmentSize - 1, [&](const Location&) { has_frame = true; });
  } catch (const std::system_error& error) {
    spdlog::debug("a segment is still unreadable: {}", error.what());
    // Indexing reads ahead, so it would fail again before the frames that this scan has found.
    return false;
  }
  return has_frame;
}

void FrameLog::list_stored_segments() {
  if (stored_segments_) return;
  std::vector<uint32_t> segments;
  for (const std::string& file_name : file_system_.list_directory(directory_)) {
    if (!file_name.starts_with(name_ + "-")) continue;
    uint32_t segment = 0;
    std::from_chars(file_name.data() + name_.size() + 1, file_name.data() + file_name.size(), segment);
    if (get_segment_path(segment).filename() != file_name) continue;
    last_segment_ = std::max(last_segment_, segment);
    segments.push_back(segment);
  }
  is_indexed_ = segments.empty();
  stored_segments_ = std::move(segments);
}

void FrameLog::index_stored_segments() {
  // An earlier attempt may have thrown.
  extents_.clear();
  segment_sizes_.clear();
  unreadable_segments_.clear();
  for (const uint32_t segment : stored_segments_.value()) {
    try {
      scan_segment(segment, *file_system_.open_file(get_segment_path(segment)), 0, kMaxSegmentSize - 1,
                   [&](const Location& location) { index_frame(segment, location); });
    } catch (const std::system_error& error) {
      if (is_transient_error(error)) throw;
      spdlog::warn("ignoring the rest of a segment: {}", error.what());
      unreadable_segments_.insert(segment);
    }
  }
}

std::unique_lock<std::mutex> FrameLog::lock_index() {
  std::unique_lock lock(mutex_);
  if (!is_indexed_) list_stored_segments();
  if (is_indexed_) return lock;
  lock.unlock();
  const std::lock_guard indexing_lock(indexing_mutex_);
  // Only a holder of `indexing_mutex_` sets it from here on.
  if (!is_indexed_) index_stored_segments();
  lock.lock();
  for (const auto& [segment, location] : std::exchange(unindexed_frames_, {})) index_frame(segment, location);
  is_indexed_ = true;
  return lock;
}

void FrameLog::append_index(Bytes& output) {
  const auto lock = lock_index();
  append_varint(output, extents_.size());
  append_bytes(output, view_array_bytes(std::span(extents_)));
}

void FrameLog::load_index(ByteReader& reader) {
  const std::lock_guard lock(mutex_);
  extents_ = copy_array<Extent>(reader.read_bytes(reader.read_varint() * sizeof(Extent)));
  is_indexed_ = true;
}

std::ranges::subrange<std::vector<FrameLog::Extent>::iterator> FrameLog::find_extents(Generation generation,
                                                                                      Tick tick) {
  return std::ranges::equal_range(extents_, get_block_key(generation, tick), {}, [](const Extent& extent) {
    return get_block_key(extent.generation, extent.first_tick);
  });
}

void FrameLog::index_frame(uint32_t segment, const Location& location) {
  const auto& [prefix, offset] = location;
  const uint32_t number = frame_count_++;
  segment_sizes_[segment] = offset + prefix.get_frame_size();
  const auto block = find_extents(prefix.get_generation(), prefix.tick);
  if (block.empty() || block.back().segment != segment ||
      number - block.back().first_frame_number >= kMaxExtentFrameCount) {
    extents_.insert(block.end(),
                    {prefix.get_generation(), prefix.tick, prefix.tick, segment, offset, offset, number});
    return;
  }
  Extent& extent = block.back();
  extent.first_tick = std::min(extent.first_tick, prefix.tick);
  extent.last_tick = std::max(extent.last_tick, prefix.tick);
  extent.last_offset = offset;
}

void FrameLog::scan_segment(uint32_t segment, ReadFile& file, uint64_t first_offset, uint64_t last_offset,
                            const std::function<void(const Location&)>& visit) {
  const uint64_t file_size = file_system_.get_file_size(get_segment_path(segment));
  Bytes window;
  uint64_t window_offset = 0;
  bool has_small_frames = false;
  for (uint64_t offset = first_offset; offset <= last_offset && offset < file_size;) {
    if (offset + sizeof(FramePrefix) > window_offset + window.size()) {
      const uint64_t extra_size = has_small_frames ? std::min(kSearchChunkSize, last_offset - offset) : 0;
      window = file.read_range(offset, sizeof(FramePrefix) + extra_size);
      window_offset = offset;
    }
    const auto prefix = parse_frame_prefix(ByteSpan(window).subspan(offset - window_offset));
    if (!prefix) {
      offset = find_magic(file, offset);
      continue;
    }
    if (prefix->payload_size > file_size || prefix->get_frame_size() > file_size - offset) return;
    if (prefix->run == run_) visit({*prefix, static_cast<uint32_t>(offset)});
    offset += prefix->get_frame_size();
    has_small_frames = prefix->get_frame_size() < kMaxSkippedSize;
  }
}

void FrameLog::abandon_segment() {
  try {
    std::exchange(file_, nullptr)->truncate_file(synced_size_);
  } catch (const std::system_error& error) {
    // The next store of these files evicts their cached pages, so it finds only what the disk has.
    spdlog::warn("{}", error.what());
  }
  unsynced_frames_.clear();
}

void FrameLog::discard_unsynced_frames() {
  if (file_ && synced_size_ < file_size_) abandon_segment();
}

void FrameLog::run_write(const std::function<void()>& write) {
  try {
    write();
  } catch (const std::system_error&) {
    abandon_segment();
    throw;
  }
}

void FrameLog::append_frame(ByteSpan frame, std::function<void()> handle_sync) {
  const FramePrefix prefix = *parse_frame_prefix(frame);
  // Recent ticks would keep a segment with recomputed ones from being removed.
  const bool is_after_rollback = prefix.tick < removed_tick_count_ && last_tick_ >= removed_tick_count_;
  if (file_size_ >= segment_size_ || is_after_rollback) close_segment();
  last_tick_ = prefix.tick;
  if (!file_) {
    {
      const std::lock_guard lock(mutex_);
      list_stored_segments();
      ++last_segment_;
    }
    file_ = file_system_.create_file(get_segment_path(last_segment_));
    file_size_ = synced_size_ = 0;
  }
  run_write([&] { file_->append_bytes(frame); });
  unsynced_frames_.emplace_back(Location{prefix, static_cast<uint32_t>(file_size_)}, std::move(handle_sync));
  file_size_ += frame.size();
}

void FrameLog::sync_frames() {
  if (!file_ || synced_size_ == file_size_) return;
  run_write([&] {
    file_->sync_file();
    // Writes to a file that was unlinked succeed.
    if (!has_segment(last_segment_, file_size_)) {
      // Appends may have restored the synced size.
      has_lost_frames_ = true;
      throw std::system_error(std::make_error_code(std::errc::no_such_file_or_directory),
                              get_segment_path(last_segment_).string() + " was removed or truncated");
    }
  });
  const auto frames = std::exchange(unsynced_frames_, {});
  {
    const std::lock_guard lock(mutex_);
    synced_size_ = file_size_;
    for (const auto& [location, handle_sync] : frames) {
      if (is_indexed_) {
        index_frame(last_segment_, location);
      } else {
        unindexed_frames_.emplace_back(last_segment_, location);
      }
    }
  }
  for (const auto& [location, handle_sync] : frames) handle_sync();
}

void FrameLog::close_segment() {
  sync_frames();
  file_.reset();
}

bool FrameLog::has_all_segments() {
  if (has_lost_frames_) return false;
  const auto has_segments = [this](const std::map<uint32_t, uint64_t>& sizes) {
    return std::ranges::all_of(sizes,
                               [this](const auto& entry) { return has_segment(entry.first, entry.second); });
  };
  std::unique_lock lock(mutex_);
  // An index that has yet to be built will find what is missing of the stored segments.
  if (!is_indexed_) {
    std::map<uint32_t, uint64_t> sizes;
    for (const auto& [segment, location] : unindexed_frames_)
      sizes[segment] = location.offset + location.prefix.get_frame_size();
    lock.unlock();
    return has_segments(sizes);
  }
  const auto sizes = segment_sizes_;
  const auto unreadable_segments = unreadable_segments_;
  lock.unlock();
  for (const uint32_t segment : unreadable_segments) {
    if (has_readable_frame(segment, sizes.contains(segment) ? sizes.at(segment) : 0)) return false;
  }
  return has_segments(sizes);
}

void FrameLog::remove_segments(Tick tick_count, std::span<const TickRange> kept_ranges) {
  sync_frames();
  removed_tick_count_ = tick_count;
  std::set<uint32_t> old_segments;
  {
    const auto lock = lock_index();
    for (const Extent& extent : extents_) {
      if (extent.first_tick < tick_count) old_segments.insert(extent.segment);
    }
    if (old_segments.contains(last_segment_)) file_.reset();
    for (const Extent& extent : extents_) {
      const auto is_overlapping = [&](const TickRange& range) {
        return extent.first_tick <= range.last_tick && range.first_tick <= extent.last_tick;
      };
      if (extent.last_tick >= tick_count || std::ranges::any_of(kept_ranges, is_overlapping))
        old_segments.erase(extent.segment);
    }
  }
  drop_segments(old_segments);
}

void FrameLog::drop_segments(const std::set<uint32_t>& segments) {
  if (segments.empty()) return;
  {
    const auto lock = lock_index();
    std::erase_if(extents_, [&](const Extent& extent) { return segments.contains(extent.segment); });
    for (const uint32_t segment : segments) segment_sizes_.erase(segment);
    ++removal_count_;
  }
  for (const uint32_t segment : segments) file_system_.remove_path(get_segment_path(segment));
}

std::set<uint32_t> FrameLog::find_segments(Generation generation, const TickRange& ticks) {
  const auto lock = lock_index();
  std::set<uint32_t> segments;
  for (const Extent& extent : std::ranges::subrange(find_extents(generation, ticks.first_tick).begin(),
                                                    find_extents(generation, ticks.last_tick).end()))
    segments.insert(extent.segment);
  return segments;
}

std::vector<Frame> FrameLog::read_segment(uint32_t segment, std::optional<uint64_t>& offset, uint64_t size,
                                          const std::function<bool(const RecordId&)>& filter) {
  const std::unique_ptr<ReadFile> file = file_system_.open_file(get_segment_path(segment));
  uint64_t end_offset = offset.value() + size;
  std::vector<Frame> frames;
  scan_segment(segment, *file, *offset, end_offset - 1, [&](const Location& location) {
    const FramePrefix& prefix = location.prefix;
    end_offset = std::max(end_offset, location.offset + prefix.get_frame_size());
    try {
      frames.push_back(read_frame(*file, location.offset, prefix, [&](const RecordHeader& header) {
        return filter({prefix.get_generation(), prefix.tick, header.region});
      }));
    } catch (const CorruptDataError& error) {
      spdlog::debug("ignoring a frame of tick {} in {}: {}", prefix.tick, directory_.string(), error.what());
    }
  });
  offset = end_offset < file_system_.get_file_size(get_segment_path(segment)) ? std::optional(end_offset)
                                                                              : std::nullopt;
  std::erase_if(frames, [](const Frame& frame) { return frame.records.empty(); });
  return frames;
}

Generation FrameLog::get_max_generation() {
  const auto lock = lock_index();
  return extents_.empty() ? Generation{} : extents_.back().generation;
}

void FrameLog::visit_ticks(const std::function<void(Generation, Tick)>& visit, const TickRange& range) {
  // The first and last tick of each block.
  std::map<std::pair<Generation, Tick>, std::pair<Tick, Tick>> blocks;
  {
    const auto lock = lock_index();
    for (const Extent& extent : extents_) {
      if (extent.last_tick < range.first_tick || extent.first_tick > range.last_tick) continue;
      auto& [first_tick, last_tick] =
          blocks.try_emplace(get_block_key(extent.generation, extent.first_tick), kNoTick, 0).first->second;
      first_tick = std::min(first_tick, std::max(extent.first_tick, range.first_tick));
      last_tick = std::max(last_tick, std::min(extent.last_tick, range.last_tick));
    }
  }
  for (const auto& [key, ticks] : blocks) {
    for (uint64_t tick = ticks.first; tick <= ticks.second; ++tick) visit(key.first, tick);
  }
}

std::vector<FrameLog::Location> FrameLog::locate_frames(const Extent& extent, Tick tick, ReadFile& file) {
  std::unique_lock lock(mutex_);
  if (!scanned_extents_.contains(extent)) {
    lock.unlock();
    std::vector<Location> locations;
    scan_segment(extent.segment, file, extent.first_offset, extent.last_offset,
                 [&](const Location& location) {
                   if (location.prefix.get_generation() == extent.generation) locations.push_back(location);
                 });
    lock.lock();
    if (scanned_extents_.size() >= kMaxScannedExtentCount) scanned_extents_.clear();
    scanned_extents_[extent] = std::move(locations);
  }
  std::vector<Location> locations;
  std::ranges::copy_if(scanned_extents_[extent], std::back_inserter(locations),
                       [&](const Location& location) { return location.prefix.tick == tick; });
  return locations;
}

std::vector<Frame> FrameLog::read_frames(Generation generation, Tick tick, const RecordFilter& filter,
                                         OpenSegment& segment) {
  std::vector<Extent> extents;
  uint64_t removal_count = 0;
  {
    const auto lock = lock_index();
    removal_count = removal_count_;
    std::ranges::copy_if(
        find_extents(generation, tick), std::back_inserter(extents),
        [&](const Extent& extent) { return extent.first_tick <= tick && tick <= extent.last_tick; });
  }
  bool has_error = false;
  const auto ignore_errors = [&](const auto& read) {
    try {
      read();
    } catch (const std::runtime_error& error) {
      if (is_transient_error(error)) throw;
      has_error = true;
      spdlog::debug("ignoring a frame of tick {} in {}: {}", tick, directory_.string(), error.what());
    }
  };
  std::vector<Frame> frames;
  for (const Extent& extent : extents) {
    std::vector<Location> locations;
    ignore_errors([&] {
      if (segment.log != this || segment.number != extent.segment)
        segment = {this, extent.segment, file_system_.open_file(get_segment_path(extent.segment))};
      locations = locate_frames(extent, tick, *segment.file);
    });
    for (const Location& location : locations)
      ignore_errors(
          [&] { frames.push_back(read_frame(*segment.file, location.offset, location.prefix, filter)); });
  }
  // The records of a segment that was dropped meanwhile may have moved to a new one.
  if (has_error && removal_count != removal_count_) return read_frames(generation, tick, filter, segment);
  std::erase_if(frames, [](const Frame& frame) { return frame.records.empty(); });
  return frames;
}

}  // namespace throng
