#pragma once

#include <vector>

#include "base/bytes.h"
#include "entity/road_sample.h"

namespace throng {

/// Sorts `samples` by their road, and adds up those of one road.
void merge_road_samples(std::vector<RoadSample>& samples);

/// Appends one block with the merged `samples` to a density record.
void encode_road_samples(std::vector<RoadSample> samples, Bytes& payload);

/// Appends the samples of that block to `samples`. Throws CorruptDataError.
void decode_road_samples(ByteReader& reader, std::vector<RoadSample>& samples);

}  // namespace throng
