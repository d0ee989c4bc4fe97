#pragma once

#include "protocol/common/file_cache.h"
#include "protocol/coordinator/archive/manifest_replicator.h"
#include "protocol/coordinator/cluster/run_table.h"

namespace throng {

/// The inputs of one listed run: its definition, its world file and its catalog. It keeps them replicated,
/// and holds neither file unless it is asked to.
class RunSource {
 public:
  /// `handle_spec` is called once the spec has loaded.
  RunSource(Environment& environment, const NodeClient& node_client, RunTable& run_table, FileCache& files,
            RunId run, std::function<void()> handle_spec);

  /// Call it once. It repeats until it succeeds.
  void load_spec();

  /// Whether the metadata store has answered, with or without a spec.
  bool is_resolved() const { return has_spec() || blocker_.has_value(); }
  bool has_spec() const { return has_spec_; }
  const wire::RunSpec& get_spec() const { return spec_; }
  const RunDefinition& get_definition() const { return definition_; }
  /// The run, then its ancestors, as far as they are known.
  const google::protobuf::RepeatedField<uint64_t>& get_lineage() const { return lineage_; }

  /// What the run lacks to be computed, as found by the last attempt to load it; otherwise absent. Attempts
  /// repeat until one succeeds.
  const std::optional<Wait>& get_blocker() const { return blocker_; }
  /// For how long it has lacked that although nodes of two hosts work.
  Duration get_blocked_duration();

  // The remaining methods need the spec.
  /// Loads the world, which must be of this build's model version, and holds it until release_world.
  void request_world();
  void release_world();
  /// Null until a request has succeeded.
  const std::shared_ptr<const World>& get_world() const { return world_; }
  void load_file(RunFile file, FileCache::FileHandler handler);

  /// Passes changes of `stored_entry` on to the nodes.
  void update_manifest(const wire::RunEntry& stored_entry, uint32_t list_index);
  /// Null for a run with a directory, and until the run's entry is stored.
  ManifestReplicator* find_replicator() { return replicator_ ? &*replicator_ : nullptr; }
  /// Whether the inputs survive the loss of any one host.
  bool is_replicated() const;
  /// Whether a change of the manifest is on its way to the nodes.
  bool is_updating() const { return replicator_ && replicator_->is_updating(); }

 private:
  void load_world();
  void extract_catalog(FileCache::FileHandler handler);
  /// Holds the catalog, if the world file is reachable, until the holders have had time to fetch it.
  void restore_catalog();
  void set_blocker(std::optional<Wait> blocker);
  const wire::RunEntry& get_entry() const { return run_table_.get_entry(lineage_[0]); }

  Environment& environment_;
  const NodeClient& node_client_;
  RunTable& run_table_;
  FileCache& files_;
  const std::function<void()> handle_spec_;
  google::protobuf::RepeatedField<uint64_t> lineage_;
  bool has_spec_ = false;
  wire::RunSpec spec_;
  RunDefinition definition_;
  std::optional<Wait> blocker_;
  Time block_time_{};
  bool is_world_requested_ = false;
  bool is_world_loading_ = false;
  bool is_restoring_catalog_ = false;
  std::shared_ptr<const World> world_;
  std::optional<ManifestReplicator> replicator_;
  Scheduler scheduler_;
};

}  // namespace throng
