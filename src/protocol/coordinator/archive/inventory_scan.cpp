#include "protocol/coordinator/archive/inventory_scan.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace throng {
namespace {

/// Bounds the size of a response.
constexpr size_t kMaxRequestedBatchCount = 2048;

/// Lists the nodes' records and history batches, and then fetches each batch from one of its holders.
struct InventoryScanCall : std::enable_shared_from_this<InventoryScanCall> {
  InventoryScanCall(const NodeClient& client, const Scheduler& owner_scheduler)
      : node_client(client), scheduler(owner_scheduler) {}

  const NodeClient& node_client;
  const Scheduler& scheduler;
  /// Names only the history.
  wire::InventoryRequest history_request;
  std::function<void(TaskResult<InventoryScan>&)> callback;
  /// Null once it was called.
  FetchAdmission admit_fetch;
  InventoryScan scan;
  std::map<NodeId, wire::Inventory> inventories;
  std::map<BatchKey, Bytes> payloads;
  /// The keys of `payloads`, and of the batches that were known before.
  BatchSet obtained_keys;
  /// For each node, the batches that it has not been asked for.
  std::map<NodeId, BatchSet> offered_keys;

  void send_request(const Member& member, const wire::InventoryRequest& request,
                    std::function<void(wire::Inventory*)> handler) {
    wire::Envelope envelope;
    *envelope.mutable_inventory_request() = request;
    node_client.start_call(
        member.id, Channel::kControl, std::move(envelope), nullptr, kInventoryTimeout,
        scheduler.guard_callback(
            [self = shared_from_this(), handler = std::move(handler)](const Reply& reply) {
              std::optional<wire::Inventory> inventory = parse_reply<wire::Inventory>(reply);
              if (inventory && inventory->history_checksum() != sum_checksums(inventory->history_batches()))
                inventory.reset();
              self->scan.is_complete &= inventory.has_value();
              handler(inventory ? &*inventory : nullptr);
            }));
  }

  void list_inventories(const wire::InventoryRequest& request) {
    const auto barrier =
        std::make_shared<CompletionBarrier>([self = shared_from_this()] { self->fetch_batches(); });
    for (const auto& [id, member] : node_client.get_membership().get_members()) {
      if (!member.can_serve_reads()) continue;
      barrier->add_operation();
      send_request(member, request,
                   [this, barrier, node = id, incarnation = member.incarnation](wire::Inventory* inventory) {
                     if (inventory != nullptr) {
                       offered_keys[node] = parse_batch_set(inventory->history_keys());
                       inventories[node] = std::move(*inventory);
                       scan.incarnations[node] = incarnation;
                     }
                     barrier->finish_operation();
                   });
    }
    barrier->finish_operation();
  }

  /// Asks the holder with the most missing batches, until none is left to ask.
  void fetch_batches() {
    for (auto& [node, keys] : offered_keys) keys -= obtained_keys;
    std::erase_if(offered_keys, [this](const auto& entry) {
      return entry.second.empty() ||
             !node_client.get_membership().find_member(entry.first)->can_serve_reads();
    });
    if (offered_keys.empty()) {
      return scheduler.run_task(
          Executor::kRead, [self = shared_from_this()] { return self->assemble_scan(); },
          std::move(callback));
    }
    if (admit_fetch)
      return std::exchange(admit_fetch, nullptr)([self = shared_from_this()] { self->fetch_batches(); });
    auto& [holder, keys] = *std::ranges::max_element(
        offered_keys, {}, [](const auto& entry) { return boost::icl::length(entry.second); });
    const BatchSet requested_keys = select_last_batches(keys, kMaxRequestedBatchCount);
    keys -= requested_keys;
    wire::InventoryRequest request = history_request;
    *request.mutable_history_keys() = encode_batch_set(requested_keys);
    send_request(*node_client.get_membership().find_member(holder), request,
                 [this, node = holder](const wire::Inventory* inventory) {
                   if (inventory != nullptr) accept_batches(node, *inventory);
                   fetch_batches();
                 });
  }

