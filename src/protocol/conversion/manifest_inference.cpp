#include "protocol/conversion/manifest_inference.h"

#include <fmt/ranges.h>

#include "protocol/coordinator/archive/inventory_scan.h"
#include "protocol/coordinator/archive/manifest_replicator.h"
#include "protocol/coordinator/term/run_submission.h"
#include "spatial/octree.h"

namespace throng {
namespace {

/// By which the box of a region may exceed the bounds of its world.
constexpr int32_t kMaxRegionMarginMm = 5000;

/// A cached world file.
struct Candidate {
  Hash128 world_hash;
  Hash128 catalog_hash;
  /// Without shapes.
  Catalog catalog;
};

/// A run without a manifest.
struct FoundRun {
  std::shared_ptr<const RecordCatalog> records;
  std::shared_ptr<SharedHistory> history;
  /// The number of nodes that hold its history.
  size_t holder_count = 0;
};

bool contains_box(const Box3& outer, const Box3& inner) {
  return outer.get_union(inner) == outer;
}

bool has_indices_below(const SparseCounts& counts, size_t count) {
  return std::ranges::all_of(counts.get_entries(),
                             [count](const auto& entry) { return entry.index < count; });
}

/// Whether a world with `catalog` may have produced `history`, whose tallies add up to `total`.
bool is_consistent(const Catalog& catalog, const History& history, const StepTally& total) {
  const OctreeCell root = make_root_cell(catalog.bounds);
  const auto is_in_cell = [&](const RegionPlacement& region) {
    return contains_box(catalog.bounds.get_grown(kMaxRegionMarginMm), region.box) &&
           contains_box(root.get_descendant(region.key).box, region.box);
  };
  const auto is_within_cohort = [&](const SparseCounts::Entry& entry) {
    return entry.index < catalog.cohorts.size() && entry.count <= catalog.cohorts[entry.index].count;
  };
  const TickSummary last = history.get_summary(history.get_committed_tick_count() - 1);
  const bool has_all_births = last.state.entity_count == last.state.agent_count;
  return (has_all_births ? total.birth_count == catalog.count_agents()
                         : total.birth_count <= catalog.count_agents()) &&
         has_indices_below(total.exit_counts, catalog.exit_ids.size()) &&
         has_indices_below(total.door_counts, catalog.door_ids.size()) &&
         std::ranges::all_of(total.cohort_removal_counts.get_entries(), is_within_cohort) &&
         std::ranges::all_of(history.get_layout(0).regions, is_in_cell);
}

/// Throws InputError unless one catalog remains.
const Candidate& choose_world(const History& history, const std::vector<Candidate>& candidates,
                              std::optional<Hash128> named_hash) {
  StepTally total;
  for (Tick tick = 0; tick < history.get_committed_tick_count(); ++tick)
    total += history.get_summary(tick).tally;
  std::map<Hash128, const Candidate*> by_catalog;
  for (const Candidate& candidate : candidates) {
    if (named_hash ? candidate.world_hash == *named_hash : is_consistent(candidate.catalog, history, total))
      by_catalog.try_emplace(candidate.catalog_hash, &candidate);
  }
  if (by_catalog.size() == 1) return *by_catalog.begin()->second;
  if (by_catalog.empty()) throw InputError("no cached world file fits its history");
  std::vector<std::string> names;
  for (const auto& [hash, candidate] : by_catalog)
    names.push_back(fmt::format("{} ({})", format_hash(candidate->world_hash), candidate->catalog.name));
  throw InputError("name its world, which is one of {}", fmt::join(names, ", "));
}

/// The other runs that hold records of `run`. Generations are unique in a cluster.
std::set<RunId> find_ancestors(RunId run, const std::map<RunId, FoundRun>& found_runs) {
  const FoundRun& found = found_runs.at(run);
  std::set<RunId> ancestors;
  visit_layout_ranges(*found.history, found.history->get_history().get_committed_tick_count(),
                      [&](const TickRange&, Generation generation, Layout& layout) {
                        for (const RegionPlacement& region : layout.regions) {
                          if (!found.records->find_copies(generation, region.key).empty()) continue;
                          for (const auto& [other_run, other] : found_runs) {
                            if (!other.records->find_copies(generation, region.key).empty())
                              ancestors.insert(other_run);
                          }
                        }
                      });
  return ancestors;
}

/// Without ancestors.
wire::Manifest make_manifest(RunId run, const History& history, const Hash128& world_hash) {
  const Tick tick_count = history.get_committed_tick_count();
  const RunDefinition definition{.world_hash = world_hash, .last_tick = tick_count - 1};
  wire::Manifest manifest;
  wire::RunEntry& entry = *manifest.mutable_entry() = make_run_entry(run, definition);
  entry.set_state(static_cast<uint32_t>(history.is_finished() ? RunState::kFinished : RunState::kCancelled));
  entry.set_watermark_tick_count(tick_count);
  entry.set_marked_tick_count(tick_count);
  manifest.mutable_spec()->set_definition(serialize_run_definition(definition));
  manifest.mutable_spec()->set_submit_unix_time_us(history.list_commits().front().unix_time_us);
  return manifest;
}

/// Throws InputError.
wire::Manifest infer_manifest(RunId run, const std::map<RunId, FoundRun>& found_runs,
                              const std::vector<Candidate>& candidates, std::optional<Hash128> named_hash) {
  const History& history = found_runs.at(run).history->get_history();
  const Tick tick_count = history.get_committed_tick_count();
  if (tick_count == 0)
    throw InputError("no reachable node has its definition; submit it again with this ID, or delete it");
  if (found_runs.at(run).holder_count < 2 && !named_hash)
    throw InputError(
        "only one node holds its history, so it was probably deleted; name its world to list it, or delete "
        "it");
  const Candidate& world = choose_world(history, candidates, named_hash);
  wire::Manifest manifest = make_manifest(run, history, world.world_hash);
  for (const RunId ancestor : find_ancestors(run, found_runs))
    manifest.mutable_spec()->add_ancestors(ancestor);
  return manifest;
}

/// Adds the ticks and the ancestors that `earlier` lacks.
wire::Manifest extend_manifest(RunId run, const std::map<RunId, FoundRun>& found_runs,
                               const wire::Manifest& earlier) {
  const History& history = found_runs.at(run).history->get_history();
  wire::Manifest manifest =
      history.get_committed_tick_count() > parse_run_definition(earlier.spec().definition()).last_tick + 1
          ? make_manifest(run, history, parse_hash(earlier.entry().world_hash()))
          : earlier;
  std::set<RunId> ancestors = find_ancestors(run, found_runs);
  ancestors.insert(earlier.spec().ancestors().begin(), earlier.spec().ancestors().end());
  manifest.mutable_spec()->mutable_ancestors()->Assign(ancestors.begin(), ancestors.end());
  return manifest;
}

struct InferenceCall : std::enable_shared_from_this<InferenceCall> {
  InferenceCall(FileSystem& cache_file_system, const NodeClient& client, FileCache& file_cache,
                const Scheduler& owner_scheduler)
      : file_system(cache_file_system), node_client(client), files(file_cache), scheduler(owner_scheduler) {}

