#pragma once

#include <map>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/bytes.h"

// A world file is a directory of named sections, each a 64-byte-aligned array of a trivially copyable type
// without padding bytes. The last section is the hash of all earlier bytes.

namespace throng {

class WorldFile;

class WorldFileWriter {
 public:
  template <typename T>
  void add_section(std::string_view name, std::vector<T> values) {
    const auto owner = std::make_shared<const std::vector<T>>(std::move(values));
    insert_section(name, view_array_bytes(std::span(*owner)), owner);
  }

  void add_section_bytes(std::string_view name, ByteSpan bytes) {
    add_section(name, Bytes(bytes.begin(), bytes.end()));
  }

  /// Adds all sections of `other`, without copying them.
  void add_sections(const WorldFileWriter& other);

  /// The sections added so far, without copying them. It is valid while the writer is, and has no bytes.
  WorldFile get_view() const;

  /// The file with all sections added so far.
  Bytes serialize() const;

 private:
  void insert_section(std::string_view name, ByteSpan bytes, std::shared_ptr<const void> owner);

  std::map<std::string, ByteSpan, std::less<>> sections_;
  std::vector<std::shared_ptr<const void>> owners_;
};

class WorldFile {
 public:
  /// `owner` keeps `bytes` valid. Throws CorruptDataError.
  WorldFile(ByteSpan bytes, std::shared_ptr<const void> owner);

  ByteSpan get_bytes() const { return bytes_; }

  /// Reads the whole file, and throws CorruptDataError unless it is as the compiler wrote it. The model
  /// trusts the sizes of the sections and the indices in them.
  void verify_checksum() const;

  /// Throws CorruptDataError when the section is absent.
  template <typename T>
  std::span<const T> get_section(std::string_view name) const {
    const ByteSpan bytes = get_section_bytes(name);
    return {reinterpret_cast<const T*>(bytes.data()), bytes.size() / sizeof(T)};
  }

  ByteSpan get_section_bytes(std::string_view name) const;

  bool has_section(std::string_view name) const { return sections_.contains(name); }

 private:
  friend class WorldFileWriter;
  WorldFile() = default;

  ByteSpan bytes_;
  std::shared_ptr<const void> owner_;
  std::map<std::string, ByteSpan, std::less<>> sections_;
};

}  // namespace throng
