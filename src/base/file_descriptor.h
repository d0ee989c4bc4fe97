#pragma once

#include <unistd.h>

#include <string>
#include <utility>

#include "base/error.h"

namespace throng {

/// Owns a file descriptor.
class FileDescriptor {
 public:
  /// Takes the result of a system call; throws std::system_error with `context` when it is negative.
  FileDescriptor(int descriptor, const std::string& context) : descriptor_(descriptor) {
    if (descriptor < 0) throw_system_error(context);
  }
  FileDescriptor(FileDescriptor&& other) noexcept : descriptor_(other.release()) {}
  FileDescriptor& operator=(FileDescriptor&& other) noexcept {
    std::swap(descriptor_, other.descriptor_);
    return *this;
  }
  ~FileDescriptor() {
    if (descriptor_ >= 0) ::close(descriptor_);
  }

  int get() const { return descriptor_; }
  int release() { return std::exchange(descriptor_, -1); }

 private:
  int descriptor_;
};

}  // namespace throng
