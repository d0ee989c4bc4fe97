#include "protocol/coordinator/archive/run_source.h"

namespace throng {
namespace {

using namespace std::chrono_literals;

constexpr Duration kSpecRetryDelay = 300ms;
constexpr Duration kWorldSearchInterval = 2s;
constexpr Duration kCatalogHoldTime = 10s;

/// Whether the run's state and tick counts are final.
bool has_ended(const wire::RunEntry& entry) {
  return get_run_state(entry) > RunState::kRunning && !entry.is_blocked();
}

}  // namespace

RunSource::RunSource(Environment& environment, const NodeClient& node_client, RunTable& run_table,
                     FileCache& files, RunId run, std::function<void()> handle_spec)
    : environment_(environment),
      node_client_(node_client),
      run_table_(run_table),
      files_(files),
      handle_spec_(std::move(handle_spec)),
      lineage_(run_table.get_entry(run).lineage()),
      scheduler_(environment) {}

void RunSource::load_spec() {
  run_table_.read_key(lineage_[0], scheduler_.guard_callback([this](MetadataStore::Outcome outcome,
                                                                    const MetadataStore::Value& value) {
    if (outcome != MetadataStore::Outcome::kSucceeded)
      return scheduler_.start_timer(kSpecRetryDelay, [this] { load_spec(); });
    try {
      if (!value) throw CorruptDataError("the key is missing; submit the run again, or delete it");
      spec_ = parse_message<wire::RunSpec>(view_as_bytes(*value));
      if (spec_.is_deleted()) return run_table_.delete_run(lineage_[0]);
      definition_ = parse_run_definition(spec_.definition());
    } catch (const CorruptDataError& error) {
      set_blocker(Wait{.reason = WaitReason::kStoredDefinition, .error = error.what()});
      return scheduler_.start_timer(kSpecRetryDelay, [this] { load_spec(); });
    }
    lineage_.MergeFrom(spec_.ancestors());
    has_spec_ = true;
    run_table_.set_spec_summary(lineage_[0], spec_);
    set_blocker({});
    handle_spec_();
  }));
}

void RunSource::set_blocker(std::optional<Wait> blocker) {
  if (!std::exchange(blocker_, std::move(blocker))) block_time_ = scheduler_.get_time();
}

Duration RunSource::get_blocked_duration() {
  if (!blocker_ || node_client_.get_membership().list_placement_nodes().empty())
    block_time_ = scheduler_.get_time();
  return scheduler_.get_time() - block_time_;
}

void RunSource::request_world() {
  is_world_requested_ = true;
  if (!world_ && !std::exchange(is_world_loading_, true)) load_world();
}

void RunSource::release_world() {
  is_world_requested_ = false;
  world_.reset();
}

void RunSource::load_world() {
  load_file(RunFile::kWorld, [this](const FileCache::FileResult& file) {
    try {
      if (!file.value) throw UnavailableError("{}; upload it and submit the run again", file.error);
      const std::shared_ptr<const World> world = view_world(file.value);
      if (is_world_requested_) world_ = world;
    } catch (const Error& error) {
      set_blocker(Wait{.reason = WaitReason::kWorldFile, .error = error.what()});
      return scheduler_.start_timer(kWorldSearchInterval, [this] { load_world(); });
    }
    is_world_loading_ = false;
    set_blocker({});
  });
}

void RunSource::load_file(RunFile file, FileCache::FileHandler handler) {
  std::vector<Address> sources = node_client_.list_file_sources();
  if (!spec_.world_source().empty() && spec_.world_source() != node_client_.get_own_address())
    sources.push_back(spec_.world_source());
  if (file == RunFile::kWorld) {
    return files_.load_file(parse_hash(get_entry().world_hash()), std::move(sources), false,
                            scheduler_.guard_callback(std::move(handler)));
  }
  if (get_entry().catalog_hash().empty()) return extract_catalog(std::move(handler));
  files_.load_file(parse_hash(get_entry().catalog_hash()), std::move(sources), false,
                   scheduler_.guard_callback([this, handler](const FileCache::FileResult& catalog) {
                     catalog.value ? handler(catalog) : extract_catalog(handler);
                   }));
}

void RunSource::extract_catalog(FileCache::FileHandler handler) {
  load_file(RunFile::kWorld, [this, handler = std::move(handler)](const FileCache::FileResult& world) {
    if (!world.value) return handler(world);
    files_.extract_catalog(
        world.value,
        scheduler_.guard_callback([this, handler](const Hash128& hash, const FileCache::FileResult& catalog) {
          if (catalog.value) run_table_.set_catalog_hash(lineage_[0], hash);
          handler(catalog);
        }));
  });
}

void RunSource::restore_catalog() {
  if (node_client_.get_membership().list_placement_nodes().empty() ||
      std::exchange(is_restoring_catalog_, true))
    return;
  extract_catalog([this](const FileCache::FileResult& catalog) {
    if (catalog.value) replicator_->repeat_requests();
    scheduler_.start_timer(kCatalogHoldTime,
                           [this, held_file = catalog.value] { is_restoring_catalog_ = false; });
  });
}

void RunSource::update_manifest(const wire::RunEntry& stored_entry, uint32_t list_index) {
  if (spec_.has_run_directory()) return;
  const bool is_final = has_ended(stored_entry);
  const uint32_t state = is_final ? stored_entry.state() : 0;
  const Tick tick_count = is_final ? stored_entry.marked_tick_count() : 0;
  if (replicator_) {
    const wire::RunEntry& sent = replicator_->get_manifest().entry();
    if (sent.catalog_hash().empty() && stored_entry.catalog_hash().empty()) restore_catalog();
    if (sent.state() == state && sent.marked_tick_count() == tick_count &&
        sent.catalog_hash() == stored_entry.catalog_hash() &&
        sent.is_min_node_count_reached() == stored_entry.is_min_node_count_reached())
      return;
  }
  wire::Manifest manifest;
  *manifest.mutable_spec() = spec_;
  manifest.set_list_index(list_index);
  wire::RunEntry& entry = *manifest.mutable_entry() = stored_entry;
  entry.set_state(state);
  entry.set_watermark_tick_count(tick_count);
  entry.set_marked_tick_count(tick_count);
  entry.clear_is_blocked();
  entry.clear_checkpoint_tick();
  entry.clear_are_forks_referenced();
  if (!is_final) {
    entry.clear_error();
    entry.clear_history_summary();
  }
  if (replicator_) return replicator_->set_manifest(std::move(manifest));
  replicator_.emplace(environment_, node_client_, std::move(manifest),
                      [this](const wire::StoreManifestResponse& answer) {
                        if (answer.is_deleted()) run_table_.delete_run(lineage_[0]);
                        if (answer.is_min_node_count_reached())
                          run_table_.set_min_node_count_reached(lineage_[0]);
                        if (std::ranges::count(answer.missing_hashes(), get_entry().catalog_hash()) != 0)
                          restore_catalog();
                      });
}

bool RunSource::is_replicated() const {
  return spec_.has_run_directory() || (replicator_ && replicator_->is_replicated() &&
                                       !replicator_->get_manifest().entry().catalog_hash().empty());
}

}  // namespace throng
