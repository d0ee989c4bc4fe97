#include "protocol/coordinator/term/removal_guards.h"

#include <fmt/ranges.h>

namespace throng {

std::string describe_records_retained_for_forks(const std::set<RunId>& runs) {
  return fmt::format(
      "the records of {} deleted or thinned runs, such as {:016x}, are retained for forks of which an "
      "earlier release stored no references; with all nodes up, run `throng cluster collect`",
      runs.size(), *runs.begin());
}

std::vector<std::string> list_removal_blockers(const RunSweeper& sweeper) {
  if (!sweeper.have_nodes_reported()) return {};
  std::vector<std::string> messages;
  for (const auto& [run, checksum] : sweeper.get_unlisted_runs()) {
    if (sweeper.is_recoverable(run)) continue;
    messages.push_back(fmt::format(
        "no reachable node has the manifest of the unlisted run {:016x}, whose records and shared ticks are "
        "retained; start all nodes and run `throng cluster recover`, or delete it",
        run));
  }
  std::set<RunId> uncollected_runs;
  for (const auto& [node, runs] : sweeper.get_uncollected_runs())
    uncollected_runs.insert(runs.begin(), runs.end());
  if (!uncollected_runs.empty()) messages.push_back(describe_records_retained_for_forks(uncollected_runs));
  return messages;
}

void check_drain(const RunSweeper& sweeper, NodeId node, const Member* member) {
  if (const auto entry = sweeper.get_uncollected_runs().find(node);
      entry != sweeper.get_uncollected_runs().end())
    throw InputError("cannot drain node {}: {}", node, describe_records_retained_for_forks(entry->second));
  if (sweeper.get_registry().is_silent(node) && member != nullptr &&
      (member->can_store() || member->is_unprobed))
    throw UnavailableError("cannot drain node {} yet: it has not reported its runs", node);
  const std::optional<std::string> reason = sweeper.get_registry().describe_silent_holders(node);
  if (!reason) return;
  if (!sweeper.have_nodes_reported())
    throw UnavailableError("cannot drain node {} yet: the nodes have not reported their runs", node);
  throw InputError("cannot drain node {}: {}. If its disk is lost for good, add --lost", node, *reason);
}

void check_collection(const RunSweeper& sweeper, const RunArchives& archives) {
  if (sweeper.is_pending())
    throw UnavailableError("cannot collect yet: the nodes have not reported their runs");
  if (const std::set<NodeId> nodes = sweeper.get_registry().list_silent_nodes(); !nodes.empty()) {
    throw InputError(
        "cannot collect: nodes {} have not reported their runs; start them, or run `throng cluster drain "
        "--lost` for those whose disks are lost",
        fmt::join(nodes, ", "));
  }
  if (!sweeper.get_unlisted_runs().empty()) {
    throw InputError("cannot collect: run {:016x} is unlisted; run `throng cluster recover`, or delete it",
                     sweeper.get_unlisted_runs().begin()->first);
  }
  for (const auto& [run, archive] : archives) {
    if (!archive->get_source().is_resolved())
      throw UnavailableError("cannot collect yet: the definition of run {:016x} is not loaded", run);
    if (!archive->get_source().has_spec())
      throw InputError("cannot collect: run {:016x} lacks its definition; submit it again, or delete it",
                       run);
  }
}

}  // namespace throng