  void accept_batches(NodeId node, const wire::Inventory& inventory) {
    offered_keys[node] &= parse_batch_set(inventory.history_keys());
    for (const std::string& batch : inventory.history_batches()) {
      try {
        const BatchKey key = parse_batch_key(view_as_bytes(batch));
        payloads.try_emplace(key, batch.begin(), batch.end());
        obtained_keys.add(key);
      } catch (const CorruptDataError& error) {
        spdlog::warn("ignoring a history batch from node {}: {}", node, error.what());
      }
    }
  }

  /// Appends the fetched batches to the known ones, or starts anew if some belong between these.
  void assemble_batches() {
    if (!obtained_keys.empty()) scan.max_generation = get_batch_generation(boost::icl::last(obtained_keys));
    if (payloads.empty()) return;
    const BatchList& known = scan.assembled->batches;
    if (known.get_size() > 0 && payloads.begin()->first <= boost::icl::last(known.get_keys())) {
      for (size_t index = 0; index < known.get_size(); ++index) {
        const MappedBytes payload = known.get_payload(index);
        payloads[parse_batch_key(payload.bytes)].assign(payload.bytes.begin(), payload.bytes.end());
      }
      *scan.assembled = {};
    }
    for (auto& [key, payload] : payloads) scan.assembled->add_batch(std::exchange(payload, {}));
  }

  InventoryScan assemble_scan() {
    assemble_batches();
    std::map<NodeId, std::vector<RecordSpan>> spans;
    std::map<NodeId, std::vector<RecordSpan>> repair_spans;
    for (const auto& [node, inventory] : inventories) {
      spans[node] = parse_spans(inventory.spans());
      repair_spans[node] = parse_spans(inventory.repair_spans());
      scan.max_generation = std::max(scan.max_generation, Generation(inventory.max_generation()));
      scan.reference_checksums[node] = inventory.reference_checksum();
      if (inventory.is_verified()) scan.verified_nodes.insert(node);
      scan.has_pending_removal |= inventory.has_pending_removal();
      if (inventory.has_disk_failed()) scan.failed_disk_nodes.insert(node);
      if (inventory.lacks_reference()) scan.unreferenced_nodes.insert(node);
      const BatchSet keys = parse_batch_set(inventory.history_keys());
      if (keys.empty()) continue;
      scan.copies[node] = {scan.incarnations.at(node),
                           parse_own_batches(inventory) & scan.assembled->batches.get_keys()};
      // A node whose batch could not be fetched must be asked again later.
      if (!boost::icl::within(keys, obtained_keys)) scan.incarnations.erase(node);
    }
    scan.catalog = std::make_shared<RecordCatalog>(spans);
    scan.repair_copies = std::make_shared<RecordCatalog>(repair_spans);
    for (const auto& [node, inventory] : inventories) {
      if (inventory.has_own_spans()) spans[node] = parse_spans(inventory.own_spans());
    }
    if (std::ranges::any_of(inventories, [](const auto& entry) { return entry.second.has_own_spans(); }))
      scan.own_copies = std::make_shared<RecordCatalog>(spans);
    return std::move(scan);
  }
};

}  // namespace

void scan_nodes(const NodeClient& node_client, const Scheduler& scheduler,
                const wire::InventoryRequest& request, std::shared_ptr<AssembledHistory> known_history,
                std::function<void(TaskResult<InventoryScan>&)> callback, FetchAdmission admit_fetch) {
  const auto call = std::make_shared<InventoryScanCall>(node_client, scheduler);
  call->history_request = request;
  call->history_request.clear_lineage();
  call->scan.assembled = known_history ? std::move(known_history) : std::make_shared<AssembledHistory>();
  call->obtained_keys = call->scan.assembled->batches.get_keys();
  call->callback = std::move(callback);
  call->admit_fetch = std::move(admit_fetch);
  call->list_inventories(request);
}

}  // namespace throng
