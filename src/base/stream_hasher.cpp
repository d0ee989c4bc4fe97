#include "base/stream_hasher.h"

#include <openssl/evp.h>
#include <openssl/sha.h>

#define XXH_INLINE_ALL
#include <xxhash.h>

namespace throng {
namespace {

using DigestContext = std::unique_ptr<EVP_MD_CTX, decltype(&EVP_MD_CTX_free)>;

DigestContext make_digest_context() {
  DigestContext context(EVP_MD_CTX_new(), EVP_MD_CTX_free);
  if (context == nullptr) throw std::bad_alloc();
  return context;
}

}  // namespace

Hash128 compute_file_hash(ByteSpan bytes) {
  StreamHasher hasher;
  hasher.add_bytes(bytes);
  return hasher.get_hash();
}

bool has_file_hash(ByteSpan bytes, const Hash128& hash) {
  StreamHasher hasher;
  hasher.add_bytes(bytes);
  return hasher.has_hash(hash);
}

struct StreamHasher::State {
  XXH3_state_t xxh3{};
  DigestContext sha256 = make_digest_context();
};

StreamHasher::StreamHasher() : state_(std::make_unique<State>()) {
  XXH3_128bits_reset(&state_->xxh3);
  THRONG_CHECK(EVP_DigestInit_ex(state_->sha256.get(), EVP_sha256(), nullptr) == 1);
}

StreamHasher::~StreamHasher() = default;

void StreamHasher::add_bytes(ByteSpan bytes) {
  XXH3_128bits_update(&state_->xxh3, bytes.data(), bytes.size());
  THRONG_CHECK(EVP_DigestUpdate(state_->sha256.get(), bytes.data(), bytes.size()) == 1);
}

Hash128 StreamHasher::get_hash() const {
  const DigestContext copy = make_digest_context();
  std::array<uint8_t, SHA256_DIGEST_LENGTH> digest{};
  THRONG_CHECK(EVP_MD_CTX_copy_ex(copy.get(), state_->sha256.get()) == 1 &&
               EVP_DigestFinal_ex(copy.get(), digest.data(), nullptr) == 1);
  // Most significant first, so that format_hash gives the start of what sha256sum prints.
  Hash128 hash;
  for (size_t index = 0; index < sizeof(uint64_t); ++index) {
    hash.high = hash.high << 8 | digest[index];
    hash.low = hash.low << 8 | digest[sizeof(uint64_t) + index];
  }
  return hash;
}

bool StreamHasher::has_hash(const Hash128& hash) const {
  const XXH128_hash_t earlier_hash = XXH3_128bits_digest(&state_->xxh3);
  return hash == Hash128{earlier_hash.low64, earlier_hash.high64} || hash == get_hash();
}

}  // namespace throng