  FileSystem& file_system;
  const NodeClient& node_client;
  FileCache& files;
  const Scheduler& scheduler;
  InferenceRequest request;
  std::function<void(Inference&)> callback;
  std::map<RunId, FoundRun> found_runs;
  std::vector<Candidate> candidates;
  Inference result;

  void scan_next_run() {
    if (request.runs.empty()) return found_runs.empty() ? callback(result) : list_own_cache();
    const RunId run = request.runs.back();
    request.runs.pop_back();
    wire::InventoryRequest inventory;
    inventory.add_lineage(run);
    inventory.set_history_run(run);
    scan_nodes(node_client, scheduler, inventory, nullptr,
               [this, self = shared_from_this(), run](TaskResult<InventoryScan>& scan) {
                 if (scan.error.empty()) {
                   found_runs[run] = {
                       scan.value.catalog,
                       std::make_shared<SharedHistory>(std::move(scan.value.assembled->history)),
                       scan.value.copies.size()};
                 } else {
                   add_refusal(run, scan.error);
                 }
                 scan_next_run();
               });
  }

  void add_refusal(RunId run, std::string_view reason) {
    result.warnings.push_back(fmt::format("run {:016x} is not recovered: {}", run, reason));
  }

  void list_own_cache() {
    scheduler.run_task(
        Executor::kRead,
        [&cache_file_system = file_system, directory = files.get_directory()] {
          return list_cached_files(cache_file_system, directory);
        },
        [this, self = shared_from_this()](const TaskResult<std::vector<Hash128>>& hashes) {
          for (const Hash128& hash : hashes.value) request.cached_hashes.insert(format_hash(hash));
          load_next_candidate();
        });
  }

  void load_next_candidate() {
    if (request.cached_hashes.empty()) {
      return scheduler.run_task(
          Executor::kRead, [self = shared_from_this()] { return self->infer_all(); },
          [handler = callback](TaskResult<Inference>& inference) {
            if (!inference.error.empty()) inference.value.warnings.push_back(inference.error);
            handler(inference.value);
          });
    }
    const Hash128 hash = parse_hash(request.cached_hashes.extract(request.cached_hashes.begin()).value());
    const auto add_candidate = [this, self = shared_from_this(), hash](const FileCache::FileResult& file) {
      scheduler.run_task(
          Executor::kRead,
          [hash, file] {
            if (!file.value) throw UnavailableError("{}", file.error);
            const ByteSpan catalog = view_catalog(file.value);
            return Candidate{hash, hash_bytes(catalog), parse_catalog_header(catalog)};
          },
          [this, self](TaskResult<Candidate>& candidate) {
            // The caches hold catalogs too.
            if (candidate.error.empty()) candidates.push_back(std::move(candidate.value));
            load_next_candidate();
          });
    };
    files.load_file(hash, node_client.list_file_sources(), false, scheduler.guard_callback(add_candidate));
  }

  Inference infer_all() {
    for (const auto& [run, found] : found_runs) {
      if (request.deleted_runs.contains(run)) continue;
      const auto named = request.world_hashes.find(run);
      const auto earlier = request.earlier_manifests.find(run);
      try {
        result.manifests.push_back(earlier != request.earlier_manifests.end()
                                       ? extend_manifest(run, found_runs, earlier->second)
                                       : infer_manifest(run, found_runs, candidates,
                                                        named == request.world_hashes.end()
                                                            ? std::nullopt
                                                            : std::optional(named->second)));
        result.warnings.push_back(fmt::format(
            "run {:016x} has no stored definition: it is readable, but its seed and its closures are unknown",
            run));
      } catch (const Error& error) {
        add_refusal(run, error.what());
      }
    }
    return std::move(result);
  }
};

}  // namespace

void infer_manifests(FileSystem& file_system, const NodeClient& node_client, FileCache& files,
                     const Scheduler& scheduler, InferenceRequest request,
                     std::function<void(Inference&)> callback) {
  const auto call = std::make_shared<InferenceCall>(file_system, node_client, files, scheduler);
  if (!request.runs.empty())
    request.runs.insert(request.runs.end(), request.deleted_runs.begin(), request.deleted_runs.end());
  call->request = std::move(request);
  call->callback = std::move(callback);
  call->scan_next_run();
}

}  // namespace throng
