#include "routing/closure_dependencies.h"

#include <algorithm>
#include <bit>

namespace throng {

bool ClosureDependencies::record_read(uint32_t closable) {
  const auto found = std::ranges::lower_bound(changing_, closable);
  if (found == changing_.end() || *found != closable) return false;
  const auto index = static_cast<size_t>(found - changing_.begin());
  words_.resize((changing_.size() + 63) / 64);
  words_[index / 64] |= uint64_t{1} << (index % 64);
  return state_->is_closed(closable);
}

bool ClosureDependencies::is_valid_in(const ClosureState& state) const {
  if (&state == state_) return true;
  for (size_t index = 0; index < words_.size(); ++index) {
    for (uint64_t word = words_[index]; word != 0; word &= word - 1) {
      const uint32_t closable = changing_[index * 64 + std::countr_zero(word)];
      if (state.is_closed(closable) != state_->is_closed(closable)) return false;
    }
  }
  return true;
}

}  // namespace throng
