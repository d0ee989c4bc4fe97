#include "protocol/coordinator/survey.h"

#include <algorithm>

namespace throng {
namespace {

/// Bounds the size of a response.
constexpr size_t kMaxRequestedBatchCount = 2048;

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
  /// For each node, its batches that were unknown and that it has not been asked for.
  std::map<NodeId, std::vector<uint64_t>> offered_checksums;

  bool has_batch(uint64_t checksum) const {
    return payloads.contains(checksum) || survey.assembled->batches.find_index(checksum);
  }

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
                       std::ranges::copy_if(inventory->history_checksums(),
                                            std::back_inserter(offered_checksums[node]),
                                            [this](uint64_t checksum) { return !has_batch(checksum); });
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
    for (auto& [node, checksums] : offered_checksums)
      std::erase_if(checksums, [this](uint64_t checksum) { return payloads.contains(checksum); });
    std::erase_if(offered_checksums, [this](const auto& entry) {
      return entry.second.empty() || !context.membership.find_member(entry.first)->can_serve_reads();
    });
    if (offered_checksums.empty()) {
      return scheduler.run_task(
          Executor::kRead, [self = shared_from_this()] { return self->assemble_survey(); },
          std::move(callback));
    }
    auto& [holder, checksums] = *std::ranges::max_element(
        offered_checksums, {}, [](const auto& entry) { return entry.second.size(); });
    const size_t kept_count = checksums.size() - std::min(checksums.size(), kMaxRequestedBatchCount);
    wire::InventoryRequest request;
    request.set_history_run(history_run);
    request.mutable_history_checksums()->Assign(checksums.begin() + kept_count, checksums.end());
    checksums.resize(kept_count);
    send_request(*context.membership.find_member(holder), request, [this](const wire::Inventory* inventory) {
      for (int index = 0; inventory != nullptr && index < inventory->history_batches_size(); ++index) {
        const ByteSpan payload = view_as_bytes(inventory->history_batches(index));
        payloads.try_emplace(compute_checksum(payload), payload.begin(), payload.end());
      }
      fetch_batches();
    });
  }

  /// Appends the fetched batches to the known ones, or starts anew if some belong between these.
  void assemble_batches() {
    std::map<BatchKey, Bytes> batches;
    for (auto& [checksum, payload] : payloads) {
      const BatchKey key = parse_batch_key(payload);
      batches[key] = std::move(payload);
    }
    const BatchList& known = survey.assembled->batches;
    if (known.get_size() > 0) survey.max_generation = known.get_key(known.get_size() - 1).first;
    if (batches.empty()) return;
    survey.max_generation = std::max(survey.max_generation, batches.rbegin()->first.first);
    if (known.get_size() > 0 && batches.begin()->first <= known.get_key(known.get_size() - 1)) {
      for (size_t index = 0; index < known.get_size(); ++index) {
        const MappedBytes payload = known.get_payload(index);
        batches[known.get_key(index)].assign(payload.bytes.begin(), payload.bytes.end());
      }
      *survey.assembled = {};
    }
    for (auto& [key, payload] : batches) survey.assembled->add_batch(key, std::exchange(payload, {}));
  }

  Survey assemble_survey() {
    assemble_batches();
    std::map<NodeId, std::vector<RecordSpan>> spans;
    for (const auto& [node, inventory] : inventories) {
      spans[node] = parse_spans(inventory.spans());
      const auto& checksums = inventory.history_checksums();
      if (checksums.empty()) continue;
      survey.copies[node] = {survey.incarnations.at(node), survey.assembled->batches.mark_batches(inventory)};
      // A node whose batch could not be fetched must be asked again later.
      if (!std::ranges::all_of(checksums, [this](uint64_t checksum) { return has_batch(checksum); }))
        survey.incarnations.erase(node);
    }
    survey.catalog = std::make_shared<RecordCatalog>(spans);
    survey.max_generation = std::max(survey.max_generation, survey.catalog->get_max_generation());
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
                  const wire::InventoryRequest& request, std::shared_ptr<AssembledHistory> known_history,
                  std::function<void(TaskResult<Survey>&)> callback) {
  const auto call = std::make_shared<SurveyCall>(context, scheduler);
  call->history_run = request.history_run();
  call->survey.assembled = known_history ? std::move(known_history) : std::make_shared<AssembledHistory>();
  call->callback = std::move(callback);
  call->list_inventories(request);
}

}  // namespace throng
