#include "protocol/coordinator/archive/record_fetch.h"

#include <algorithm>

#include "protocol/common/region_results.h"

namespace throng {
namespace {

constexpr Duration kReadTimeout = std::chrono::seconds(60);
/// Bounds the size of a response.
constexpr size_t kMaxRegionsPerRequest = 64;
/// Keeps the responses to a large read from starving the leader's heartbeats and metadata writes.
constexpr size_t kMaxPendingRequestCount = 16;
/// The responses to a comparison are small.
constexpr size_t kMaxPendingComparisonCount = 2048;

/// The nodes to ask for `region`, which is at `index` of its query, in order.
std::vector<NodeId> rank_holders(const Membership& membership, Repairer& repairer, Generation generation,
                                 Tick tick, const RegionPlacement& region, size_t index) {
  std::vector<NodeId> nodes = repairer.get_catalog().find_holders(generation, tick, region);
  const bool has_one_holder = nodes.size() == 1;
  // The catalog lacks the ticks since the last scan.
  for (const NodeId node : {region.owner, region.replica}) {
    if (std::ranges::count(nodes, node) == 0) nodes.push_back(node);
  }
  if (has_one_holder || nodes.size() < 2) return nodes;
  // Both copies share the decoding, since a busy owner delays every node's step.
  if ((index + tick) % 2 == 1) std::swap(nodes[0], nodes[1]);
  if (membership.has_late_reads(nodes[0]) && !membership.has_late_reads(nodes[1]))
    std::swap(nodes[0], nodes[1]);
  return nodes;
}

/// The part of `compared` that can hold entities equal to those in `boxes`.
wire::Comparison select_overlapping_regions(const ComparedRegions& compared, std::span<const Box3> boxes) {
  wire::Comparison selection;
  *selection.mutable_lineage() = compared.comparison.lineage();
  selection.set_generation(compared.comparison.generation());
  Box3 bounds = kEmptyBox;
  for (const Box3& box : boxes) bounds = bounds.get_union(box);
  for (int index = 0; index < std::ssize(compared.boxes); ++index) {
    const auto overlaps = [&](const Box3& box) { return box.intersects(compared.boxes[index]); };
    if (overlaps(bounds) && std::ranges::any_of(boxes, overlaps))
      *selection.add_regions() = compared.comparison.regions(index);
  }
  return selection;
}

struct RecordFetch : std::enable_shared_from_this<RecordFetch> {
  RecordFetch(const NodeClient& client, const Scheduler& owner_scheduler, Repairer& run_repairer)
      : node_client(client), scheduler(owner_scheduler), repairer(run_repairer) {}

  const NodeClient& node_client;
  const Scheduler& scheduler;
  Repairer& repairer;
  wire::ReadRequest request_template;
  Callback<std::vector<Bytes>> callback;
  std::optional<ComparedRegions> compared;
  std::vector<uint64_t> keys;
  std::vector<Box3> boxes;
  std::vector<Bytes> results;
  /// For the index of each region without a result, the nodes that have not been asked.
  std::map<size_t, std::vector<NodeId>> candidates;

  /// The round's requests that are not sent yet: each a node and the indices of its regions.
  std::vector<std::pair<NodeId, std::vector<size_t>>> queued_requests;
  size_t pending_request_count = 0;

  void start_round() {
    if (candidates.empty()) return callback(nullptr, std::move(results));
    std::map<NodeId, std::vector<size_t>> requests;
    for (auto& [index, nodes] : candidates) {
      std::erase_if(nodes, [this](NodeId node) {
        const Member* const member = node_client.get_membership().find_member(node);
        return member == nullptr || !member->can_serve_reads();
      });
      if (nodes.empty()) {
        return callback(
            std::make_exception_ptr(UnavailableError("no copy of region {} at tick {} is reachable",
                                                     keys[index], request_template.tick())),
            {});
      }
      requests[nodes.front()].push_back(index);
      nodes.erase(nodes.begin());
    }

    for (const auto& [node, indices] : requests) {
      for (size_t first = 0; first < indices.size(); first += kMaxRegionsPerRequest) {
        const size_t end = std::min(indices.size(), first + kMaxRegionsPerRequest);
        queued_requests.emplace_back(node, std::vector(indices.begin() + first, indices.begin() + end));
      }
    }
    send_requests();
  }

