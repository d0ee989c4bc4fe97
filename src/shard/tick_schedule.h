#pragma once

#include <vector>

#include "base/task_graph.h"
#include "shard/tick_computation.h"

namespace throng {

/// The tasks of one tick. Each depends only on those that write its input, in this tick and the previous one.
/// Older ticks run first, and within a tick the work that peers wait for.
class TickSchedule {
 public:
  /// Adds the tasks to `graph`. `previous` must exist until this tick has finished.
  TickSchedule(TaskGraph& graph, const ShardContext& context, Tick tick, TickComputation::Kind kind,
               const std::shared_ptr<const TickPlan>& plan, CongestionTablePointer table,
               TickSchedule* previous);

  const TickComputation& get_computation() const { return computation_; }

  /// Calls of these two must not overlap.
  void add_message(const PeerMessage& message);
  std::vector<NodeId> list_awaited_senders() const;

  /// Appends the encoded messages that no earlier call has taken. Returns whether all are taken.
  bool take_messages(std::vector<PeerMessage>& messages);

  /// If it has, so have all earlier ticks.
  bool has_finished() const { return graph_.is_finished(end_task_); }
  /// Requires has_finished.
  ShardOutput take_output(size_t thread_count);

 private:
  using Task = TaskGraph::Task;

  const EntityExchange& get_exchange() const { return computation_.get_plan()->exchange; }
  Task& get_decode_task(size_t sender) { return producer_tasks_[source_batch_count_ + sender]; }
  std::vector<Task*> list_producer_tasks(std::span<const EntityExchange::Input> inputs);
  void add_step_tasks(TickSchedule* previous);
  void add_halo_tasks(TickSchedule& previous);
  void add_message_tasks(TickSchedule* previous);
  void add_finish_tasks(TickSchedule* previous);
  /// Releases the decoding of the messages among `inputs` if all of them have arrived.
  void release_decode_tasks(std::span<const EntityExchange::Input> inputs);

  TaskGraph& graph_;
  TickComputation computation_;
  const size_t source_batch_count_;
  /// The steps of the batches of sources, then the decoding of each sender's message, or else the steps of
  /// the halo batches.
  std::vector<Task> producer_tasks_;
  std::vector<Task> encode_tasks_;
  std::vector<Task> finish_tasks_;
  /// These follow all encoding, all decoding, and all other tasks, of this tick and the earlier ones.
  Task sent_task_;
  Task received_task_;
  Task end_task_;
  /// By sender, null until the message arrives; and by receiver, null once it is taken.
  std::vector<SharedBytes> incoming_payloads_;
  std::vector<SharedBytes> outgoing_payloads_;
};

}  // namespace throng
