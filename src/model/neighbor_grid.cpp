#include "model/neighbor_grid.h"

#include <algorithm>
#include <bit>
#include <numeric>

#include "model/model.h"
#include "model/pedestrian.h"

namespace throng {
namespace {

constexpr int kMaxDigitBits = 11;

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

}  // namespace

void NeighborGrid::load_entities(const World& world, uint64_t seed, Tick tick, std::span<const Entity> owned,
                                 std::span<const Entity> halo) {
  owned_ = owned;
  halo_ = halo;
  for (const uint32_t surface : surfaces_) surface_indices_[surface] = kNoIndex;
  surfaces_.clear();
  surface_indices_.resize(world.get_mesh().surfaces.size(), kNoIndex);
  rows_.clear();

  const Box2 owned_bounds = scan_owned_entities();
  if (owned_bounds.min.x > owned_bounds.max.x) {
    sources_.clear();
    return;
  }
  // A row boundary at the lowest owned entity gives the fewest rows with owned entities.
  origin_ = owned_bounds.get_grown(1 << kRowHeightBits).min;
  const Box2 bounds = owned_bounds.get_grown(kInteractionRangeMm);
  rows_per_surface_ = ((bounds.max.y - origin_.y) >> kRowHeightBits) + 1;
  collect_pedestrians(world.get_mesh(), bounds);
  sort_sources(column_keys_, get_column(bounds.max.x) + 1);
  sort_sources(row_keys_, uint64_t{rows_per_surface_} * surfaces_.size());
  fill_slots(world.get_population(), seed, tick);
}

Box2 NeighborGrid::scan_owned_entities() {
  spawn_point_indices_.clear();
  Box2 bounds;
  for (uint32_t index = 0; index < owned_.size(); ++index) {
    bounds.add_point(get_plane_position(owned_[index]));
    if (owned_[index].get_kind() == EntityKind::kPedestrianSpawnPoint) spawn_point_indices_.push_back(index);
  }
  return bounds;
}

void NeighborGrid::collect_pedestrians(const Mesh& mesh, const Box2& bounds) {
  const size_t source_count = owned_.size() + halo_.size();
  sources_.resize(source_count);
  row_keys_.resize(source_count);
  column_keys_.resize(source_count);
  const Point2 origin = origin_;
  const uint32_t rows_per_surface = rows_per_surface_;
  size_t count = 0;
  uint32_t source = 0;
  for (const std::span<const Entity> entities : {owned_, halo_}) {
    for (const Entity& entity : entities) {
      const Point2 position = get_plane_position(entity);
      if (entity.get_kind() == EntityKind::kPedestrian && bounds.intersects({position, position})) {
        const uint32_t surface = mesh.cells[entity.location].surface;
        if (surface_indices_[surface] == kNoIndex) [[unlikely]] {
          surface_indices_[surface] = surfaces_.size();
          surfaces_.push_back(surface);
        }
        row_keys_[source] =
            surface_indices_[surface] * rows_per_surface + ((position.y - origin.y) >> kRowHeightBits);
        column_keys_[source] = (position.x - origin.x) >> kColumnWidthBits;
        sources_[count++] = source;
      }
      ++source;
    }
  }
  sources_.resize(count);
}

// A stable least-significant-digit radix sort; a region of up to 500 m needs one pass per key.
void NeighborGrid::sort_sources(const std::vector<uint32_t>& keys, uint64_t key_count) {
  if (key_count <= 1) return;
  const int key_bits = static_cast<int>(std::bit_width(key_count - 1));
  const int pass_count = (key_bits + kMaxDigitBits - 1) / kMaxDigitBits;
  const int digit_bits = (key_bits + pass_count - 1) / pass_count;
  const uint32_t digit_mask = (1U << digit_bits) - 1;
  sorted_sources_.resize(sources_.size());
  for (int shift = 0; shift < key_bits; shift += digit_bits) {
    bucket_offsets_.assign(digit_mask + 1, 0);
    for (const uint32_t source : sources_) ++bucket_offsets_[(keys[source] >> shift) & digit_mask];
    std::exclusive_scan(bucket_offsets_.begin(), bucket_offsets_.end(), bucket_offsets_.begin(), 0U);
    for (const uint32_t source : sources_) {
      sorted_sources_[bucket_offsets_[(keys[source] >> shift) & digit_mask]++] = source;
    }
    sources_.swap(sorted_sources_);
  }
}

void NeighborGrid::fill_slots(const Population& population, uint64_t seed, Tick tick) {
  const auto slot_count = static_cast<uint32_t>(sources_.size());
  x_.resize(slot_count + kPaddingCount);
  y_.resize(slot_count + kPaddingCount);
  traits_.resize(slot_count);
  uint32_t row_key = kNoIndex;
  for (uint32_t slot = 0; slot < slot_count; ++slot) {
    const uint32_t source = sources_[slot];
    if (row_keys_[source] != row_key) [[unlikely]] {
      row_key = row_keys_[source];
      if (!rows_.empty()) rows_.back().end = slot;
      rows_.push_back({row_key, surfaces_[row_key / rows_per_surface_], slot, slot_count});
    }
    const Entity& entity = get_source_entity(source);
    const Intent intent = kIntents[entity.heading];
    const int intent_factor = is_under_way(entity, tick) ? 1 : 0;
    x_[slot] = entity.position.x;
    y_[slot] = entity.position.y;
    traits_[slot] = {
        static_cast<int16_t>(entity.vx * kMotionScale + intent.x * intent_factor),
        static_cast<int16_t>(entity.vy * kMotionScale + intent.y * intent_factor),
        static_cast<int16_t>(population.draw_radius_mm(population.cohorts[entity.cohort], seed, entity.id)),
        compute_rank(entity, seed, tick)};
  }
}

std::span<const NeighborGrid::Row> NeighborGrid::find_rows(uint32_t surface, const Box2& box) const {
  const uint32_t surface_index = surface_indices_[surface];
  if (surface_index == kNoIndex) return {};
  const auto get_key = [&](int32_t y) {
    const int32_t row = std::clamp<int32_t>((y - origin_.y) >> kRowHeightBits, 0, rows_per_surface_ - 1);
    return surface_index * rows_per_surface_ + row;
  };
  const auto first = std::ranges::lower_bound(rows_, get_key(box.min.y), {}, &Row::key);
  const uint32_t last_key = get_key(box.max.y);
  return {first, std::find_if(first, rows_.end(), [&](const Row& row) { return row.key > last_key; })};
}

}  // namespace throng
