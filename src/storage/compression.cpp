#include "storage/compression.h"

// For ZSTD_c_literalCompressionMode, which changes no format.
#define ZSTD_STATIC_LINKING_ONLY
#include <zstd.h>
#include <zstd_errors.h>

#include <algorithm>
#include <memory>
#include <new>

namespace throng {
namespace {

/// Below this size, the code table and the set-up time outweigh the saving.
constexpr size_t kMinCompressedSize = 96;

using Compressor = std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)>;

/// zstd returns a null context if it lacks memory, and none of its functions accepts one.
template <typename Context>
Context* check_allocation(Context* context) {
  if (context == nullptr) throw std::bad_alloc();
  return context;
}

/// The blocks are noise with a skewed distribution. Short matches would cost time and bytes, so these
/// parameters leave little but Huffman coding and long runs (journal/committed-step.md).
Compressor make_compressor() {
  Compressor compressor(check_allocation(ZSTD_createCCtx()), ZSTD_freeCCtx);
  for (const auto& [parameter, value] : {std::pair(ZSTD_c_compressionLevel, 1),
                                         {ZSTD_c_hashLog, 6},
                                         {ZSTD_c_minMatch, 7},
                                         {ZSTD_c_targetLength, 1024},
                                         {ZSTD_c_literalCompressionMode, ZSTD_ps_enable}}) {
    THRONG_CHECK(!ZSTD_isError(ZSTD_CCtx_setParameter(compressor.get(), parameter, value)));
  }
  return compressor;
}

void decompress_bytes(ByteReader& reader, std::span<uint8_t> output) {
  const ByteSpan input = reader.read_bytes(reader.read_varint());
  thread_local const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context(
      check_allocation(ZSTD_createDCtx()), ZSTD_freeDCtx);
  if (ZSTD_decompressDCtx(context.get(), output.data(), output.size(), input.data(), input.size()) !=
      output.size())
    throw CorruptDataError("block does not decompress to {} bytes", output.size());
}

void compress_block(ZSTD_CCtx* context, ByteSpan bytes, Bytes& scratch, Bytes& output) {
  if (bytes.size() >= kMinCompressedSize) {
    const size_t capacity = ZSTD_compressBound(bytes.size());
    uint8_t* const buffer = grow_buffer(scratch, capacity);
    const size_t size = ZSTD_compress2(context, buffer, capacity, bytes.data(), bytes.size());
    if (ZSTD_getErrorCode(size) == ZSTD_error_memory_allocation) throw std::bad_alloc();
    THRONG_CHECK(!ZSTD_isError(size));
    if (size < bytes.size()) {
      append_varint(output, 2 * bytes.size() + 1);
      append_varint(output, size);
      append_bytes(output, {buffer, size});
      return;
    }
  }
  append_raw_block(bytes, output);
}

}  // namespace

void append_block(ByteSpan bytes, Bytes& output) {
  thread_local const Compressor context = make_compressor();
  thread_local Bytes scratch;
  compress_block(context.get(), bytes, scratch, output);
}

void append_repetitive_block(ByteSpan bytes, Bytes& output) {
  const Compressor context(check_allocation(ZSTD_createCCtx()), ZSTD_freeCCtx);
  THRONG_CHECK(!ZSTD_isError(ZSTD_CCtx_setParameter(context.get(), ZSTD_c_compressionLevel, 1)));
  Bytes scratch;
  compress_block(context.get(), bytes, scratch, output);
}

void append_raw_block(ByteSpan bytes, Bytes& output) {
  append_varint(output, 2 * bytes.size());
  append_bytes(output, bytes);
}

ByteSpan read_block(ByteReader& reader, size_t max_size, Bytes& buffer) {
  const uint64_t header = reader.read_varint();
  const size_t size = header / 2;
  if (size > max_size) throw CorruptDataError("block has {} bytes, expected at most {}", size, max_size);
  if (header % 2 == 0) return reader.read_bytes(size);
  const std::span output(grow_buffer(buffer, size), size);
  decompress_bytes(reader, output);
  return output;
}

void copy_block(ByteReader& reader, std::span<uint8_t> output) {
  const uint64_t header = reader.read_varint();
  if (header / 2 != output.size())
    throw CorruptDataError("block has {} bytes, expected {}", header / 2, output.size());
  if (header % 2 != 0) return decompress_bytes(reader, output);
  std::ranges::copy(reader.read_bytes(output.size()), output.begin());
}

}  // namespace throng
