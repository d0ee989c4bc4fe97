#include "runtime/etcd/etcd_data.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <algorithm>
#include <fstream>
#include <nlohmann/json.hpp>
#include <utility>

#include "base/file_descriptor.h"
#include "storage/file_system.h"

namespace throng {
namespace {

namespace fs = std::filesystem;

/// What etcd and any release of Throng write in the directory `member`. A directory of credentials has that
/// name too.
constexpr std::array kMemberEntries = {"snap",       "wal",         "wal.tmp",       "rejected",
                                       "superseded", "throng.json", "import-pending"};

fs::path get_descriptor_path(const fs::path& data_directory) {
  return data_directory / "member" / "throng.json";
}

fs::path get_rejection_path(const fs::path& data_directory) {
  return data_directory / "member" / "rejected";
}

fs::path get_import_marker_path(const fs::path& data_directory) {
  return data_directory / "member" / "import-pending";
}

fs::path get_join_path(const fs::path& data_directory) {
  return data_directory / "throng-join-pending";
}

fs::path get_successor_path(const fs::path& data_directory) {
  return data_directory / "throng-successor";
}

/// Durably replaces the file, or removes it if `text` is absent.
void set_marker_file(const fs::path& path, const std::optional<std::string>& text) {
  if (text) return get_system_file_system().replace_file(path, view_as_bytes(*text));
  if (fs::remove(path)) get_system_file_system().sync_file(path.parent_path());
}

/// No tool that copies files preserves it.
int64_t read_creation_time_ns(const fs::path& data_directory) {
  return read_file_times(data_directory / "member").first.count();
}

/// Frees the blocks after the last nonzero byte of the file, whose content stays the same. Errors are
/// ignored, because the file may be damaged, and the file system may lack holes.
void deallocate_trailing_zeros(const fs::path& path) {
  constexpr off_t kChunkBytes = 1 << 20;
  const int descriptor = ::open(path.c_str(), O_RDWR | O_CLOEXEC);
  if (descriptor < 0) return;
  const FileDescriptor file(descriptor, "cannot open " + path.string());
  const std::string zeros(kChunkBytes, '\0');
  std::string chunk = zeros;
  for (off_t end = ::lseek(descriptor, 0, SEEK_END); end > 0;) {
    const off_t offset = (end - 1) / kChunkBytes * kChunkBytes;
    const off_t size = std::exchange(end, offset) - offset;
    if (::pread(descriptor, chunk.data(), size, offset) != size || chunk != zeros) return;
    ::fallocate(descriptor, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, offset, size);
  }
}

void rename_member_directory(const fs::path& data_directory, const fs::path& target) {
  const fs::path path = data_directory / "member";
  std::vector<std::string> foreign_names = get_system_file_system().list_directory(path);
  const auto is_own_entry = [](const std::string& name) {
    return std::ranges::count(kMemberEntries, name) > 0;
  };
  std::erase(foreign_names, get_descriptor_path({}).filename());
  if (std::erase_if(foreign_names, is_own_entry) == 0) return;
  fs::remove_all(target);
  // The member's next data needs the 128 MB that etcd has preallocated for these logs.
  std::error_code error;
  for (const fs::directory_entry& log : fs::directory_iterator(path / "wal", error))
    deallocate_trailing_zeros(log.path());
  fs::rename(path, target);
  for (const std::string& name : foreign_names) {
    fs::create_directory(path, target);
    fs::rename(target / name, path / name);
  }
  spdlog::warn("the previous etcd data was moved to {}", target.string());
}

}  // namespace

std::optional<EtcdDescriptor> read_etcd_descriptor(const fs::path& data_directory) {
  if (!has_etcd_data(data_directory)) return std::nullopt;
  try {
    const auto stored = nlohmann::json::parse(std::ifstream(get_descriptor_path(data_directory)));
    return EtcdDescriptor{stored.at("peer_url"), stored.at("peer_urls"), stored.at("store_id"),
                          stored.at("creation_time_ns") != read_creation_time_ns(data_directory)};
  } catch (const nlohmann::json::exception&) {
    return std::nullopt;
  }
}

void write_etcd_descriptor(const fs::path& data_directory, const EtcdDescriptor& descriptor) {
  try {
    fs::create_directory(data_directory / "member", data_directory);
    const nlohmann::json stored = {{"peer_url", descriptor.peer_url},
                                   {"peer_urls", descriptor.peer_urls},
                                   {"store_id", descriptor.store_id},
                                   {"creation_time_ns", read_creation_time_ns(data_directory)}};
    get_system_file_system().replace_file(get_descriptor_path(data_directory), view_as_bytes(stored.dump()));
  } catch (const std::system_error& error) {
    spdlog::warn("{}", error.what());
  }
}

bool has_etcd_data(const fs::path& data_directory) {
  return std::ranges::any_of(get_system_file_system().list_directory(data_directory / "member" / "wal"),
                             [](const std::string& name) { return name.ends_with(".wal"); });
}

bool is_etcd_log_empty(const fs::path& data_directory) {
  std::ifstream log(data_directory / "member/wal/0000000000000000-0000000000000000.wal", std::ios::binary);
  // A record is its little-endian size in 8 bytes, and its content, padded to a multiple of 8 bytes.
  std::array<char, 8> header{};
  // A new log has three records of under 256 bytes: a checksum, the IDs and an empty snapshot.
  for (int record = 0; record < 3; ++record) {
    if (!log.read(header.data(), header.size()) || header[0] == 0 || header[1] != 0) return false;
    log.ignore((static_cast<unsigned char>(header[0]) + 7L) / 8 * 8);
  }
  header = {};
  log.read(header.data(), header.size());
  return !log.bad() && header == std::array<char, 8>{};
}

fs::file_time_type read_etcd_write_time(const fs::path& data_directory) {
  fs::file_time_type time = fs::file_time_type::min();
  // etcd may remove a file meanwhile, which then has the minimum time.
  std::error_code error;
  for (const char* name : {"member/wal", "member/snap"}) {
    for (const fs::directory_entry& entry : fs::directory_iterator(data_directory / name, error))
      time = std::max(time, entry.last_write_time(error));
  }
  return time;
}

void move_etcd_data_aside(const fs::path& data_directory) {
  rename_member_directory(data_directory, data_directory / "member.replaced");
}

void archive_etcd_data(const fs::path& data_directory) {
  set_etcd_successor_token(data_directory, std::nullopt);
  for (int number = 1;; ++number) {
    const fs::path target = data_directory / fmt::format("member.before-recovery-{}", number);
    if (!fs::exists(target)) return rename_member_directory(data_directory, target);
  }
}

void mark_etcd_data_rejected(const fs::path& data_directory) {
  // Without the mark, as on a full disk, the next start finds the cause again.
  const std::ofstream file(get_rejection_path(data_directory));
}

bool is_etcd_data_marked_rejected(const fs::path& data_directory) {
  return fs::exists(get_rejection_path(data_directory));
}

void set_etcd_import_pending(const fs::path& data_directory, bool is_pending) {
  if (!is_pending) return void(fs::remove(get_import_marker_path(data_directory)));
  // A failure is ignored, because a member must start on a full disk too.
  const std::ofstream file(get_import_marker_path(data_directory));
}

bool is_etcd_import_pending(const fs::path& data_directory) {
  return fs::exists(get_import_marker_path(data_directory));
}

void set_etcd_join_pending(const fs::path& data_directory, bool is_pending) {
  set_marker_file(get_join_path(data_directory), is_pending ? std::optional<std::string>("") : std::nullopt);
}

bool is_etcd_join_pending(const fs::path& data_directory) {
  return fs::exists(get_join_path(data_directory));
}

void set_etcd_successor_token(const fs::path& data_directory, const std::optional<std::string>& token) {
  set_marker_file(get_successor_path(data_directory), token);
}

std::optional<std::string> read_etcd_successor_token(const fs::path& data_directory) {
  if (!fs::exists(get_successor_path(data_directory))) return std::nullopt;
  return std::string(view_as_text(get_system_file_system().read_file(get_successor_path(data_directory))));
}

void remove_etcd_data(const fs::path& data_directory) {
  for (const char* name : {"wal", "wal.tmp", "snap"}) fs::remove_all(data_directory / "member" / name);
}

std::pair<std::chrono::nanoseconds, std::chrono::nanoseconds> read_file_times(const fs::path& path) {
  struct statx status{};
  if (::statx(AT_FDCWD, path.c_str(), 0, STATX_BTIME | STATX_MTIME, &status) != 0)
    throw_system_error("cannot read the times of " + path.string());
  const auto convert_time = [](const statx_timestamp& time) {
    return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
  };
  return {convert_time(status.stx_btime), convert_time(status.stx_mtime)};
}

}  // namespace throng
