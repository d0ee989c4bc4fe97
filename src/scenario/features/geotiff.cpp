#include "scenario/features/geotiff.h"

#include <tiffio.h>

#include <algorithm>
#include <cmath>
#include <cstdarg>
#include <cstdio>
#include <map>
#include <memory>
#include <span>

#include "base/stream_hasher.h"
#include "scenario/input_file.h"
#include "scenario/text.h"
#include "scenario/value_parsers.h"

namespace throng {
namespace {

// The tags of the GeoTIFF standard, and those of GDAL.
constexpr uint32_t kPixelScaleTag = 33550;
constexpr uint32_t kTiepointTag = 33922;
constexpr uint32_t kTransformationTag = 34264;
constexpr uint32_t kGeoKeyDirectoryTag = 34735;
constexpr uint32_t kGdalMetadataTag = 42112;
constexpr uint32_t kGdalNodataTag = 42113;

enum GeoKey : uint16_t {
  kModelTypeKey = 1024,
  kRasterTypeKey = 1025,
  kGeographicCrsKey = 2048,
  kProjectedCrsKey = 3072,
  kLinearUnitKey = 3076,
};
constexpr uint16_t kGeographicModel = 2;
constexpr uint16_t kPixelIsPoint = 2;
constexpr uint16_t kMetreUnit = 9001;
constexpr uint16_t kUserDefinedCode = 32767;
/// How far the strips or tiles may exceed the raster.
constexpr uint64_t kMaxBlockPaddingPixelCount = 4096 * 4096;

class TiffFile {
 public:
  explicit TiffFile(const std::filesystem::path& path) {
    const std::unique_ptr<TIFFOpenOptions, decltype(&TIFFOpenOptionsFree)> options(TIFFOpenOptionsAlloc(),
                                                                                   TIFFOpenOptionsFree);
    TIFFOpenOptionsSetErrorHandlerExtR(options.get(), record_message, &message_);
    // libtiff warns of each GeoTIFF tag as unknown.
    TIFFOpenOptionsSetWarningHandlerExtR(options.get(), record_message, nullptr);
    tiff_.reset(TIFFOpenExt(path.c_str(), "rm", options.get()));
    if (!tiff_) throw_last_error();
  }

  TIFF* get_handle() const { return tiff_.get(); }

  [[noreturn]] void throw_last_error() const { throw InputError("cannot read it as a TIFF: {}", message_); }

  template <typename Value>
  Value get_value(uint32_t tag) const {
    Value value = 0;
    TIFFGetFieldDefaulted(tiff_.get(), tag, &value);
    return value;
  }

  /// The values of a tag that libtiff does not know; empty if it is absent or has another type.
  template <typename Value>
  std::span<const Value> get_array(uint32_t tag, TIFFDataType type) const {
    const TIFFField* field = TIFFFindField(tiff_.get(), tag, TIFF_ANY);
    if (field == nullptr || TIFFFieldDataType(field) != type) return {};
    THRONG_CHECK(TIFFFieldReadCount(field) == TIFF_VARIABLE2);
    uint32_t count = 0;
    Value* values = nullptr;
    if (TIFFGetField(tiff_.get(), tag, &count, &values) == 0) return {};
    return {values, count};
  }

  std::string get_text(uint32_t tag) const {
    const std::span<const char> text = get_array<char>(tag, TIFF_ASCII);
    return {text.begin(), std::ranges::find(text, '\0')};
  }

 private:
  static int record_message(TIFF*, void* message, const char*, const char* format, va_list arguments) {
    if (message == nullptr) return 1;
    char text[200];
    std::vsnprintf(text, sizeof(text), format, arguments);
    *static_cast<std::string*>(message) = text;
    return 1;
  }

