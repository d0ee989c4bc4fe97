#include "importer/osm/bzip2_input.h"

#include <bzlib.h>

#include <array>
#include <osmium/io/compression.hpp>

#include "base/error.h"

namespace throng {
namespace {

class Bzip2Decompressor final : public osmium::io::Decompressor {
 public:
  /// Takes ownership of `descriptor`.
  explicit Bzip2Decompressor(int descriptor) : descriptor_(descriptor) {}

  ~Bzip2Decompressor() noexcept override {
    if (is_in_stream_) BZ2_bzDecompressEnd(&stream_);
    ::close(descriptor_);
  }

  /// Empty only at the end of the file.
  std::string read() override {
    std::string output(input_buffer_size, '\0');
    stream_.next_out = output.data();
    stream_.avail_out = output.size();
    while (stream_.avail_out == output.size()) {
      if (stream_.avail_in == 0) {
        stream_.next_in = input_.data();
        stream_.avail_in = osmium::io::detail::reliable_read(descriptor_, input_.data(), input_.size());
      }
      const bool is_at_end = stream_.avail_in == 0;
      if (is_at_end && !is_in_stream_) break;
      if (!is_in_stream_ && BZ2_bzDecompressInit(&stream_, 0, 0) != BZ_OK) throw std::bad_alloc();
      is_in_stream_ = true;
      const int status = BZ2_bzDecompress(&stream_);
      if (status == BZ_STREAM_END) {
        BZ2_bzDecompressEnd(&stream_);
        is_in_stream_ = false;
      } else if (status != BZ_OK) {
        throw InputError("bzip2 error {}: the file is corrupt or not in bzip2 format", status);
      } else if (is_at_end && stream_.avail_out == output.size()) {
        throw InputError("bzip2 error: the file is incomplete");
      }
    }
    output.resize(output.size() - stream_.avail_out);
    return output;
  }

  void close() override {}

 private:
  const int descriptor_;
  std::array<char, 1 << 16> input_ = {};
  bz_stream stream_ = {};
  bool is_in_stream_ = false;
};

}  // namespace

void register_bzip2_input() {
  [[maybe_unused]] static const bool kIsRegistered =
      osmium::io::CompressionFactory::instance().register_compression(
          osmium::io::file_compression::bzip2, {},
          [](int descriptor) { return new Bzip2Decompressor(descriptor); }, {});
}

}  // namespace throng
