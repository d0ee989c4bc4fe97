#include "storage/road_samples.h"

#include <array>
#include <utility>

#include "storage/compression.h"
#include "storage/digit_sort.h"

namespace throng {
namespace {

constexpr size_t kMaxRoadBlockSize = 1 << 28;
constexpr std::array kRoadSampleColumns = {&RoadSample::directed_road, &RoadSample::vehicle_count,
                                           &RoadSample::speed_sum,     &RoadSample::queued_count,
                                           &RoadSample::slowdown_sum,  &RoadSample::waiting_count};

}  // namespace

void merge_road_samples(std::vector<RoadSample>& samples) {
  if (samples.size() < kMinRadixSortSize) {
    std::ranges::sort(samples, {}, &RoadSample::directed_road);
  } else {
    std::vector<RoadSample> buffer(samples.size());
    sort_by_digits(samples, buffer, [](const RoadSample& sample) { return sample.directed_road; });
  }
  size_t size = 0;
  for (const RoadSample& sample : samples) {
    if (size > 0 && samples[size - 1].directed_road == sample.directed_road) {
      samples[size - 1] += sample;
    } else {
      samples[size++] = sample;
    }
  }
  samples.resize(size);
}

void encode_road_samples(std::vector<RoadSample> samples, Bytes& payload) {
  merge_road_samples(samples);
  uint32_t previous_road = 0;
  for (RoadSample& sample : samples)
    sample.directed_road -= std::exchange(previous_road, sample.directed_road);
  Bytes columns;
  append_varint(columns, samples.size());
  for (const auto column : kRoadSampleColumns) {
    for (const RoadSample& sample : samples) append_varint(columns, sample.*column);
  }
  append_block(columns, payload);
}

void decode_road_samples(ByteReader& reader, std::vector<RoadSample>& samples) {
  Bytes buffer;
  ByteReader columns(read_block(reader, kMaxRoadBlockSize, buffer));
  const uint64_t count = columns.read_varint();
  if (count > columns.get_remaining().size() / kRoadSampleColumns.size())
    throw CorruptDataError("a density record has {} roads in {} bytes", count,
                           columns.get_remaining().size());
  samples.resize(samples.size() + count);
  const std::span<RoadSample> added = std::span(samples).last(count);
  for (const auto column : kRoadSampleColumns) {
    for (RoadSample& sample : added) sample.*column = columns.read_varint();
  }
  uint32_t road = 0;
  for (RoadSample& sample : added) sample.directed_road = road += sample.directed_road;
}

}  // namespace throng
