#include "protocol/node/execution/region_loader.h"

#include <algorithm>

#include "protocol/common/region_results.h"
#include "storage/chain.h"
#include "storage/entity_codec.h"

namespace throng {
namespace {

/// Keeps a response at a few megabytes.
constexpr size_t kMaxRegionsPerCall = 16;
/// The leader detects a holder that fails; this timeout covers a failed link.
constexpr Duration kFetchTimeout = std::chrono::seconds(30);

}  // namespace

struct RegionLoader::Sources {
  /// Without regions.
  wire::ReadRequest request;
  std::vector<uint64_t> local_keys;
  /// The keys of each call, and its reply.
  std::vector<std::pair<std::vector<uint64_t>, Reply>> replies;

  std::optional<std::vector<LoadedRegion>> load_regions(RecordStores& stores, ThreadPool& pool) const {
    const auto chains =
        stores.read_chains(request.lineage(), Generation(request.generation()), request.tick(), local_keys);
    if (std::ranges::any_of(chains, [](const auto& chain) { return chain.empty(); })) return std::nullopt;
    std::vector<LoadedRegion> regions;
    for (const uint64_t key : local_keys) regions.push_back({key});
    std::vector<ByteReader> snapshots;
    for (const auto& [keys, reply] : replies) {
      if (reply.is_failed() || reply.response.sizes_size() != std::ssize(keys)) return std::nullopt;
      auto key = keys.begin();
      for (const std::optional<ByteSpan>& result : split_region_results(reply.response, *reply.payload)) {
        if (!result) return std::nullopt;
        regions.push_back({*key++});
        snapshots.emplace_back(*result);
      }
    }
    pool.run_loop(regions.size(), [&](size_t index, size_t) {
      if (index >= chains.size())
        return decode_snapshot(snapshots[index - chains.size()], regions[index].entities);
      regions[index].entities = decode_chain(chains[index]);
    });
    return regions;
  }
};

RegionLoader::RegionLoader(const NodeContext& context, const Lineage& lineage, const wire::Start& start,
                           const RegionMap& loaded_map, std::function<void()> listener)
    : context_(context),
      sources_(std::make_shared<Sources>()),
      listener_(std::move(listener)),
      scheduler_(context.environment) {
  wire::ReadRequest& request = sources_->request;
  *request.mutable_lineage() = lineage;
  request.set_generation(start.loaded_generation());
  request.set_tick(start.tick());
  *request.mutable_box() = view_as_text(view_array_bytes(std::span(&kEverywhere, 1)));
  // The holder's own run must not starve the read.
  request.set_is_small(true);
  const std::vector<Region>& regions = loaded_map.get_regions();
  if (!start.holders().empty() && start.holders_size() != std::ssize(regions))
    throw CorruptDataError("{} regions have {} holders", regions.size(), start.holders_size());
  std::map<NodeId, std::vector<uint64_t>> keys_by_holder;
  for (int index = 0; index < std::ssize(regions); ++index) {
    if (regions[index].owner != context.node) continue;
    keys_by_holder[start.holders().empty() ? context.node : NodeId(start.holders(index))].push_back(
        regions[index].key);
  }
  sources_->local_keys = std::exchange(keys_by_holder[context.node], {});
  for (const auto& [holder, keys] : keys_by_holder) {
    for (size_t first = 0; first < keys.size(); first += kMaxRegionsPerCall)
      fetch_regions(holder,
                    std::span(keys).subspan(first, std::min(kMaxRegionsPerCall, keys.size() - first)));
  }
}

void RegionLoader::fetch_regions(NodeId holder, std::span<const uint64_t> keys) {
  wire::Envelope envelope;
  *envelope.mutable_read_request() = sources_->request;
  envelope.mutable_read_request()->mutable_regions()->Add(keys.begin(), keys.end());
  ++pending_call_count_;
  const auto accept_reply = [this, holder, keys = std::vector(keys.begin(), keys.end())](const Reply& reply) {
    if (reply.is_failed()) failed_holders_.insert(holder);
    sources_->replies.emplace_back(keys, reply);
    if (--pending_call_count_ == 0) scheduler_.defer_call(listener_);
  };
  context_.messenger.start_call(context_.addresses.at(holder), Channel::kControl, std::move(envelope),
                                nullptr, kFetchTimeout, scheduler_.guard_callback(accept_reply));
}

RegionLoader::LoadFunction RegionLoader::get_load_function() const {
  return [sources = sources_, stores = context_.stores, &pool = context_.environment.get_compute_pool()] {
    return sources->load_regions(*stores, pool);
  };
}

}  // namespace throng
