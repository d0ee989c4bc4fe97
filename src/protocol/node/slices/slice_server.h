#pragma once

#include <deque>

#include "protocol/common/messenger.h"
#include "protocol/node/slices/sliced_table.h"

namespace throng {

/// After this time, a requester no longer awaits a response.
inline constexpr Duration kSliceCallTimeout = std::chrono::minutes(2);

uint64_t compute_definition_checksum(const RunDefinition& definition);

/// Answers any node's requests for cost slices, and runs the searches that they need.
class SliceServer {
 public:
  SliceServer(Environment& environment, const RunDefinition& definition);

  /// The node's loaded tables. It will load none that starts before `min_first_tick`.
  void set_tables(SlicedTables tables, Tick min_first_tick);

  void serve_request(const wire::SliceRequest& header, SharedBytes items, Messenger::Responder responder);

 private:
  struct Request {
    wire::SliceRequest header;
    SharedBytes items;
    Messenger::Responder responder;
    Time deadline;
  };

  /// Returns false if `request` must wait for its table.
  bool answer_request(const Request& request);

  Environment& environment_;
  const uint64_t definition_checksum_;
  SlicedTables tables_;
  Tick min_first_tick_ = 0;
  /// The oldest first.
  std::deque<Request> waiting_requests_;
  Scheduler scheduler_;
};

}  // namespace throng
