#include "runtime/etcd/etcd_data.h"

#include <algorithm>
#include <fstream>
#include <numeric>

#include "storage/file_system.h"

namespace throng {
namespace {

namespace fs = std::filesystem;

/// A database that is further ahead of its log has a damaged index.
constexpr uint64_t kMaxMissingEntryCount = 1'000'000;

fs::path get_rejection_path(const fs::path& data_directory) {
  return data_directory / "member" / "rejected";
}

fs::path get_join_path(const fs::path& data_directory) {
  return data_directory / "throng-join-pending";
}

std::vector<std::optional<EtcdData>> read_all_data(const std::vector<fs::path>& data_directories) {
  std::vector<std::optional<EtcdData>> members(data_directories.size());
  std::ranges::transform(data_directories, members.begin(), read_etcd_data);
  return members;
}

size_t count_cluster_members(const std::vector<std::optional<EtcdData>>& members, const EtcdData& member) {
  return std::ranges::count_if(members, [&](const std::optional<EtcdData>& other) {
    return other && other->log.metadata.cluster_id() == member.log.metadata.cluster_id();
  });
}

}  // namespace

std::optional<EtcdData> read_etcd_data(const fs::path& data_directory) {
  const std::optional<EtcdLog> log = read_etcd_log(data_directory);
  if (!log) return std::nullopt;
  EtcdData data{*log, read_etcd_database(data_directory).value_or(EtcdDatabase())};
  if (data.database.applied_index > log->last_index + kMaxMissingEntryCount) return std::nullopt;
  return data;
}

void mark_etcd_data_rejected(const fs::path& data_directory) {
  // Without the mark, as on a full disk, the next start finds the cause again.
  const std::ofstream file(get_rejection_path(data_directory));
}

void clear_etcd_data_rejection(const fs::path& data_directory) {
  fs::remove(get_rejection_path(data_directory));
}

bool is_etcd_data_marked_rejected(const fs::path& data_directory) {
  return fs::exists(get_rejection_path(data_directory));
}

void set_etcd_join_pending(const fs::path& data_directory, bool is_pending) {
  if (is_pending) return get_system_file_system().replace_file(get_join_path(data_directory), {});
  if (fs::remove(get_join_path(data_directory))) get_system_file_system().sync_file(data_directory);
}

bool is_etcd_join_pending(const fs::path& data_directory) {
  return fs::exists(get_join_path(data_directory));
}

std::vector<size_t> sort_etcd_data_by_recency(const std::vector<fs::path>& data_directories) {
  const std::vector<std::optional<EtcdData>> members = read_all_data(data_directories);
  uint64_t applied_index = 0;
  for (const auto& member : members)
    applied_index = std::max(applied_index, member ? member->database.applied_index : 0);
  // Raft's order of logs, among the members that have every applied entry.
  const auto get_rank = [&](size_t index) -> std::tuple<bool, size_t, bool, uint64_t, uint64_t> {
    const std::optional<EtcdData>& member = members[index];
    if (!member) return {};
    return {!is_etcd_data_marked_rejected(data_directories[index]), count_cluster_members(members, *member),
            member->get_end_index() >= applied_index, member->log.last_term, member->get_end_index()};
  };
  std::vector<size_t> indices(members.size());
  std::iota(indices.begin(), indices.end(), 0);
  std::ranges::sort(indices, std::greater(), get_rank);
  return indices;
}

bool is_inconsistent_etcd_backup(const std::vector<fs::path>& data_directories) {
  const std::vector<std::optional<EtcdData>> members = read_all_data(data_directories);
  if (members.empty() || !members[0] || count_cluster_members(members, *members[0]) < members.size())
    return false;
  const auto is_majority = [&](const auto& predicate) {
    return 2 * std::ranges::count_if(members, predicate) > std::ssize(members);
  };
  return !is_majority([](const auto& member) { return !member->is_log_behind(); }) ||
         std::ranges::any_of(members, [&](const auto& member) {
           // An entry is applied only once a majority has stored it.
           const uint64_t index = member->database.applied_index;
           return !is_majority([&](const auto& other) { return other->log.last_index >= index; });
         });
}

}  // namespace throng
