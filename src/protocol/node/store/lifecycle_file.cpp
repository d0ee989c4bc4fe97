#include "protocol/node/store/lifecycle_file.h"

#include <spdlog/spdlog.h>

#include "protocol/common/message_file.h"
#include "protocol/conversion/earlier_releases.h"

namespace throng {

LifecycleFile::LifecycleFile(FileSystem& file_system, const std::vector<std::filesystem::path>& directories)
    : file_system_(file_system), path_(directories.front() / "tombstones") {
  for (const std::filesystem::path& directory : directories) {
    const std::filesystem::path path = directory / path_.filename();
    read_message_file(file_system, path, [&](ByteSpan bytes) {
      wire::StoredLifecycles stored = parse_stored_lifecycles(bytes);
      if (path != path_ && stored.node_list().has_node()) {
        retired_nodes_.insert(stored.node_list().node());
        stored.mutable_node_list()->clear_node();
      }
      for (const auto& [run, lifecycle] : stored.lifecycles()) add_lifecycle(run, lifecycle);
      add_node_list(stored.node_list());
      if (path != path_) return;
      // The previous process may have died before its fsync.
      file_system.sync_file(path);
      record_durable_file(stored);
    });
  }
}

wire::NodeList LifecycleFile::get_node_list() const {
  wire::NodeList node_list = node_list_;
  node_list.mutable_retired_nodes()->Add(retired_nodes_.begin(), retired_nodes_.end());
  return node_list;
}

void LifecycleFile::add_lifecycle(RunId run, const wire::RunLifecycle& update) {
  wire::RunLifecycle& lifecycle = lifecycles_[run];
  has_unwritten_changes_ |= merge_lifecycle(lifecycle, update) && is_persistent(lifecycle);
}

void LifecycleFile::add_node_list(const wire::NodeList& update) {
  const Bytes previous_bytes = encode_message_file(node_list_);
  std::set<uint32_t> known_nodes(node_list_.known_nodes().begin(), node_list_.known_nodes().end());
  known_nodes.insert(update.known_nodes().begin(), update.known_nodes().end());
  for (const auto& [node, checksum] : update.host_checksums())
    (*node_list_.mutable_host_checksums())[node] = checksum;
  for (const uint32_t node : update.drain_list().expired_nodes()) {
    known_nodes.erase(node);
    node_list_.mutable_host_checksums()->erase(node);
  }
  node_list_.mutable_known_nodes()->Assign(known_nodes.begin(), known_nodes.end());
  if (update.drain_list().version() > node_list_.drain_list().version())
    *node_list_.mutable_drain_list() = update.drain_list();
  if (update.has_node()) node_list_.set_node(update.node());
  has_unwritten_changes_ |= encode_message_file(node_list_) != previous_bytes;
}

void LifecycleFile::write_changes() {
  if (has_durable_file_) {
    try {
      bool is_intact = false;
      read_message_file(file_system_, path_, [&](ByteSpan) { is_intact = true; });
      has_durable_file_ = is_intact;
    } catch (const std::system_error& error) {
      spdlog::debug("cannot verify {} yet: {}", path_.string(), error.what());
    }
    has_unwritten_changes_ |= !has_durable_file_;
  }
  if (!has_durable_file_) referenced_forks_.clear();
  if (!has_unwritten_changes_) return;
  wire::StoredLifecycles stored;
  for (const auto& [run, lifecycle] : lifecycles_) {
    if (is_persistent(lifecycle)) (*stored.mutable_lifecycles())[run] = lifecycle;
  }
  *stored.mutable_node_list() = node_list_;
  try {
    file_system_.replace_file(path_, encode_message_file(stored));
    record_durable_file(stored);
  } catch (const std::system_error& error) {
    spdlog::debug("cannot write {} yet: {}", path_.string(), error.what());
  }
}

void LifecycleFile::record_durable_file(const wire::StoredLifecycles& stored) {
  has_durable_file_ = true;
  has_unwritten_changes_ = false;
  referenced_forks_.clear();
  for (const auto& [run, lifecycle] : stored.lifecycles()) {
    if (!lifecycle.ancestors().empty()) referenced_forks_.insert(run);
  }
}

}  // namespace throng
