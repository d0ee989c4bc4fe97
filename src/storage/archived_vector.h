#pragma once

#include <vector>

#include "storage/byte_archive.h"

namespace throng {

/// An array that is written mostly at its end. Only the page that was last written is in the heap; the others
/// are in a ByteArchive, which must outlive it. Not thread-safe.
template <typename T>
class ArchivedVector {
 public:
  explicit ArchivedVector(ByteArchive& archive) : archive_(&archive) {}

  size_t get_size() const { return size_; }

  T get_value(size_t index) const {
    THRONG_CHECK(index < size_);
    if (index / kPageSize == open_page_index_) return open_page_[index % kPageSize];
    const MappedBytes page = archive_->get_bytes(pages_[index / kPageSize]);
    return ByteReader(page.bytes.subspan(index % kPageSize * sizeof(T))).read_value<T>();
  }

  /// Appends `value` if `index` is the size.
  void set_value(size_t index, const T& value) {
    THRONG_CHECK(index <= size_);
    if (index / kPageSize != open_page_index_) open_page(index / kPageSize);
    open_page_.resize(std::max(open_page_.size(), index % kPageSize + 1));
    open_page_[index % kPageSize] = value;
    size_ = std::max(size_, index + 1);
  }

  void append_value(const T& value) { set_value(size_, value); }

 private:
  static constexpr size_t kPageSize = 128;

  void open_page(size_t page_index) {
    pages_.resize(std::max(pages_.size(), open_page_index_ + 1));
    pages_[open_page_index_] = archive_->append_bytes(view_array_bytes(std::span(open_page_)));
    open_page_index_ = page_index;
    open_page_.clear();
    if (page_index < pages_.size()) open_page_ = copy_array<T>(archive_->get_bytes(pages_[page_index]).bytes);
  }

  ByteArchive* archive_;
  size_t size_ = 0;
  std::vector<ByteArchive::Range> pages_;
  size_t open_page_index_ = 0;
  std::vector<T> open_page_;
};

}  // namespace throng
