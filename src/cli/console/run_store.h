#pragma once

#include <filesystem>
#include <memory>
#include <optional>

#include "protocol/coordinator.h"
#include "runtime/process.h"
#include "runtime/transport/client_identity.h"

namespace throng {

struct ListedRun {
  /// For the console's URLs.
  std::string id;
  /// The RUN argument of commands.
  std::string location;
  RunLabels labels;
  /// One of those in docs/console.md.
  std::string state;
  /// What it waits for, or why it has failed.
  std::string note;
  int64_t submit_unix_time_us = 0;
  /// Absent where only the run's history tells.
  std::optional<Tick> committed_tick_count;
  /// Whether the user may cancel and delete it.
  bool is_changeable = true;
};

struct StoreStatus {
  /// The most recent first.
  std::vector<ListedRun> runs;
  std::vector<NodeStatus> nodes;
  std::vector<std::string> warnings;
  /// Of a directory's file system.
  std::optional<uint64_t> available_disk_bytes;
};

/// A command that starts a run.
struct RunCommand {
  /// They start with the subcommand.
  CommandLine arguments;
  /// Where the command itself computes the run; empty if a cluster does, and the command prints its URL.
  std::filesystem::path output_directory;
};

/// Where the console's runs are: on a cluster, or in the subdirectories of a directory. Thread-safe. A method
/// that takes an ID throws InputError for an unknown one.
class RunStore {
 public:
  virtual ~RunStore() = default;

  /// The cluster's URL, or the directory.
  virtual std::string get_location() const = 0;
  /// With the owner of new runs as its name.
  virtual ClientIdentity get_identity() const = 0;
  virtual StoreStatus read_status() = 0;

  virtual std::string find_location(const std::string& id) = 0;
  /// The ID of the run at `location`; absent if that is elsewhere.
  virtual std::optional<std::string> find_id(const std::string& location) = 0;

  /// The commands lack the arguments that define the run. An empty `name` selects that of the scenario.
  virtual RunCommand prepare_submission(const std::string& name,
                                        const std::filesystem::path& scenario_path) = 0;
  virtual RunCommand prepare_fork(const std::string& name, const std::string& parent_location) = 0;
  virtual RunCommand prepare_resumption(const std::string& id) = 0;

  virtual void cancel_run(const std::string& id) = 0;
  virtual void delete_run(const std::string& id) = 0;
};

/// Neither reads its location before it is used.
std::unique_ptr<RunStore> make_cluster_store(const std::string& url);
std::unique_ptr<RunStore> make_directory_store(const std::filesystem::path& directory);

}  // namespace throng
