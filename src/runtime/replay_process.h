#pragma once

#include "query/replay.h"

// The model trusts its world and its entities, and users supply both. So a coordinator steps them in a child
// process, whose crash, endless loop or lack of memory fails only one read.

namespace throng {

/// The hidden command of throng-daemon that calls serve_replay.
inline constexpr const char* kReplayCommandName = "replay";

/// Starts this executable with that command. The process ends with the result, or with this process. If it
/// fails, the replay throws CorruptDataError.
std::unique_ptr<Replay> start_replay_process(const World& world, const RunDefinition& definition);

/// Answers the requests on standard input, which is a socket, until its other end is closed.
void serve_replay();

}  // namespace throng
