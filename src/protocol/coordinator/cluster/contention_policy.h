#pragma once

#include "protocol/coordinator/cluster/member.h"

namespace throng {

/// Decides which of `members` are on machines that pause so much that runs are faster without them
/// (docs/protocol.md#contended-machines). Of a member it changes only the ContentionState.
void update_contention(MemberTable& members, Time now);

/// Makes `member` contended because of its slow link. Returns false if that has recently failed to remove it.
bool record_slow_link(Member& member, std::string_view reason, Time now);

}  // namespace throng
