#pragma once

#include <set>

#include "protocol/coordinator/archive/batch_list.h"
#include "protocol/coordinator/archive/holder_set.h"
#include "protocol/coordinator/cluster/node_client.h"

namespace throng {

/// Keeps all history batches of a run on nodes of up to three hosts, or more to spread their IDs. A batch is
/// durable on two, so one slow or failed holder does not delay commits. A new holder receives the newest
/// batches first.
class HistoryLog {
 public:
  /// The batches on one node's disk.
  struct Copy {
    int64_t incarnation = 0;
    BatchSet keys;
  };
  using Copies = std::map<NodeId, Copy>;

  /// `tag` is that of the history records.
  HistoryLog(Environment& environment, NodeClient& node_client, RunId run, uint64_t tag, BatchList batches,
             Copies copies);

  /// Calls `callback` once the encoded batch `payload` is fsynced in two failure domains. The previous batch
  /// must be.
  void append_batch(BatchKey key, ByteSpan payload, std::function<void()> callback);
  bool is_appending() const { return static_cast<bool>(append_callback_); }

  /// Replaces holders that can no longer store; call it when the membership changes.
  void update_holders();

  /// Sends `node` again the batches that it has acknowledged, but that are not in its `inventory`.
  void confirm_batches(NodeId node, const wire::Inventory& inventory);

  const BatchList& get_batches() const { return batches_; }
  size_t get_durable_batch_count() const { return batches_.get_size() - (is_appending() ? 1 : 0); }
  /// Durable batches that lack a second copy on a current holder.
  uint64_t count_under_replicated_batches() const;
  /// Whether some holders are not leaving, and each of them has acknowledged the first `batch_count` batches.
  bool is_handed_over(size_t batch_count) const;
  /// A holder that has not acknowledged the batch being appended.
  std::optional<NodeId> find_awaited_holder() const;
  auto take_full_chunks() { return batches_.take_full_chunks(); }

 private:
  struct Holder : HolderSite {
    /// A call that stores or lists batches is in flight.
    bool is_storing = false;
    /// Drops the replies to a holder that was replaced.
    std::unique_ptr<Scheduler> scheduler;
  };

  void add_holder(const Member& member);
  /// Asks a new holder for its batches, because it may have restarted with its disk.
  void list_stored_batches(const Member& member);
  /// The batches that the holder `node` has not acknowledged.
  BatchSet get_backlog(NodeId node) const { return batches_.get_keys() - copies_.at(node).keys; }
  void send_backlog(NodeId node);
  void acknowledge_batches(NodeId node, const BatchSet& keys);
  void finish_append_if_durable();

  Environment& environment_;
  NodeClient& node_client_;
  const RunId run_;
  const uint64_t tag_;
  BatchList batches_;
  Copies copies_;
  std::map<NodeId, Holder> holders_;
  /// The callback and the acknowledgements of the last batch, while it is not durable.
  std::function<void()> append_callback_;
  std::map<NodeId, HolderSite> acknowledgements_;
  Scheduler scheduler_;
};

}  // namespace throng
