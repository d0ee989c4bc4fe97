#pragma once

#include <cstdint>
#include <map>
#include <vector>

namespace throng {

/// Numbers distinct lists of indices, and stores them as offsets into one array.
class IndexSets {
 public:
  /// The number of the list equal to `indices`, which is added if it is new.
  uint32_t add_set(const std::vector<uint32_t>& indices) {
    const auto [entry, is_new] = numbers_.try_emplace(indices, numbers_.size());
    if (is_new) {
      members_.insert(members_.end(), indices.begin(), indices.end());
      offsets_.push_back(members_.size());
    }
    return entry->second;
  }

  const std::vector<uint32_t>& get_offsets() const { return offsets_; }
  const std::vector<uint32_t>& get_members() const { return members_; }

 private:
  std::map<std::vector<uint32_t>, uint32_t> numbers_;
  std::vector<uint32_t> offsets_ = {0};
  std::vector<uint32_t> members_;
};

}  // namespace throng
