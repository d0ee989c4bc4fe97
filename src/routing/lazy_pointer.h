#pragma once

#include <atomic>
#include <memory>

namespace throng {

/// Owns an object or, if `T` is an array type, an array that the first thread to need it creates.
template <typename T>
class LazyPointer {
 public:
  using Element = std::remove_extent_t<T>;

  LazyPointer() = default;
  LazyPointer(const LazyPointer&) = delete;
  ~LazyPointer() { std::default_delete<T>()(pointer_.load()); }

  /// Null before the first ensure_value.
  Element* find_value() const { return pointer_.load(std::memory_order_acquire); }

  /// `create()` returns a std::unique_ptr<T>. Threads that race may each call it, and all get the same
  /// result.
  Element* ensure_value(auto&& create) const {
    Element* pointer = pointer_.load(std::memory_order_acquire);
    if (pointer == nullptr) [[unlikely]] {
      std::unique_ptr<T> created = create();
      if (pointer_.compare_exchange_strong(pointer, created.get())) pointer = created.release();
    }
    return pointer;
  }

 private:
  mutable std::atomic<Element*> pointer_ = nullptr;
};

}  // namespace throng
