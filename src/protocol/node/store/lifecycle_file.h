#pragma once

#include <set>

#include "protocol/common/run_lifecycle.h"
#include "storage/file_system.h"

namespace throng {

/// A node's file `tombstones`: the lifecycles of all runs, and the list of nodes. Changes take effect in
/// memory at once, so that a deletion works on a full disk. Methods block on the disk.
class LifecycleFile {
 public:
  /// Reads the file of each of `directories`. The first is the node's own, and the others are retired.
  LifecycleFile(FileSystem& file_system, const std::vector<std::filesystem::path>& directories);

  const RunLifecycles& get_lifecycles() const { return lifecycles_; }
  /// Its `retired_nodes` are the writers of the retired directories' files.
  wire::NodeList get_node_list() const;
  /// The forks whose references are durable.
  const std::set<RunId>& get_referenced_forks() const { return referenced_forks_; }
  bool has_unwritten_changes() const { return has_unwritten_changes_; }

  void add_lifecycle(RunId run, const wire::RunLifecycle& update);
  void add_node_list(const wire::NodeList& update);
  /// Writes the file if it is outdated, lost or damaged. After a failure, the next call tries again.
  void write_changes();

 private:
  void record_durable_file(const wire::StoredLifecycles& stored);

  FileSystem& file_system_;
  const std::filesystem::path path_;
  RunLifecycles lifecycles_;
  wire::NodeList node_list_;
  std::set<uint32_t> retired_nodes_;
  std::set<RunId> referenced_forks_;
  bool has_unwritten_changes_ = false;
  bool has_durable_file_ = false;
};

}  // namespace throng
