#include "model/neighbor_grid.h"

#include <algorithm>
#include <bit>
#include <numeric>

#include "model/model.h"
#include "model/pedestrian.h"

namespace throng {
namespace {

constexpr int kMaxDigitBits = 12;
/// The narrowest column; the order of a row determines how compact the parts of its blocks are.
constexpr int kMinColumnBits = 6;
constexpr int kMaxColumnBits = std::countr_zero<uint32_t>(NeighborGrid::kColumnWidthMm);
/// A multiple of the row height that makes every y positive.
constexpr int32_t kRowOffsetMm = NeighborGrid::kRowHeightMm << 17;
static_assert(kRowOffsetMm > kMaxCoordinateMm + 2 * kInteractionRangeMm &&
              NeighborGrid::kRowHeightMm >= kInteractionRangeMm);

int32_t compute_row(int32_t y) {
  return static_cast<int32_t>(static_cast<uint32_t>(y + kRowOffsetMm) / NeighborGrid::kRowHeightMm);
}

/// By whether the pedestrian is under way, and by heading.
constexpr std::array<std::array<Int16Pair, kHeadingCount>, 2> kIntents = [] {
  std::array<std::array<Int16Pair, kHeadingCount>, 2> intents{};
  for (int heading = 0; heading < kHeadingCount; ++heading) {
    const FloatVector direction = kHeadingVectors[heading];
    intents[1][heading] = make_int16_pair(static_cast<int16_t>(direction.x * kIntentMm * kMotionScale),
                                          static_cast<int16_t>(direction.y * kIntentMm * kMotionScale));
  }
  return intents;
}();

/// A vector of the compiler, which computes both axes with one instruction on every processor.
using Int16x2 = int16_t __attribute__((vector_size(4)));

Int16Pair compute_motion(const Entity& pedestrian, Tick tick) {
  const auto intent =
      std::bit_cast<Int16x2>(kIntents[is_under_way(pedestrian, tick) ? 1 : 0][pedestrian.heading]);
  // A pedestrian that retreats still belongs to the stream of its heading.
  if ((pedestrian.flags & kRetreatingFlag) != 0) [[unlikely]] {
    return std::bit_cast<Int16Pair>(intent);
  }
  const auto step = std::bit_cast<Int16x2>(make_int16_pair(pedestrian.vx, pedestrian.vy));
  return std::bit_cast<Int16Pair>(step * int16_t{kMotionScale} + intent);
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

  if (const size_t capacity = owned.size() + halo.size() + kPaddingCount; items_.size() < capacity) {
    const auto resize_arrays = [&](auto&... arrays) { (arrays.resize(capacity), ...); };
    resize_arrays(items_, next_items_, traits_, x_, wrapped_positions_, motions_, bodies_);
  }
  bounds_ = {};
  add_items<true>(world, seed, tick, owned);
  bounds_ = bounds_.get_grown(kInteractionRangeMm);
  add_items<false>(world, seed, tick, halo);
  sort_items();
  fill_slots();
}

void NeighborGrid::add_other_entity(const Entity& entity, bool is_owned) {
  if (is_owned) other_indices_.push_back(&entity - owned_.data());
  if (entity.get_kind() == EntityKind::kPedestrianSpawnPoint) spawn_points_.push_back(&entity);
}

uint32_t NeighborGrid::add_surface(uint32_t surface) {
  surfaces_.push_back(surface);
  return surface_indices_[surface] = surfaces_.size() - 1;
}

template <bool kIsOwned>
void NeighborGrid::add_items(const World& world, uint64_t seed, Tick tick, std::span<const Entity> entities) {
  const Cell* const cells = world.get_mesh().cells.data();
  const uint32_t* const surface_indices = surface_indices_.data();
  const Population& population = world.get_population();
  const Cohort* const cohorts = population.cohorts.data();
  Box2 bounds = bounds_;
  Item* item = items_.data() + slot_count_;
  Traits* const traits = traits_.data();
  uint32_t next_source = kIsOwned ? 0 : owned_.size();
  for (const Entity& entity : entities) {
    const uint32_t source = next_source++;
    const Point2 position = get_plane_position(entity);
    __builtin_prefetch(&entity + 32);
    if constexpr (kIsOwned) bounds.add_point(position);
    if (!kIsOwned && !bounds.intersects({position, position})) continue;
    if (entity.get_kind() != EntityKind::kPedestrian) [[unlikely]] {
      add_other_entity(entity, kIsOwned);
      continue;
    }
    const uint32_t surface = cells[entity.location].surface;
    uint32_t surface_index = surface_indices[surface];
    if (surface_index == kNoIndex) [[unlikely]] {
      surface_index = add_surface(surface);
    }
    *item++ = {position, surface_index, source};
    traits[source] = {compute_motion(entity, tick),
                      make_int16_pair(population.draw_radius_mm(cohorts[entity.cohort], seed, entity.id),
                                      compute_rank(entity, seed, tick))};
  }
  slot_count_ = item - items_.data();
  bounds_ = bounds;
}

void NeighborGrid::sort_items() {
  const int32_t first_row = first_row_ = compute_row(bounds_.min.y);
  const uint32_t rows_per_surface = rows_per_surface_ = compute_row(bounds_.max.y) - first_row + 1;
#pragma GCC unroll 4
  for (Item& item : std::span(items_).first(slot_count_)) {
    item.key = item.key * rows_per_surface + (compute_row(item.position.y) - first_row);
  }
  // As fine as possible, with no more columns than items or than one pass sorts.
  const uint32_t width_mm = bounds_.max.x - bounds_.min.x + kColumnWidthMm;
  const int column_bits = column_bits_ =
      std::clamp<int>(std::bit_width(width_mm / std::clamp(slot_count_, 1U, 1U << kMaxDigitBits)),
                      kMinColumnBits, kMaxColumnBits);
  const int32_t min_x = get_column_min(bounds_.min.x);
  sort_by_key(((bounds_.max.x - min_x) >> column_bits) + 1, [=](const Item& item) {
    return static_cast<uint32_t>(item.position.x - min_x) >> column_bits;
  });
  sort_by_key(uint64_t{rows_per_surface} * surfaces_.size(), [](const Item& item) { return item.key; });
}

// A stable least-significant-digit radix sort; a region of up to 1 km needs one pass per key.
template <typename KeyFunction>
void NeighborGrid::sort_by_key(uint64_t key_count, const KeyFunction& get_key) {
  if (key_count <= 1) return;
  const int key_bits = static_cast<int>(std::bit_width(key_count - 1));
  const int pass_count = (key_bits + kMaxDigitBits - 1) / kMaxDigitBits;
  const int digit_bits = (key_bits + pass_count - 1) / pass_count;
  const uint32_t digit_mask = (1U << digit_bits) - 1;
  const auto sort_by_digit = [&](auto get_digit) {
    const std::span<const Item> items = std::span(items_).first(slot_count_);
    bucket_offsets_.assign(std::min<uint64_t>(digit_mask + 1, key_count), 0);
    uint32_t* const offsets = bucket_offsets_.data();
#pragma GCC unroll 4
    for (const Item& item : items) ++offsets[get_digit(item)];
    std::exclusive_scan(bucket_offsets_.begin(), bucket_offsets_.end(), bucket_offsets_.begin(), 0U);
    Item* const next_items = next_items_.data();
#pragma GCC unroll 4
    for (const Item& item : items) next_items[offsets[get_digit(item)]++] = item;
    items_.swap(next_items_);
  };
  if (pass_count == 1) return sort_by_digit(get_key);
  for (int shift = 0; shift < key_bits; shift += digit_bits) {
    sort_by_digit([=](const Item& item) { return (get_key(item) >> shift) & digit_mask; });
  }
}

void NeighborGrid::fill_slots() {
  const std::span<const Item> items = std::span(items_).first(slot_count_);
  for (auto row_begin = items.begin(); row_begin != items.end();) {
    const uint32_t key = row_begin->key;
    const auto row_end =
        std::partition_point(row_begin, items.end(), [&](const Item& item) { return item.key == key; });
    rows_.push_back({key, surfaces_[key / rows_per_surface_],
                     static_cast<uint32_t>(row_begin - items.begin()),
                     static_cast<uint32_t>(row_end - items.begin()),
                     compute_row(row_begin->position.y) * kRowHeightMm - kRowOffsetMm});
    row_begin = row_end;
  }
  for (size_t slot = 0; slot < items.size(); ++slot) {
    x_[slot] = items[slot].position.x;
    wrapped_positions_[slot] = wrap_position(items[slot].position);
  }
#pragma GCC unroll 4
  for (size_t slot = 0; slot < items.size(); ++slot) {
    const Traits traits = traits_[items[slot].source];
    motions_[slot] = traits.motion;
    bodies_[slot] = traits.body;
  }
}

std::span<const NeighborGrid::Row> NeighborGrid::find_rows(uint32_t surface, const Box2& box) const {
  const uint32_t surface_index = surface_indices_[surface];
  if (surface_index == kNoIndex) return {};
  const auto get_key = [&](int32_t y) {
    return surface_index * rows_per_surface_ +
           std::clamp(compute_row(y) - first_row_, 0, static_cast<int32_t>(rows_per_surface_) - 1);
  };
  const auto first = std::ranges::lower_bound(rows_, get_key(box.min.y), {}, &Row::key);
  const uint32_t last_key = get_key(box.max.y);
  return {first, std::find_if(first, rows_.end(), [&](const Row& row) { return row.key > last_key; })};
}

}  // namespace throng
