#include "protocol/coordinator/survey.h"

namespace throng {
namespace {

struct Answer {
  NodeId node;
  int64_t incarnation;
  Reply reply;
};

Survey assemble_survey(const std::vector<Answer>& answers) {
  Survey survey;
  std::map<NodeId, std::vector<RecordSpan>> inventories;
  std::map<std::pair<Generation, uint64_t>, StoredBatch> batches;
  // Saves decoding each copy of a batch.
  std::map<Hash128, StoredBatch*> batches_by_hash;
  for (const Answer& answer : answers) {
    survey.is_complete &= !answer.reply.is_failed();
    if (!answer.reply.is_failed()) survey.incarnations[answer.node] = answer.incarnation;
    const auto inventory = parse_message<wire::Inventory>(*answer.reply.payload);
    inventories[answer.node] = parse_spans(inventory.spans());
    for (const std::string& text : inventory.history_batches()) {
      const ByteSpan payload = view_as_bytes(text);
      StoredBatch*& stored = batches_by_hash[hash_bytes(payload)];
      if (stored == nullptr) {
        const HistoryBatch batch = decode_history_batch(payload);
        stored = &batches[{batch.generation, batch.sequence}];
        *stored = {batch.generation, {payload.begin(), payload.end()}};
      }
      stored->holders.emplace_back(answer.node, answer.incarnation);
    }
  }
  survey.catalog = std::make_shared<RecordCatalog>(inventories);
  survey.max_generation = survey.catalog->get_max_generation();
  std::vector<Bytes> payloads;
  std::map<Generation, uint64_t> next_sequences;
  for (auto& [key, batch] : batches) {
    survey.max_generation = std::max(survey.max_generation, key.first);
    if (key.second != next_sequences[key.first]) continue;
    ++next_sequences[key.first];
    payloads.push_back(batch.payload);
    survey.batches.push_back(std::move(batch));
  }
  survey.history = assemble_history(payloads);
  return survey;
}

}  // namespace

void survey_nodes(const LeaderContext& context, const Scheduler& scheduler,
                  const wire::InventoryRequest& request, std::function<void(TaskResult<Survey>&)> callback) {
  const auto answers = std::make_shared<std::vector<Answer>>();
  const auto barrier =
      std::make_shared<CompletionBarrier>([&scheduler, answers, callback = std::move(callback)] {
        scheduler.run_task(Executor::kRead, [answers] { return assemble_survey(*answers); }, callback);
      });
  wire::Envelope envelope;
  *envelope.mutable_inventory_request() = request;
  for (const auto& [id, member] : context.membership.get_members()) {
    if (!member.can_serve_reads()) continue;
    barrier->add_operation();
    context.messenger.start_call(
        member.address, Channel::kControl, envelope, nullptr, kInventoryTimeout,
        scheduler.guard_callback(
            [answers, barrier, node = id, incarnation = member.incarnation](const Reply& reply) {
              answers->push_back({node, incarnation, reply});
              barrier->finish_operation();
            }));
  }
  barrier->finish_operation();
}

}  // namespace throng
