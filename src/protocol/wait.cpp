#include "protocol/wait.h"

#include <fmt/format.h>

namespace throng {
namespace {

/// "{}" stands for Wait::subject.
const char* get_format_string(WaitReason reason) {
  switch (reason) {
    case WaitReason::kNone:
      break;
    case WaitReason::kDefinition:
      return "the run's definition";
    case WaitReason::kStoredDefinition:
      return "its definition in the metadata store";
    case WaitReason::kWorldFile:
      return "its world file";
    case WaitReason::kRegistration:
      return "nodes to register";
    case WaitReason::kHistory:
      return "the history of run {} from the nodes";
    case WaitReason::kModelVersion:
      return "a leader with model version {}";
    case WaitReason::kUpload:
      return "its upload";
    case WaitReason::kAllocation:
      return "nodes that other runs use";
    case WaitReason::kModel:
      return "the model to load";
    case WaitReason::kAudit:
      return "the audit of the stored records";
    case WaitReason::kCrashPause:
      return "the end of a pause after repeated crashes of its nodes";
    case WaitReason::kPreparation:
      return "a node to load the world and list its records";
    case WaitReason::kSecondHost:
      return "working nodes on two hosts";
    case WaitReason::kHolders:
      return "nodes that hold tick {}";
    case WaitReason::kFirstMap:
      return "the first region map";
    case WaitReason::kHeartbeat:
      return "a heartbeat during tick {}";
    case WaitReason::kTableDelivery:
      return "delivery of the congestion table of tick {}";
    case WaitReason::kComputation:
      return "computation of tick {}";
    case WaitReason::kExchange:
      return "the entities of tick {}";
    case WaitReason::kRecordSync:
      return "fsync of tick {}";
    case WaitReason::kReplica:
      return "the replica's copy of tick {}";
    case WaitReason::kReports:
      return "the reports of tick {}";
    case WaitReason::kTableEncoding:
      return "the congestion table";
    case WaitReason::kHistorySync:
      return "fsync of the history";
    case WaitReason::kMetadataStore:
      return "the metadata store";
    case WaitReason::kCheckpoint:
      return "the copies of a checkpoint";
    case WaitReason::kRateLimit:
      return "the rate limit";
    case WaitReason::kNextMap:
      return "the next region map";
  }
  return "";
}

}  // namespace

std::string format_wait(const Wait& wait) {
  const std::string subject = wait.reason == WaitReason::kHistory ? fmt::format("{:016x}", wait.subject)
                                                                  : std::to_string(wait.subject);
  std::string text = fmt::format(fmt::runtime(get_format_string(wait.reason)), subject);
  if (wait.error.empty()) return text;
  return wait.node ? fmt::format("{}; node {}: {}", text, *wait.node, wait.error)
                   : fmt::format("{}: {}", text, wait.error);
}

std::string format_wait_reason(WaitReason reason) {
  return fmt::format(fmt::runtime(get_format_string(reason)), "N");
}

}  // namespace throng