  void send_requests() {
    const size_t max_count = compared ? kMaxPendingComparisonCount : kMaxPendingRequestCount;
    for (; !queued_requests.empty() && pending_request_count < max_count; queued_requests.pop_back()) {
      const auto& [node, indices] = queued_requests.back();
      if (node_client.get_membership().find_member(node)->can_serve_reads()) send_request(node, indices);
    }
    if (pending_request_count == 0) start_round();
  }

  void send_request(NodeId node, const std::vector<size_t>& indices) {
    wire::Envelope envelope;
    *envelope.mutable_read_request() = request_template;
    for (const size_t index : indices) envelope.mutable_read_request()->add_regions(keys[index]);
    if (compared) {
      std::vector<Box3> request_boxes;
      for (const size_t index : indices) request_boxes.push_back(boxes[index]);
      *envelope.mutable_read_request()->mutable_comparison() =
          select_overlapping_regions(*compared, request_boxes);
    }
    ++pending_request_count;
    node_client.start_call(node, Channel::kBulk, std::move(envelope), nullptr, kReadTimeout,
                           scheduler.guard_callback([this, self = shared_from_this(), indices, node,
                                                     start_time = scheduler.get_time()](const Reply& reply) {
                             node_client.record_read_duration(node, scheduler.get_time() - start_time);
                             accept_reply(node, indices, reply);
                             --pending_request_count;
                             send_requests();
                           }));
  }

  void accept_reply(NodeId node, const std::vector<size_t>& indices, const Reply& reply) {
    if (reply.response.sizes_size() != std::ssize(indices)) return;
    auto index = indices.begin();
    for (const std::optional<ByteSpan>& result : split_region_results(reply.response, *reply.payload)) {
      if (result) {
        results[*index].assign(result->begin(), result->end());
        candidates.erase(*index);
      } else {
        repairer.report_missing_record(node, Generation(request_template.generation()),
                                       request_template.tick(), keys[*index]);
      }
      ++index;
    }
  }
};

}  // namespace

ComparedRegions locate_compared_regions(const NodeClient& node_client, Repairer& repairer,
                                        const wire::InventoryRequest& run, const RunRecords& records,
                                        Tick tick) {
  ComparedRegions compared;
  *compared.comparison.mutable_lineage() = run.lineage();
  compared.comparison.set_generation(records.generation);
  for (const RegionPlacement& region : records.regions) {
    wire::Comparison::Region& entry = *compared.comparison.add_regions();
    entry.set_key(region.key);
    for (const NodeId node : rank_holders(node_client.get_membership(), repairer, records.generation, tick,
                                          region, compared.boxes.size())) {
      const Member* const member = node_client.get_membership().find_member(node);
      if (member != nullptr && member->can_serve_reads()) entry.add_holders(member->address);
    }
    if (entry.holders().empty())
      throw UnavailableError("no copy of region {} of run {:016x} at tick {} is reachable", region.key,
                             records.run, tick);
    compared.boxes.push_back(region.box);
  }
  return compared;
}

void fetch_records(const NodeClient& node_client, const Scheduler& scheduler, Repairer& repairer,
                   const wire::InventoryRequest& run, RecordQuery query,
                   std::optional<ComparedRegions> compared, Callback<std::vector<Bytes>> callback) {
  const auto fetch = std::make_shared<RecordFetch>(node_client, scheduler, repairer);
  *fetch->request_template.mutable_lineage() = run.lineage();
  fetch->request_template.set_generation(query.generation);
  fetch->request_template.set_tick(query.tick);
  if (query.box) fetch->request_template.set_box(&*query.box, sizeof(Box3));
  fetch->request_template.set_is_small(query.box && is_small_read(*query.box));
  if (query.range) {
    fetch->request_template.set_first_tick(query.range->ticks.first_tick);
    fetch->request_template.set_density_interval_ticks(query.range->density_interval_ticks);
  }
  fetch->compared = std::move(compared);
  fetch->callback = std::move(callback);
  fetch->results.resize(query.regions.size());
  for (const RegionPlacement& region : query.regions) {
    fetch->candidates[fetch->keys.size()] = rank_holders(
        node_client.get_membership(), repairer, query.generation, query.tick, region, fetch->keys.size());
    fetch->boxes.push_back(region.box);
    fetch->keys.push_back(region.key);
  }
  fetch->start_round();
}

}  // namespace throng
