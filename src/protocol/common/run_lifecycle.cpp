#include "protocol/common/run_lifecycle.h"

#include <algorithm>

#include "protocol/conversion/earlier_releases.h"
#include "protocol/coordinator.h"

namespace throng {
namespace {

/// The ancestors only grow, so their count stands for them.
auto summarize_lifecycle(const wire::RunLifecycle& lifecycle) {
  return std::tuple(lifecycle.is_deleted(), lifecycle.are_forks_referenced(), lifecycle.is_announced(),
                    lifecycle.has_cancelled_tick_count(), lifecycle.cancelled_tick_count(),
                    lifecycle.ancestors_size(), lifecycle.shared_tick_count());
}

void add_ancestors(wire::RunLifecycle& lifecycle,
                   const google::protobuf::RepeatedField<uint64_t>& ancestors) {
  if (ancestors.empty() || std::ranges::equal(lifecycle.ancestors(), ancestors)) return;
  auto& runs = *lifecycle.mutable_ancestors();
  runs.MergeFrom(ancestors);
  std::sort(runs.begin(), runs.end());
  runs.erase(std::unique(runs.begin(), runs.end()), runs.end());
}

}  // namespace

bool merge_lifecycle(wire::RunLifecycle& lifecycle, const wire::RunLifecycle& update) {
  const auto previous_summary = summarize_lifecycle(lifecycle);
  const bool are_forks_referenced = lifecycle.are_forks_referenced() || update.are_forks_referenced();
  if (lifecycle.is_deleted() || update.is_deleted()) {
    lifecycle = {};
    lifecycle.set_is_deleted(true);
  } else {
    lifecycle.set_is_announced(lifecycle.is_announced() || update.is_announced());
    if (update.has_cancelled_tick_count())
      lifecycle.set_cancelled_tick_count(
          std::max(lifecycle.cancelled_tick_count(), update.cancelled_tick_count()));
    add_ancestors(lifecycle, update.ancestors());
    lifecycle.set_shared_tick_count(std::max(lifecycle.shared_tick_count(), update.shared_tick_count()));
  }
  lifecycle.set_are_forks_referenced(are_forks_referenced);
  return summarize_lifecycle(lifecycle) != previous_summary;
}

wire::RunLifecycle make_lifecycle(const wire::RunEntry& entry, const wire::RunSpec& spec) {
  wire::RunLifecycle lifecycle;
  lifecycle.set_is_deleted(entry.is_deleted());
  lifecycle.set_are_forks_referenced(entry.are_forks_referenced());
  // The run of a run directory resumes after a cancellation, and its ancestors are never removed.
  if (entry.is_deleted() || spec.definition().empty() || spec.has_run_directory()) return lifecycle;
  if (static_cast<RunState>(entry.state()) == RunState::kCancelled && !is_inferred(entry))
    lifecycle.set_cancelled_tick_count(entry.marked_tick_count());
  add_ancestors(lifecycle, list_ancestors(entry, spec));
  if (!lifecycle.ancestors().empty())
    lifecycle.set_shared_tick_count(is_inferred(entry) ? kNoTick : spec.shared_tick_count());
  return lifecycle;
}

const wire::RunLifecycle& get_lifecycle(const RunLifecycles& lifecycles, RunId run) {
  const auto entry = lifecycles.find(run);
  return entry == lifecycles.end() ? wire::RunLifecycle::default_instance() : entry->second;
}

}  // namespace throng
