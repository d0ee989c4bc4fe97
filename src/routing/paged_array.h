#pragma once

#include <array>
#include <cstddef>
#include <memory>

#include "routing/lazy_pointer.h"

namespace throng {

/// An array of value-initialized elements that allocates only the pages in use. Its methods are thread-safe;
/// an element synchronizes its own accesses.
template <typename Element>
class PagedArray {
 public:
  explicit PagedArray(size_t size) : page_count_(size / kPageSize + 1) {}

  /// Null if no element of its page was ensured.
  const Element* find_element(size_t index) const {
    const LazyPointer<Page>* const pages = pages_.find_value();
    const Page* const page = pages != nullptr ? pages[index / kPageSize].find_value() : nullptr;
    return page != nullptr ? &(*page)[index % kPageSize] : nullptr;
  }

  Element& ensure_element(size_t index) const {
    const LazyPointer<Page>* const pages =
        pages_.ensure_value([&] { return std::make_unique<LazyPointer<Page>[]>(page_count_); });
    return (
        *pages[index / kPageSize].ensure_value([] { return std::make_unique<Page>(); }))[index % kPageSize];
  }

 private:
  static constexpr size_t kPageSize = 128;
  using Page = std::array<Element, kPageSize>;

  size_t page_count_;
  LazyPointer<LazyPointer<Page>[]> pages_;
};

}  // namespace throng
