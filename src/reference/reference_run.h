#pragma once

#include <filesystem>
#include <functional>

#include "reference/reference_simulation.h"
#include "storage/run_directory.h"

namespace throng {

enum class StoredDetail : uint8_t {
  /// The history only.
  kDigests,
  kStates,
};

/// What a fork takes from its parent, which is a reference run too.
struct ReferenceFork {
  std::filesystem::path parent_directory;
  std::vector<Ancestor> ancestors;
  /// The ticks before `start`, and their layouts.
  HistoryBatch history;
  ReferenceSimulation::Start start;
};

/// Runs `model` to its end, and stores one copy of the run in the new `output_directory`.
/// `observe_tick` is called for every tick.
void write_reference_run(const Model& model, const std::filesystem::path& output_directory,
                         StoredDetail detail, ThreadPool& pool,
                         const std::function<void(const ReferenceSimulation&)>& observe_tick,
                         std::optional<ReferenceFork> fork = {});

}  // namespace throng