  std::string message_ = "it is truncated or damaged";
  std::unique_ptr<TIFF, decltype(&TIFFClose)> tiff_{nullptr, TIFFClose};
};

/// The keys whose value is a code in the directory itself.
std::map<uint16_t, uint16_t> read_geo_keys(const TiffFile& file) {
  constexpr size_t kEntrySize = 4;
  const std::span<const uint16_t> directory = file.get_array<uint16_t>(kGeoKeyDirectoryTag, TIFF_SHORT);
  std::map<uint16_t, uint16_t> keys;
  for (size_t offset = kEntrySize; offset + kEntrySize <= directory.size(); offset += kEntrySize) {
    if (directory[offset + 1] == 0) keys[directory[offset]] = directory[offset + 3];
  }
  return keys;
}

uint32_t read_raster_crs(std::map<uint16_t, uint16_t>& keys) {
  const bool is_geographic = keys[kModelTypeKey] == kGeographicModel;
  const uint16_t code = keys[is_geographic ? kGeographicCrsKey : kProjectedCrsKey];
  if (keys[kLinearUnitKey] != 0 && keys[kLinearUnitKey] != kMetreUnit && !is_geographic)
    throw InputError("its coordinates are not in metres; convert it with 'gdalwarp -t_srs'");
  if (code != 0 && code != kUserDefinedCode) return parse_crs(fmt::format("EPSG:{}", code), 1);
  if (is_geographic) return kGeographicCrs;
  return code == kUserDefinedCode ? kCodelessCrs : kUndeclaredCrs;
}

void read_georeference(const TiffFile& file, ArrivalRaster& raster) {
  const auto scale = file.get_array<double>(kPixelScaleTag, TIFF_DOUBLE);
  const auto tiepoint = file.get_array<double>(kTiepointTag, TIFF_DOUBLE);
  const auto matrix = file.get_array<double>(kTransformationTag, TIFF_DOUBLE);
  if (scale.size() >= 2 && tiepoint.size() >= 6) {
    raster.column_step = {scale[0], 0};
    raster.row_step = {0, -scale[1]};
    raster.origin = {tiepoint[3] - tiepoint[0] * scale[0], tiepoint[4] + tiepoint[1] * scale[1]};
  } else if (matrix.size() == 16) {
    raster.column_step = {matrix[0], matrix[4]};
    raster.row_step = {matrix[1], matrix[5]};
    raster.origin = {matrix[3], matrix[7]};
  }
  if (!std::isnormal(raster.compute_determinant()) || !std::isfinite(raster.origin.x + raster.origin.y))
    throw InputError("it has no origin and pixel size; write them into the file with gdal_translate");
  std::map<uint16_t, uint16_t> keys = read_geo_keys(file);
  if (keys[kRasterTypeKey] == kPixelIsPoint) raster.origin = raster.convert_to_scenario(-0.5, -0.5);
  raster.crs = read_raster_crs(keys);
}

/// Converts the samples of a file to delays.
class SampleDecoder {
 public:
  explicit SampleDecoder(const TiffFile& file) {
    const auto band_count = file.get_value<uint16_t>(TIFFTAG_SAMPLESPERPIXEL);
    if (band_count != 1) throw InputError("it has {} bands; select one with 'gdal_translate -b'", band_count);
    const auto format = file.get_value<uint16_t>(TIFFTAG_SAMPLEFORMAT);
    const auto bit_count = file.get_value<uint16_t>(TIFFTAG_BITSPERSAMPLE);
    size_ = bit_count / 8;
    if (format == SAMPLEFORMAT_UINT) select_type<uint8_t, uint16_t, uint32_t, uint64_t>(bit_count);
    if (format == SAMPLEFORMAT_INT) select_type<int8_t, int16_t, int32_t, int64_t>(bit_count);
    if (format == SAMPLEFORMAT_IEEEFP) select_type<float, double>(bit_count);
    if (load_sample_ == nullptr) {
      throw InputError(
          "samples of {} bits in TIFF format {} are not supported; convert it with 'gdal_translate -ot "
          "Float32'",
          bit_count, format);
    }
    if (const std::string text = file.get_text(kGdalNodataTag); !text.empty()) {
      nodata_ = std::strtod(text.c_str(), nullptr);
      if (load_sample_ == load_sample<float>) nodata_ = round_to_float(*nodata_);
    }
    const std::string metadata = file.get_text(kGdalMetadataTag);
    scale_ = find_metadata_number(metadata, "scale").value_or(1);
    offset_ = find_metadata_number(metadata, "offset").value_or(0);
  }

  size_t get_size() const { return size_; }

  /// Of the pixels of a block that a sparse file omits.
  double get_default_sample() const { return nodata_.value_or(0); }

  double read_sample(const uint8_t* bytes) const { return load_sample_(bytes); }

  Tick convert_sample(double sample, uint32_t column, uint32_t row) const {
    if (std::isnan(sample) || sample == INFINITY || sample == nodata_) return kNoTick;
    if (std::abs(sample) > kMinExtremeFloat && nodata_ && round_to_float(sample) == *nodata_) return kNoTick;
    const double seconds = sample * scale_ + offset_;
    if (seconds >= kTimeRange.min && seconds <= kTimeRange.max) return convert_arrival_seconds(seconds);
    throw InputError(
        "the value {0} in column {1} and row {2} is outside the range {3} to {4} s; if it stands for no "
        "arrival, declare it with 'gdal_translate -a_nodata {5}'",
        seconds, column, row, kTimeRange.min, kTimeRange.max, sample);
  }

 private:
  template <typename Sample>
  static double load_sample(const uint8_t* bytes) {
    Sample sample;
    std::memcpy(&sample, bytes, sizeof(sample));
    return static_cast<double>(sample);
  }

  template <typename... Samples>
  void select_type(size_t bit_count) {
    ((load_sample_ = bit_count == 8 * sizeof(Samples) ? load_sample<Samples> : load_sample_), ...);
  }

  /// Programs write the extremes of a float with as few as six digits.
  static constexpr double kMinExtremeFloat = 3.40281e38;

  static double round_to_float(double value) {
    if (std::isfinite(value) && std::abs(value) > kMinExtremeFloat)
      return std::copysign(std::numeric_limits<float>::max(), value);
    return static_cast<float>(value);
  }

