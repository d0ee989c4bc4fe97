#include "storage/compression.h"

#include <zstd.h>

#include <memory>

namespace throng {
namespace {

/// Below this size, the code table and the set-up time outweigh the saving.
constexpr size_t kMinCompressedSize = 192;
constexpr int kCompressionLevel = 1;

}  // namespace

void append_block(ByteSpan bytes, Bytes& output) {
  if (bytes.size() >= kMinCompressedSize) {
    thread_local const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(ZSTD_createCCtx(),
                                                                                    ZSTD_freeCCtx);
    thread_local Bytes buffer;
    buffer.resize(std::max(buffer.size(), ZSTD_compressBound(bytes.size())));
    const size_t size = ZSTD_compressCCtx(context.get(), buffer.data(), buffer.size(), bytes.data(),
                                          bytes.size(), kCompressionLevel);
    THRONG_CHECK(!ZSTD_isError(size));
    if (size < bytes.size()) {
      append_varint(output, 2 * bytes.size() + 1);
      append_varint(output, size);
      append_bytes(output, ByteSpan(buffer).first(size));
      return;
    }
  }
  append_varint(output, 2 * bytes.size());
  append_bytes(output, bytes);
}

ByteSpan read_block(ByteReader& reader, size_t max_size, Bytes& buffer) {
  const uint64_t header = reader.read_varint();
  const size_t size = header / 2;
  if (size > max_size) throw CorruptDataError("block has {} bytes, expected at most {}", size, max_size);
  if (header % 2 == 0) return reader.read_bytes(size);
  const ByteSpan compressed = reader.read_bytes(reader.read_varint());
  thread_local const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context(ZSTD_createDCtx(),
                                                                                  ZSTD_freeDCtx);
  buffer.resize(std::max(buffer.size(), size));
  if (ZSTD_decompressDCtx(context.get(), buffer.data(), size, compressed.data(), compressed.size()) != size) {
    throw CorruptDataError("block does not decompress to {} bytes", size);
  }
  return ByteSpan(buffer).first(size);
}

}  // namespace throng
