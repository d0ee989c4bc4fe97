#pragma once

#include <algorithm>
#include <cstdint>
#include <numeric>
#include <vector>

namespace throng {

/// Union-find; the root of a set is its smallest element.
class DisjointSets {
 public:
  explicit DisjointSets(size_t size) : parents_(size) { std::iota(parents_.begin(), parents_.end(), 0); }

  uint32_t find_root(uint32_t element) {
    while (parents_[element] != element) element = parents_[element] = parents_[parents_[element]];
    return element;
  }

  /// The next element on the way to its root.
  const uint32_t& get_parent(uint32_t element) const { return parents_[element]; }

  /// Returns the root of the union.
  uint32_t unite_sets(uint32_t first, uint32_t second) {
    first = find_root(first);
    second = find_root(second);
    return parents_[std::max(first, second)] = std::min(first, second);
  }

  /// The number of the set of each element, counting the sets in the order of their roots.
  std::vector<uint32_t> number_sets() {
    std::vector<uint32_t> numbers(parents_.size());
    uint32_t set_count = 0;
    for (uint32_t element = 0; element < numbers.size(); ++element) {
      const uint32_t root = find_root(element);
      numbers[element] = root == element ? set_count++ : numbers[root];
    }
    return numbers;
  }

 private:
  std::vector<uint32_t> parents_;
};

}  // namespace throng
