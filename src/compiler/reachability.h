#pragma once

#include <cstdint>
#include <vector>

#include "world/mesh.h"
#include "world/population.h"

namespace throng {

/// Which cells are connected to which exit sets while nothing is closed. Escalators are one-way; the width of
/// passages is ignored.
class Reachability {
 public:
  /// With `is_unrestricted`, every cell counts as connected.
  Reachability(const Mesh& mesh, const Population& population, bool is_unrestricted);

  bool reaches_exit(uint32_t cell, uint32_t exit_set) const {
    return reaches_exit_[exit_set][components_[cell]];
  }

 private:
  /// For each cell, its set of cells that are connected without an escalator.
  std::vector<uint32_t> components_;
  /// By exit set and component.
  std::vector<std::vector<bool>> reaches_exit_;
};

}  // namespace throng
