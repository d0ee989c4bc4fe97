#pragma once

#include <memory>

#include "base/hash.h"

// The hashes that name world files and catalogs. The users of a cluster share these names, so no user may be
// able to construct another file for one. Earlier releases named files by hash_bytes, which allows that: such
// a name verifies what they stored, and must never admit a client's file.

namespace throng {

/// The first 128 bits of the SHA-256 of `bytes`.
Hash128 compute_file_hash(ByteSpan bytes);

/// Whether `hash` is the name of the stored file `bytes` in any release.
bool has_file_hash(ByteSpan bytes, const Hash128& hash);

/// These functions for a concatenation.
class StreamHasher {
 public:
  StreamHasher();
  ~StreamHasher();

  void add_bytes(ByteSpan bytes);
  /// As compute_file_hash.
  Hash128 get_hash() const;
  /// As has_file_hash.
  bool has_hash(const Hash128& hash) const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace throng
