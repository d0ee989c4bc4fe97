#pragma once

#include <deque>

#include "protocol/coordinator/term/run_queue.h"

namespace throng {

/// One transaction of the metadata store may have to write the whole list.
inline constexpr int kMaxListedRunCount = 1000;
/// Bounds what the metadata store and the leader hold of a run.
inline constexpr size_t kMaxSpecSize = 256 << 10;

/// The entry of a queued run of `definition`, without its catalog's hash.
wire::RunEntry make_run_entry(RunId run, const RunDefinition& definition);

/// A term's submissions. Each validates its request, stores the definition, lists the run, and answers once
/// the run's inputs are on two hosts. Only a few proceed at a time, because each holds its world file.
class RunSubmitter {
 public:
  /// `queue` must outlive the submitter.
  RunSubmitter(Environment& environment, const NodeClient& node_client, RunTable& run_table, FileCache& files,
               RunQueue& queue)
      : environment_(environment),
        node_client_(node_client),
        run_table_(run_table),
        files_(files),
        queue_(queue),
        scheduler_(environment) {}

  /// Throws InputError, or passes it or UnavailableError to `callback`.
  void submit_run(RunRequest request, Callback<RunId> callback);

 private:
  struct Submission;
  void start_submissions();

  Environment& environment_;
  const NodeClient& node_client_;
  RunTable& run_table_;
  FileCache& files_;
  RunQueue& queue_;
  std::deque<std::shared_ptr<Submission>> waiting_submissions_;
  size_t active_count_ = 0;
  Scheduler scheduler_;
};

}  // namespace throng
