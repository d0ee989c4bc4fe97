#pragma once

#include <cstdint>
#include <memory>
#include <span>

#include "model/core/subsystem_id.h"
#include "world/entity_class.h"

namespace throng {

/// Scratch memory that one thread reuses between steps. It never affects results.
class StepWorkspace {
 public:
  /// Discards the buffers if the last step was of another model, whose world they point into, or ended with
  /// an exception. `model_id` is positive.
  void begin_step(uint64_t model_id) {
    if (is_step_unfinished_ || (model_id_ != 0 && model_id_ != model_id)) *this = {};
    model_id_ = model_id;
    is_step_unfinished_ = true;
  }

  void finish_step() { is_step_unfinished_ = false; }

  /// The buffers of the subsystem `Type`, which the first call creates.
  template <typename Type>
  typename Type::Buffers& get_buffers() {
    std::shared_ptr<void>& buffers = buffers_.get(Type::kId);
    if (!buffers) buffers = std::make_shared<typename Type::Buffers>();
    return *static_cast<typename Type::Buffers*>(buffers.get());
  }

  // The pedestrians' first phase sets these, because it reads every entity anyway. All indices ascend.

  /// The indices of the owned entities, except pedestrians and the spawn points of pedestrians that are not
  /// due.
  ByEntityClass<std::span<const uint32_t>> class_indices;
  /// The indices of the wide entities, in the concatenation of the owned ones and the halo.
  std::span<const uint32_t> wide_indices;
  /// Those of them that are no pedestrians.
  std::span<const uint32_t> traffic_indices;

 private:
  BySubsystem<std::shared_ptr<void>> buffers_;
  /// Of the last step; 0 before the first.
  uint64_t model_id_ = 0;
  bool is_step_unfinished_ = false;
};

}  // namespace throng