  static std::optional<double> find_metadata_number(std::string_view metadata, std::string_view role) {
    const std::string prefix = fmt::format("role=\"{}\">", role);
    const size_t offset = metadata.find(prefix);
    if (offset == std::string_view::npos) return std::nullopt;
    metadata.remove_prefix(offset + prefix.size());
    return try_parse_number(metadata.substr(0, metadata.find('<')));
  }

  size_t size_ = 0;
  double (*load_sample_)(const uint8_t*) = nullptr;
  std::optional<double> nodata_;
  double scale_ = 1;
  double offset_ = 0;
};

/// A block is a tile, or a strip of whole rows.
void read_blocks(const TiffFile& file, const SampleDecoder& decoder, ArrivalRaster& raster) {
  TIFF* const tiff = file.get_handle();
  const bool is_tiled = TIFFIsTiled(tiff) != 0;
  const uint32_t width = is_tiled ? file.get_value<uint32_t>(TIFFTAG_TILEWIDTH) : raster.column_count;
  const uint32_t height = is_tiled
                              ? file.get_value<uint32_t>(TIFFTAG_TILELENGTH)
                              : std::min(file.get_value<uint32_t>(TIFFTAG_ROWSPERSTRIP), raster.row_count);
  const uint64_t block_pixel_count = uint64_t{width} * height;
  if (block_pixel_count == 0 || block_pixel_count > raster.delays.size() + kMaxBlockPaddingPixelCount)
    throw InputError("its blocks of {} by {} pixels do not fit the raster", width, height);
  Bytes samples(block_pixel_count * decoder.get_size());
  const auto read_block = is_tiled ? TIFFReadEncodedTile : TIFFReadEncodedStrip;
  for (uint32_t first_row = 0, block = 0; first_row < raster.row_count; first_row += height) {
    for (uint32_t first_column = 0; first_column < raster.column_count; first_column += width, ++block) {
      int has_error = 0;
      const bool is_omitted = TIFFGetStrileByteCountWithErr(tiff, block, &has_error) == 0 && has_error == 0;
      if (!is_omitted && read_block(tiff, block, samples.data(), std::ssize(samples)) < 0)
        file.throw_last_error();
      for (uint32_t row = first_row; row < std::min(first_row + height, raster.row_count); ++row) {
        const uint8_t* bytes = &samples[size_t{row - first_row} * width * decoder.get_size()];
        for (uint32_t column = first_column; column < std::min(first_column + width, raster.column_count);
             ++column, bytes += decoder.get_size()) {
          raster.delays[size_t{row} * raster.column_count + column] = decoder.convert_sample(
              is_omitted ? decoder.get_default_sample() : decoder.read_sample(bytes), column, row);
        }
      }
    }
  }
}

/// The images after the first may only be its overviews.
void check_further_images(const TiffFile& file) {
  while (TIFFReadDirectory(file.get_handle()) != 0) {
    const auto type = file.get_value<uint32_t>(TIFFTAG_SUBFILETYPE);
    if ((type & FILETYPE_MASK) != 0)
      throw InputError("it has a mask; replace that by a nodata value with 'gdalwarp -dstnodata'");
    if ((type & FILETYPE_REDUCEDIMAGE) == 0)
      throw InputError("it has several images; select one with gdal_translate");
  }
}

ArrivalRaster read_geotiff(const std::filesystem::path& path) {
  const TiffFile file(path);
  ArrivalRaster raster = {.column_count = file.get_value<uint32_t>(TIFFTAG_IMAGEWIDTH),
                          .row_count = file.get_value<uint32_t>(TIFFTAG_IMAGELENGTH)};
  const uint64_t pixel_count = uint64_t{raster.column_count} * raster.row_count;
  if (pixel_count > kMaxHazardCellCount) {
    throw InputError("its {} by {} pixels exceed the limit of {}; crop or resample it with gdalwarp",
                     raster.column_count, raster.row_count, kMaxHazardCellCount);
  }
  const SampleDecoder decoder(file);
  read_georeference(file, raster);
  raster.delays.resize(pixel_count);
  read_blocks(file, decoder, raster);
  check_further_images(file);
  return raster;
}

}  // namespace

Hash128 ArrivalRaster::compute_hash() const {
  StreamHasher hasher;
  const std::array sizes = {column_count, row_count, crs};
  const std::array points = {origin, column_step, row_step};
  hasher.add_bytes(view_array_bytes(std::span<const uint32_t>(sizes)));
  hasher.add_bytes(view_array_bytes(std::span<const ScenarioPoint>(points)));
  hasher.add_bytes(view_array_bytes(std::span(delays)));
  return hasher.get_hash();
}

Tick convert_arrival_seconds(double seconds) {
  return static_cast<Tick>(std::floor(seconds + 0.5)) * kTicksPerSecond;
}

bool is_geotiff_file(const std::filesystem::path& path) {
  const std::string extension = convert_to_lower_case(path.extension().string());
  return extension == ".tif" || extension == ".tiff";
}

ArrivalRaster read_arrival_raster(const std::filesystem::path& path) {
  check_input_file(path);
  try {
    return read_geotiff(path);
  } catch (const InputError& error) {
    throw InputError("{}: {}", path.string(), error.what());
  }
}

}  // namespace throng
