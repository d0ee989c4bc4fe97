#include "shard/tick_schedule.h"

#include <algorithm>
#include <utility>

namespace throng {
namespace {

/// The order of the tasks of one tick.
enum class Phase : uint8_t { kMessage, kBorderStep, kFinish, kInteriorStep };

/// Starting the largest batches first lets the threads finish together.
uint64_t make_order(Tick tick, Phase phase, size_t entity_count = 0) {
  constexpr int kCountBits = 28;
  constexpr uint64_t kMaxCount = (1 << kCountBits) - 1;
  return uint64_t{tick} << 32 | static_cast<uint64_t>(phase) << kCountBits |
         (kMaxCount - std::min<uint64_t>(entity_count, kMaxCount));
}

}  // namespace

TickSchedule::TickSchedule(TaskGraph& graph, const ShardContext& context, Tick tick,
                           TickComputation::Kind kind, const std::shared_ptr<const TickPlan>& plan,
                           CongestionTablePointer table, TickSchedule* previous)
    : graph_(graph),
      computation_(context, tick, kind, plan, std::move(table),
                   previous != nullptr ? &previous->computation_ : nullptr),
      source_batch_count_(plan->sources->batches.size()),
      producer_tasks_(plan->exchange.get_producer_count()),
      encode_tasks_(plan->exchange.get_peers().receivers.size()),
      finish_tasks_(plan->targets->batches.size()),
      incoming_payloads_(plan->exchange.get_peers().senders.size()),
      outgoing_payloads_(encode_tasks_.size()) {
  add_step_tasks(previous);
  if (!plan->kind.has_peers) add_halo_tasks(*previous);
  add_message_tasks(previous);
  add_finish_tasks(previous);
}

std::vector<TaskGraph::Task*> TickSchedule::list_producer_tasks(
    std::span<const EntityExchange::Input> inputs) {
  std::vector<Task*> tasks;
  tasks.reserve(inputs.size() + 1);
  for (const EntityExchange::Input& input : inputs) tasks.push_back(&producer_tasks_[input.producer]);
  return tasks;
}

void TickSchedule::add_step_tasks(TickSchedule* previous) {
  const std::vector<RegionBatch>& batches = computation_.get_plan()->sources->batches;
  for (size_t index = 0; index < batches.size(); ++index) {
    const Phase phase =
        get_exchange().get_producer(index).has_receivers ? Phase::kBorderStep : Phase::kInteriorStep;
    Task* const finish_task = previous != nullptr ? &previous->finish_tasks_[index] : nullptr;
    graph_.add_task(producer_tasks_[index],
                    {make_order(computation_.get_tick(), phase, batches[index].entity_count)},
                    std::span(&finish_task, previous != nullptr ? 1 : 0),
                    [this, index] { computation_.step_batch(index); });
  }
}

void TickSchedule::add_halo_tasks(TickSchedule& previous) {
  const std::vector<HaloBatch>& batches = computation_.get_plan()->sources->halo.batches;
  for (size_t index = 0; index < batches.size(); ++index) {
    graph_.add_task(producer_tasks_[source_batch_count_ + index],
                    {make_order(computation_.get_tick(), Phase::kBorderStep, batches[index].entity_count)},
                    previous.list_producer_tasks(previous.get_exchange().get_halo_inputs(index)),
                    [this, index] { computation_.step_halo_batch(index); });
  }
}

void TickSchedule::add_message_tasks(TickSchedule* previous) {
  const uint64_t order = make_order(computation_.get_tick(), Phase::kMessage);
  const Peers& peers = get_exchange().get_peers();
  const Peers no_peers;
  const Peers& previous_peers = previous != nullptr ? previous->get_exchange().get_peers() : no_peers;
  std::vector<Task*> encode_tasks;
  for (size_t index = 0; index < peers.receivers.size(); ++index) {
    std::vector<Task*> dependencies = list_producer_tasks(get_exchange().get_receiver_inputs(index));
    const uint32_t previous_index = find_peer_index(previous_peers.receivers, peers.receivers[index]);
    if (previous != nullptr) {
      dependencies.push_back(previous_index != kNoIndex ? &previous->encode_tasks_[previous_index]
                                                        : &previous->sent_task_);
    }
    // On one thread, returning each message by itself would interrupt the computation of the others.
    graph_.add_task(encode_tasks_[index], {order, graph_.get_thread_count() > 1}, dependencies,
                    [this, index] { outgoing_payloads_[index] = computation_.encode_message(index); });
    encode_tasks.push_back(&encode_tasks_[index]);
  }
  if (previous != nullptr) encode_tasks.push_back(&previous->sent_task_);
  graph_.add_task(sent_task_, {order, !peers.receivers.empty()}, encode_tasks, [] {});
  std::vector<Task*> decode_tasks;
  for (size_t index = 0; index < peers.senders.size(); ++index) {
    std::vector<Task*> dependencies;
    const uint32_t previous_index = find_peer_index(previous_peers.senders, peers.senders[index]);
    if (previous != nullptr) {
      dependencies.push_back(previous_index != kNoIndex ? &previous->get_decode_task(previous_index)
                                                        : &previous->received_task_);
    }
    graph_.add_task(get_decode_task(index), {.order = order, .is_held = true}, dependencies,
                    [this, index] { computation_.decode_message(index, *incoming_payloads_[index]); });
    decode_tasks.push_back(&get_decode_task(index));
  }
  if (previous != nullptr) decode_tasks.push_back(&previous->received_task_);
  graph_.add_task(received_task_, {order}, decode_tasks, [] {});
}

void TickSchedule::add_finish_tasks(TickSchedule* previous) {
  const Tick tick = computation_.get_tick();
  std::vector<Task*> last_tasks = {&sent_task_, &received_task_};
  for (size_t index = 0; index < finish_tasks_.size(); ++index) {
    graph_.add_task(finish_tasks_[index], {make_order(tick, Phase::kFinish)},
                    list_producer_tasks(get_exchange().get_batch_inputs(index)),
                    [this, index] { computation_.finish_batch(index); });
    last_tasks.push_back(&finish_tasks_[index]);
  }
  for (Task& task : producer_tasks_) last_tasks.push_back(&task);
  if (previous != nullptr) last_tasks.push_back(&previous->end_task_);
  graph_.add_task(end_task_, {make_order(tick, Phase::kMessage), true}, last_tasks, [] {});
}

void TickSchedule::add_message(const PeerMessage& message) {
  const uint32_t sender = find_peer_index(get_exchange().get_peers().senders, message.peer);
  if (sender == kNoIndex || incoming_payloads_[sender]) return;
  incoming_payloads_[sender] = message.payload;
  // Decoding starts only when it lets a batch continue, so that not every message wakes a thread.
  if (std::ranges::count(incoming_payloads_, nullptr) == 0) {
    for (size_t index = 0; index < incoming_payloads_.size(); ++index)
      graph_.release_task(get_decode_task(index));
    return;
  }
  for (size_t batch = 0; batch < finish_tasks_.size(); ++batch)
    release_decode_tasks(get_exchange().get_batch_inputs(batch));
  for (size_t batch = 0; batch < computation_.get_plan()->targets->halo.batches.size(); ++batch)
    release_decode_tasks(get_exchange().get_halo_inputs(batch));
}

void TickSchedule::release_decode_tasks(std::span<const EntityExchange::Input> inputs) {
  const std::span messages(
      std::ranges::lower_bound(inputs, source_batch_count_, {}, &EntityExchange::Input::producer),
      inputs.end());
  const auto has_arrived = [&](const EntityExchange::Input& input) {
    return incoming_payloads_[input.producer - source_batch_count_] != nullptr;
  };
  if (!std::ranges::all_of(messages, has_arrived)) return;
  for (const EntityExchange::Input& input : messages) graph_.release_task(producer_tasks_[input.producer]);
}

std::vector<NodeId> TickSchedule::list_awaited_senders() const {
  std::vector<NodeId> senders;
  for (size_t index = 0; index < incoming_payloads_.size(); ++index) {
    if (!incoming_payloads_[index]) senders.push_back(get_exchange().get_peers().senders[index]);
  }
  return senders;
}

bool TickSchedule::take_messages(std::vector<PeerMessage>& messages) {
  bool are_all_taken = true;
  for (size_t index = 0; index < encode_tasks_.size(); ++index) {
    if (!graph_.is_finished(encode_tasks_[index])) {
      are_all_taken = false;
    } else if (outgoing_payloads_[index]) {
      messages.push_back({computation_.get_tick(), get_exchange().get_peers().receivers[index],
                          std::move(outgoing_payloads_[index])});
    }
  }
  return are_all_taken;
}

ShardOutput TickSchedule::take_output(size_t thread_count) {
  ShardOutput output = computation_.take_output();
  for (const std::vector<Task>* tasks : {&producer_tasks_, &encode_tasks_, &finish_tasks_}) {
    for (const Task& task : *tasks) output.worker_time += task.get_worker_time();
  }
  output.worker_time /= thread_count;
  return output;
}

}  // namespace throng
