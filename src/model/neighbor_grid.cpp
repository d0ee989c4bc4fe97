#include "model/neighbor_grid.h"

#include <algorithm>
#include <bit>
#include <numeric>

#include "model/model.h"
#include "model/pedestrian.h"

namespace throng {
namespace {

constexpr int kMaxDigitBits = 12;
/// How many slots ahead fill_slots prefetches.
constexpr uint32_t kPrefetchDistance = 16;

struct Intent {
  int16_t x;
  int16_t y;
};

constexpr std::array<Intent, kHeadingCount> kIntents = [] {
  std::array<Intent, kHeadingCount> intents{};
  for (int heading = 0; heading < kHeadingCount; ++heading) {
    intents[heading] = {static_cast<int16_t>(kHeadingVectors[heading].x * kIntentMm * kMotionScale),
                        static_cast<int16_t>(kHeadingVectors[heading].y * kIntentMm * kMotionScale)};
  }
  return intents;
}();

DoubledInt16 compute_motion(int step_mm, int intent) {
  return static_cast<DoubledInt16>(static_cast<uint16_t>(step_mm * kMotionScale + intent) * 0x10001U);
}

}  // namespace

void NeighborGrid::load_entities(const World& world, uint64_t seed, Tick tick, std::span<const Entity> owned,
                                 std::span<const Entity> halo) {
  owned_ = owned;
  halo_ = halo;
  for (const uint32_t surface : surfaces_) surface_indices_[surface] = kNoIndex;
  surfaces_.clear();
  surface_indices_.resize(world.get_mesh().surfaces.size(), kNoIndex);
  other_indices_.clear();
  spawn_points_.clear();
  rows_.clear();
  slot_count_ = 0;
  if (owned.empty()) return;

  if (const size_t capacity = owned.size() + halo.size() + kPaddingCount; records_.size() < capacity) {
    const auto resize_arrays = [&](auto&... arrays) { (arrays.resize(capacity), ...); };
    resize_arrays(records_, row_keys_, items_, sorted_items_, sources_, x_, y_, traits_);
  }
  bounds_ = {};
  add_records<true>(world, seed, tick, owned);
  bounds_ = bounds_.get_grown(kInteractionRangeMm);
  add_records<false>(world, seed, tick, halo);
  sort_records();
  fill_slots();
}

template <bool kIsOwned>
void NeighborGrid::add_records(const World& world, uint64_t seed, Tick tick,
                               std::span<const Entity> entities) {
  const Population& population = world.get_population();
  const Cell* const cells = world.get_mesh().cells.data();
  const bool is_radius_uniform = world.get_header().min_radius_mm == world.get_header().max_radius_mm;
  const auto max_radius_mm = static_cast<int32_t>(world.get_header().max_radius_mm);
  uint32_t* const surface_indices = surface_indices_.data();
  Box2 bounds = bounds_;
  Record* record = records_.data() + slot_count_;
  uint32_t source = kIsOwned ? 0 : owned_.size();
  for (const Entity* entity = entities.data(); entity != entities.data() + entities.size();
       ++entity, ++source) {
    __builtin_prefetch(entity + 32);
    const Point2 position = get_plane_position(*entity);
    if constexpr (kIsOwned) bounds.add_point(position);
    if (!kIsOwned && !bounds.intersects({position, position})) continue;
    if (entity->get_kind() != EntityKind::kPedestrian) {
      if constexpr (kIsOwned) other_indices_.push_back(source);
      if (entity->get_kind() == EntityKind::kPedestrianSpawnPoint) spawn_points_.push_back(entity);
      continue;
    }
    const uint32_t surface = cells[entity->location].surface;
    if (surface_indices[surface] == kNoIndex) [[unlikely]] {
      surface_indices[surface] = surfaces_.size();
      surfaces_.push_back(surface);
    }
    const Intent intent = kIntents[entity->heading];
    const int intent_mask = -static_cast<int>(is_under_way(*entity, tick));
    const int32_t radius_mm =
        is_radius_uniform ? max_radius_mm
                          : population.draw_radius_mm(population.cohorts[entity->cohort], seed, entity->id);
    // A pedestrian that retreats still belongs to the stream of its heading.
    const int step_mask = (entity->flags & kRetreatingFlag) != 0 ? 0 : -1;
    *record++ = {{compute_motion(entity->vx & step_mask, intent.x & intent_mask),
                  compute_motion(entity->vy & step_mask, intent.y & intent_mask),
                  static_cast<int16_t>(radius_mm), compute_rank(*entity, seed, tick), entity->position.z},
                 position,
                 surface_indices[surface],
                 source};
  }
  bounds_ = bounds;
  slot_count_ = record - records_.data();
}

void NeighborGrid::sort_records() {
  const int32_t first_column = bounds_.min.x >> kColumnWidthBits;
  const int32_t first_row = first_row_ = bounds_.min.y >> kRowHeightBits;
  const uint32_t rows_per_surface = rows_per_surface_ = (bounds_.max.y >> kRowHeightBits) - first_row + 1;
  const uint32_t count = slot_count_;
  for (uint32_t index = 0; index < count; ++index) {
    const Record& record = records_[index];
    row_keys_[index] =
        record.surface_index * rows_per_surface + ((record.position.y >> kRowHeightBits) - first_row);
    items_[index] =
        static_cast<uint64_t>((record.position.x >> kColumnWidthBits) - first_column) << 32 | index;
  }
  sort_items((bounds_.max.x >> kColumnWidthBits) - first_column + 1);
  for (uint64_t& item : std::span(items_).first(count)) {
    const auto index = static_cast<uint32_t>(item);
    item = uint64_t{row_keys_[index]} << 32 | index;
  }
  sort_items(uint64_t{rows_per_surface} * surfaces_.size());
}

// A stable least-significant-digit radix sort; a region of up to 1 km needs one pass per key.
void NeighborGrid::sort_items(uint64_t key_count) {
  if (key_count <= 1) return;
  const int key_bits = static_cast<int>(std::bit_width(key_count - 1));
  const int pass_count = (key_bits + kMaxDigitBits - 1) / kMaxDigitBits;
  const int digit_bits = (key_bits + pass_count - 1) / pass_count;
  const uint32_t digit_mask = (1U << digit_bits) - 1;
  for (int shift = 32; shift < 32 + key_bits; shift += digit_bits) {
    const std::span<const uint64_t> items = std::span(items_).first(slot_count_);
    bucket_offsets_.assign(std::min<uint64_t>(digit_mask + 1, key_count), 0);
    uint32_t* const offsets = bucket_offsets_.data();
    for (const uint64_t item : items) ++offsets[(item >> shift) & digit_mask];
    std::exclusive_scan(bucket_offsets_.begin(), bucket_offsets_.end(), bucket_offsets_.begin(), 0U);
    for (const uint64_t item : items) sorted_items_[offsets[(item >> shift) & digit_mask]++] = item;
    items_.swap(sorted_items_);
  }
}

void NeighborGrid::fill_slots() {
  const uint32_t count = slot_count_;
  const uint64_t* const items = items_.data();
  const Record* const records = records_.data();
  uint32_t row_key = kNoIndex;
  for (uint32_t slot = 0; slot < count; ++slot) {
    __builtin_prefetch(records + static_cast<uint32_t>(items[slot + kPrefetchDistance]));
    if (items[slot] >> 32 != row_key) [[unlikely]] {
      row_key = items[slot] >> 32;
      if (!rows_.empty()) rows_.back().end = slot;
      rows_.push_back({row_key, surfaces_[row_key / rows_per_surface_], slot, count});
    }
    const Record& record = records[static_cast<uint32_t>(items[slot])];
    x_[slot] = record.position.x;
    y_[slot] = record.position.y;
    traits_[slot] = record.traits;
    sources_[slot] = record.source;
  }
}

std::span<const NeighborGrid::Row> NeighborGrid::find_rows(uint32_t surface, const Box2& box) const {
  const uint32_t surface_index = surface_indices_[surface];
  if (surface_index == kNoIndex) return {};
  const auto get_key = [&](int32_t y) {
    return surface_index * rows_per_surface_ +
           std::clamp((y >> kRowHeightBits) - first_row_, 0, static_cast<int32_t>(rows_per_surface_) - 1);
  };
  const auto first = std::ranges::lower_bound(rows_, get_key(box.min.y), {}, &Row::key);
  const uint32_t last_key = get_key(box.max.y);
  return {first, std::find_if(first, rows_.end(), [&](const Row& row) { return row.key > last_key; })};
}

}  // namespace throng
