#include "simulation/simulator/simulated_disk.h"

#include <set>

namespace throng {
namespace {

[[noreturn]] void throw_disk_error(std::errc code, const std::string& path) {
  throw std::system_error(std::make_error_code(code), path);
}

}  // namespace

class SimulatedDisk::Appender final : public AppendFile {
 public:
  Appender(SimulatedDisk& disk, std::string path) : disk_(disk), path_(std::move(path)) {}

  void append_bytes(ByteSpan bytes) override {
    disk_.check_writable(path_);
    if (disk_.has_append_errors) throw_disk_error(std::errc::file_too_large, path_);
    // Writes to an unlinked file succeed.
    if (!disk_.files.contains(path_)) return;
    throng::append_bytes(disk_.get_file(path_).bytes, disk_.is_full ? bytes.first(bytes.size() / 2) : bytes);
    if (disk_.is_full) throw_disk_error(std::errc::no_space_on_device, path_);
    throng::append_bytes(unsynced_bytes_, bytes);
  }

  void sync_file() override {
    disk_.check_writable(path_);
    if (disk_.drops_syncs || !disk_.files.contains(path_)) return;
    File& file = disk_.get_file(path_);
    const size_t previous_size = std::exchange(file.synced_size, file.bytes.size());
    if (disk_.has_sync_errors) {
      file.lost_offset = file.lost_offset.value_or(previous_size);
      throw_disk_error(std::errc::io_error, path_);
    }
    if (disk_.sync_listener) disk_.sync_listener(unsynced_bytes_);
    unsynced_bytes_.clear();
  }

  void truncate_file(uint64_t size) override {
    disk_.check_writable(path_);
    if (disk_.has_truncation_errors) throw_disk_error(std::errc::io_error, path_);
    if (!disk_.files.contains(path_)) return;
    File& file = disk_.get_file(path_);
    file.bytes.resize(std::min<size_t>(file.bytes.size(), size));
    file.synced_size = std::min(file.synced_size, file.bytes.size());
  }

 private:
  SimulatedDisk& disk_;
  std::string path_;
  Bytes unsynced_bytes_;
};

/// Valid during the task that opened it, in which nothing else changes the disk.
class SimulatedDisk::Reader final : public ReadFile {
 public:
  explicit Reader(const File& file) : file_(file) {}

  Bytes read_range(uint64_t offset, uint64_t size) override {
    if (file_.bad_offset && offset <= *file_.bad_offset && *file_.bad_offset < offset + size)
      throw_disk_error(std::errc::io_error, "a bad sector");
    const ByteSpan rest = ByteSpan(file_.bytes).subspan(std::min(offset, file_.bytes.size()));
    return {rest.begin(), rest.begin() + std::min(size, rest.size())};
  }

 private:
  const File& file_;
};

void SimulatedDisk::File::evict_cached_pages() {
  const size_t offset = std::exchange(lost_offset, std::nullopt).value_or(bytes.size());
  std::ranges::fill(std::span(bytes).subspan(std::min(offset, bytes.size())), 0);
}

void SimulatedDisk::check_writable(const std::string& path) const {
  if (write_error) throw_disk_error(*write_error, path);
}

void SimulatedDisk::check_readable(const std::string& path) const {
  if (has_read_errors) throw_disk_error(std::errc::io_error, path);
}

SimulatedDisk::File& SimulatedDisk::get_file(const std::string& path) {
  const auto entry = files.find(path);
  if (entry == files.end()) throw_disk_error(std::errc::no_such_file_or_directory, path);
  return entry->second;
}

std::unique_ptr<AppendFile> SimulatedDisk::create_file(const std::filesystem::path& path) {
  check_writable(path);
  if (!files.try_emplace(path).second) throw_disk_error(std::errc::file_exists, path);
  return std::make_unique<Appender>(*this, path);
}

void SimulatedDisk::replace_file(const std::filesystem::path& path, ByteSpan bytes) {
  check_writable(path);
  if (is_full) throw_disk_error(std::errc::no_space_on_device, path);
  files[path] = {{bytes.begin(), bytes.end()}, bytes.size()};
}

void SimulatedDisk::sync_file(const std::filesystem::path& path) {
  check_readable(path);
  File& file = get_file(path);
  if (!drops_syncs) file.synced_size = file.bytes.size();
}

std::unique_ptr<ReadFile> SimulatedDisk::open_file(const std::filesystem::path& path) {
  check_readable(path);
  if (open_listener) open_listener(path);
  if (has_open_errors) throw_disk_error(std::errc::io_error, path);
  return std::make_unique<Reader>(get_file(path));
}

MappedBytes SimulatedDisk::map_file(const std::filesystem::path& path) {
  check_readable(path);
  if (shared_files.contains(path)) return shared_files.at(path);
  const Bytes& bytes = get_file(path).bytes;
  constexpr std::align_val_t kPageAlignment{4096};
  const std::shared_ptr<uint8_t> copy(static_cast<uint8_t*>(operator new(bytes.size(), kPageAlignment)),
                                      [](uint8_t* data) { operator delete(data, kPageAlignment); });
  std::ranges::copy(bytes, copy.get());
  return {{copy.get(), bytes.size()}, copy};
}

bool SimulatedDisk::has_path(const std::filesystem::path& path) {
  return files.contains(path) || !list_directory(path).empty();
}

std::vector<std::string> SimulatedDisk::list_directory(const std::filesystem::path& directory) {
  check_readable(directory);
  const std::string prefix = directory.string() + "/";
  std::set<std::string> names;
  for (auto entry = files.lower_bound(prefix); entry != files.end() && entry->first.starts_with(prefix);
       ++entry) {
    names.insert(entry->first.substr(prefix.size(), entry->first.find('/', prefix.size()) - prefix.size()));
  }
  return {names.begin(), names.end()};
}

void SimulatedDisk::remove_path(const std::filesystem::path& path) {
  check_writable(path);
  if (unremovable_name && path.string().find(*unremovable_name) != std::string::npos)
    throw_disk_error(std::errc::permission_denied, path);
  std::erase_if(files,
                [&](const auto& entry) { return (entry.first + "/").starts_with(path.string() + "/"); });
}

void SimulatedDisk::lose_power(Random& random) {
  for (auto& [path, file] : files) {
    file.evict_cached_pages();
    if (file.synced_size == file.bytes.size()) continue;
    file.synced_size += random.draw_percent(50) ? 0 : random.draw_index(file.bytes.size() - file.synced_size);
    file.bytes.resize(file.synced_size);
  }
}

SimulatedDisk::File* SimulatedDisk::draw_file(Random& random) {
  std::vector<File*> candidates;
  for (auto& [path, file] : files) {
    if (!file.bytes.empty()) candidates.push_back(&file);
  }
  return candidates.empty() ? nullptr : random.draw_element(candidates);
}

void SimulatedDisk::flip_bit(Random& random) {
  if (File* const file = draw_file(random)) {
    const uint64_t bit = random.draw_index(8);
    random.draw_element(file->bytes) ^= 1U << bit;
  }
}

void SimulatedDisk::truncate_file(Random& random) {
  if (File* const file = draw_file(random)) {
    file->bytes.resize(random.draw_index(file->bytes.size()));
    file->synced_size = std::min(file->synced_size, file->bytes.size());
  }
}

}  // namespace throng
