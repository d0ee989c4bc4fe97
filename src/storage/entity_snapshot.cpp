#include <algorithm>
#include <array>
#include <bit>

#include "storage/compression.h"
#include "storage/entity_codec.h"

// A snapshot has one plane for each byte of Entity, with that byte of each entity minus a prediction. The
// entities are transposed in tiles, and no loop branches on the data, which is noise.

namespace throng {
namespace {

constexpr uint64_t kMaxEntityCount = 1 << 26;
/// The entities are encoded in groups, whose planes fit the L2 cache.
constexpr size_t kGroupSize = 1 << 13;
constexpr size_t kPlaneCount = sizeof(Entity);
/// Planes that were a multiple of the page size apart would compete for one set of the L1 cache.
constexpr size_t kPlanePadding = 64;

/// The bytes of these fields are predicted by the previous entity, and the others by the group's first.
constexpr auto kSequentialFields = std::bit_cast<std::array<uint8_t, kPlaneCount>>(
    Entity{.id = ~0U, .position = {0, 0, -1}, .location = ~0U, .cohort = 0xFFFF});

constexpr size_t kTileSize = 16;
using Row [[gnu::vector_size(kTileSize)]] = uint8_t;
using Tile = std::array<Row, kTileSize>;
/// The first plane of each tile. The last two overlap.
constexpr std::array<size_t, 3> kTileOffsets = {0, 16, kPlaneCount - kTileSize};

Row load_row(const void* bytes, size_t offset) {
  Row row;
  std::memcpy(&row, static_cast<const uint8_t*>(bytes) + offset, sizeof(row));
  return row;
}

void store_row(Row row, void* bytes, size_t offset) {
  std::memcpy(static_cast<uint8_t*>(bytes) + offset, &row, sizeof(row));
}

[[gnu::always_inline]] inline Tile interleave_halves(const Tile& tile) {
  Tile result;
  for (size_t row = 0; row < kTileSize / 2; ++row) {
    const Row upper = tile[row];
    const Row lower = tile[row + kTileSize / 2];
    result[2 * row] =
        __builtin_shufflevector(upper, lower, 0, 16, 1, 17, 2, 18, 3, 19, 4, 20, 5, 21, 6, 22, 7, 23);
    result[2 * row + 1] =
        __builtin_shufflevector(upper, lower, 8, 24, 9, 25, 10, 26, 11, 27, 12, 28, 13, 29, 14, 30, 15, 31);
  }
  return result;
}

Tile transpose_tile(const Tile& tile) {
  return interleave_halves(interleave_halves(interleave_halves(interleave_halves(tile))));
}

/// One thread's planes for `entity_count` entities, each padded to whole tiles.
class Planes {
 public:
  explicit Planes(size_t entity_count) : stride_(std::bit_ceil(entity_count) + kPlanePadding) {
    thread_local Bytes buffer;
    bytes_ = grow_buffer(buffer, kPlaneCount * stride_);
  }

  uint8_t* get_plane(size_t index) const { return bytes_ + index * stride_; }

 private:
  size_t stride_;
  uint8_t* bytes_;
};

/// Fills the planes from `offset` on with the residuals of `entities`, which follow `first`. Returns a mask
/// of the planes that are not zero.
uint64_t fill_planes(const Entity& first, std::span<const Entity> entities, size_t offset, Planes planes) {
  const Row is_sequential = load_row(kSequentialFields.data(), offset);
  Row prediction = load_row(&first, offset);
  Row used_bits{};
  for (size_t start = 0; start < entities.size(); start += kTileSize) {
    Tile tile{};
    for (size_t row = 0; row < std::min(kTileSize, entities.size() - start); ++row) {
      tile[row] = load_row(&entities[start + row], offset) - prediction;
      prediction += tile[row] & is_sequential;
      used_bits |= tile[row];
    }
    tile = transpose_tile(tile);
    for (size_t row = 0; row < kTileSize; ++row) store_row(tile[row], planes.get_plane(offset + row), start);
  }
  uint64_t mask = 0;
  for (size_t row = 0; row < kTileSize; ++row) mask |= uint64_t{used_bits[row] != 0} << (offset + row);
  return mask;
}

/// The inverse of fill_planes.
void fill_entities(const Entity& first, Planes planes, size_t offset, std::span<Entity> entities) {
  const Row is_sequential = load_row(kSequentialFields.data(), offset);
  Row prediction = load_row(&first, offset);
  for (size_t start = 0; start < entities.size(); start += kTileSize) {
    Tile tile;
    for (size_t row = 0; row < kTileSize; ++row) tile[row] = load_row(planes.get_plane(offset + row), start);
    tile = transpose_tile(tile);
    for (size_t row = 0; row < std::min(kTileSize, entities.size() - start); ++row) {
      store_row(tile[row] + prediction, &entities[start + row], offset);
      prediction += tile[row] & is_sequential;
    }
  }
}

void append_group(std::span<const Entity> group, Bytes& output) {
  append_value(output, group.front());
  const std::span<const Entity> others = group.subspan(1);
  if (others.empty()) return;
  const Planes planes(others.size());
  uint64_t mask = 0;
  for (const size_t offset : kTileOffsets) mask |= fill_planes(group.front(), others, offset, planes);
  append_varint(output, mask);
  for (; mask != 0; mask &= mask - 1)
    append_block({planes.get_plane(std::countr_zero(mask)), others.size()}, output);
}

void read_group(ByteReader& reader, std::span<Entity> group) {
  group.front() = reader.read_value<Entity>();
  const std::span<Entity> others = group.subspan(1);
  if (others.empty()) return;
  const Planes planes(others.size());
  const uint64_t mask = reader.read_varint();
  for (size_t index = 0; index < kPlaneCount; ++index) {
    const std::span plane(planes.get_plane(index), others.size());
    if (((mask >> index) & 1) != 0) {
      copy_block(reader, plane);
    } else {
      std::ranges::fill(plane, 0);
    }
  }
  for (const size_t offset : kTileOffsets) fill_entities(group.front(), planes, offset, others);
}

}  // namespace

void encode_snapshot(std::span<const Entity> entities, Bytes& output) {
  THRONG_CHECK(entities.size() <= kMaxEntityCount);
  append_varint(output, entities.size());
  for (size_t first = 0; first < entities.size(); first += kGroupSize)
    append_group(entities.subspan(first, std::min(kGroupSize, entities.size() - first)), output);
}

void decode_snapshot(ByteReader& reader, std::vector<Entity>& entities) {
  const uint64_t count = reader.read_varint();
  if (count > kMaxEntityCount) throw CorruptDataError("snapshot has {} entities, above the limit", count);
  // A damaged count must not reserve much.
  if (entities.empty()) entities.reserve(std::min<uint64_t>(count + count / 8, 1 << 16));
  for (size_t first = 0; first < count; first += kGroupSize) {
    const size_t size = std::min(kGroupSize, count - first);
    entities.resize(entities.size() + size);
    read_group(reader, std::span(entities).last(size));
  }
}

}  // namespace throng
