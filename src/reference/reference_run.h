#pragma once

#include <filesystem>
#include <functional>

#include "reference/reference_simulation.h"

namespace throng {

enum class StoredDetail : uint8_t {
  /// The history only.
  kDigests,
  kStates,
};

/// Runs `model` to its end, and stores one copy of the run in the new `output_directory`.
/// `observe_tick` is called for every tick.
void write_reference_run(const Model& model, const std::filesystem::path& output_directory,
                         StoredDetail detail, ThreadPool& pool,
                         const std::function<void(const ReferenceSimulation&)>& observe_tick);

}  // namespace throng
