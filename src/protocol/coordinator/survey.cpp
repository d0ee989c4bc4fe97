#include "protocol/coordinator/survey.h"

#include <algorithm>

#include "proto/history.pb.h"

namespace throng {
namespace {

/// Lists the nodes' records and history batches, and then fetches each batch from one of its holders.
struct SurveyCall : std::enable_shared_from_this<SurveyCall> {
  SurveyCall(const LeaderContext& leader_context, const Scheduler& owner_scheduler)
      : context(leader_context), scheduler(owner_scheduler) {}

  const LeaderContext& context;
  const Scheduler& scheduler;
  RunId history_run = 0;
  std::function<void(TaskResult<Survey>&)> callback;
  Survey survey;
  std::map<NodeId, wire::Inventory> inventories;
  /// By checksum.
  std::map<uint64_t, Bytes> payloads;
  std::set<NodeId> asked_holders;

  void send_request(const Member& member, const wire::InventoryRequest& request,
                    std::function<void(wire::Inventory*)> handler) {
    wire::Envelope envelope;
    *envelope.mutable_inventory_request() = request;
    context.messenger.start_call(member.address, Channel::kControl, std::move(envelope), nullptr,
                                 kInventoryTimeout,
                                 scheduler.guard_callback([self = shared_from_this(),
                                                           handler = std::move(handler)](const Reply& reply) {
                                   std::optional<wire::Inventory> inventory = parse_inventory(reply);
                                   self->survey.is_complete &= inventory.has_value();
                                   handler(inventory ? &*inventory : nullptr);
                                 }));
  }

  void list_inventories(const wire::InventoryRequest& request) {
    const auto barrier =
        std::make_shared<CompletionBarrier>([self = shared_from_this()] { self->fetch_batches(); });
    for (const auto& [id, member] : context.membership.get_members()) {
      if (!member.can_serve_reads()) continue;
      barrier->add_operation();
      send_request(member, request,
                   [this, barrier, node = id, incarnation = member.incarnation](wire::Inventory* inventory) {
                     if (inventory != nullptr) {
                       inventories[node] = std::move(*inventory);
                       survey.incarnations[node] = incarnation;
                     }
                     barrier->finish_operation();
                   });
    }
    barrier->finish_operation();
  }

  /// Asks the holder with the most missing batches, until none is left to ask.
  void fetch_batches() {
    wire::InventoryRequest request;
    const Member* holder = nullptr;
    for (const auto& [node, inventory] : inventories) {
      const Member* const member = context.membership.find_member(node);
      if (asked_holders.contains(node) || !member->can_serve_reads()) continue;
      std::vector<uint64_t> missing;
      std::ranges::copy_if(inventory.history_checksums(), std::back_inserter(missing),
                           [this](uint64_t checksum) { return !payloads.contains(checksum); });
      if (std::ssize(missing) <= request.history_checksums_size()) continue;
      request.mutable_history_checksums()->Assign(missing.begin(), missing.end());
      holder = member;
    }
    if (holder == nullptr) {
      return scheduler.run_task(
          Executor::kRead, [self = shared_from_this()] { return self->assemble_survey(); },
          std::move(callback));
    }
    asked_holders.insert(holder->id);
    request.set_history_run(history_run);
    send_request(*holder, request, [this](const wire::Inventory* inventory) {
      for (int index = 0; inventory != nullptr && index < inventory->history_batches_size(); ++index) {
        const ByteSpan payload = view_as_bytes(inventory->history_batches(index));
        payloads.try_emplace(compute_checksum(payload), payload.begin(), payload.end());
      }
      fetch_batches();
    });
  }

  Survey assemble_survey() {
    std::map<NodeId, std::vector<RecordSpan>> spans;
    std::map<uint64_t, std::vector<std::pair<NodeId, int64_t>>> holders;
    for (const auto& [node, inventory] : inventories) {
      spans[node] = parse_spans(inventory.spans());
      for (const uint64_t checksum : inventory.history_checksums())
        holders[checksum].emplace_back(node, survey.incarnations.at(node));
    }
    // A node whose batch could not be fetched must be asked again later.
    for (const auto& [checksum, nodes] : holders) {
      for (const auto& [node, incarnation] : nodes) {
        if (!payloads.contains(checksum)) survey.incarnations.erase(node);
      }
    }
    survey.catalog = std::make_shared<RecordCatalog>(spans);
    survey.max_generation = survey.catalog->get_max_generation();
    std::map<std::pair<Generation, uint64_t>, StoredBatch> batches;
    for (auto& [checksum, payload] : payloads) {
      const auto batch = parse_message<stored::HistoryBatch>(payload);
      batches[{batch.generation(), batch.sequence()}] = {batch.generation(), share_bytes(std::move(payload)),
                                                         holders[checksum]};
    }
    std::vector<SharedBytes> usable_payloads;
    std::map<Generation, uint64_t> next_sequences;
    for (auto& [key, batch] : batches) {
      survey.max_generation = std::max(survey.max_generation, key.first);
      if (key.second != next_sequences[key.first]) continue;
      ++next_sequences[key.first];
      usable_payloads.push_back(batch.payload);
      survey.batches.push_back(std::move(batch));
    }
    survey.history = assemble_history(usable_payloads);
    return std::move(survey);
  }
};

}  // namespace

std::optional<wire::Inventory> parse_inventory(const Reply& reply) {
  wire::Inventory inventory;
  if (reply.is_failed() ||
      !inventory.ParseFromArray(reply.payload->data(), static_cast<int>(reply.payload->size())))
    return std::nullopt;
  return inventory;
}

void survey_nodes(const LeaderContext& context, const Scheduler& scheduler,
                  const wire::InventoryRequest& request, std::function<void(TaskResult<Survey>&)> callback) {
  const auto call = std::make_shared<SurveyCall>(context, scheduler);
  call->history_run = request.history_run();
  call->callback = std::move(callback);
  call->list_inventories(request);
}

}  // namespace throng
