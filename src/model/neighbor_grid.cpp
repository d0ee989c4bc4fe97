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

struct Intent {
  int16_t x;
  int16_t y;
};

/// By whether the pedestrian is under way, and by heading.
constexpr std::array<std::array<Intent, kHeadingCount>, 2> kIntents = [] {
  std::array<std::array<Intent, kHeadingCount>, 2> intents{};
  for (int heading = 0; heading < kHeadingCount; ++heading) {
    intents[1][heading] = {static_cast<int16_t>(kHeadingVectors[heading].x * kIntentMm * kMotionScale),
                           static_cast<int16_t>(kHeadingVectors[heading].y * kIntentMm * kMotionScale)};
  }
  return intents;
}();

Int16Pair compute_motion(const Entity& pedestrian, Tick tick) {
  const Intent intent = kIntents[is_under_way(pedestrian, tick) ? 1 : 0][pedestrian.heading];
  // A pedestrian that retreats still belongs to the stream of its heading.
  const int scale = (pedestrian.flags & kRetreatingFlag) != 0 ? 0 : kMotionScale;
  return make_int16_pair(pedestrian.vx * scale + intent.x, pedestrian.vy * scale + intent.y);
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
    resize_arrays(records_, order_, next_order_, sources_, x_, y_, wrapped_positions_, motions_, bodies_);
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
    const int32_t radius_mm =
        is_radius_uniform ? max_radius_mm
                          : population.draw_radius_mm(population.cohorts[entity->cohort], seed, entity->id);
    *record++ = {position, compute_motion(*entity, tick),
                 make_int16_pair(radius_mm, compute_rank(*entity, seed, tick)), surface_indices[surface],
                 source};
  }
  bounds_ = bounds;
  slot_count_ = record - records_.data();
}

void NeighborGrid::sort_records() {
  const int32_t first_row = first_row_ = compute_row(bounds_.min.y);
  const uint32_t rows_per_surface = rows_per_surface_ = compute_row(bounds_.max.y) - first_row + 1;
  for (Record& record : std::span(records_).first(slot_count_)) {
    record.key = record.key * rows_per_surface + (compute_row(record.position.y) - first_row);
  }
  // As fine as possible, with no more columns than records or than one pass sorts.
  const uint32_t width_mm = bounds_.max.x - bounds_.min.x + kColumnWidthMm;
  const int column_bits = column_bits_ =
      std::clamp<int>(std::bit_width(width_mm / std::clamp(slot_count_, 1U, 1U << kMaxDigitBits)),
                      kMinColumnBits, kMaxColumnBits);
  const int32_t min_x = get_column_min(bounds_.min.x);
  std::iota(order_.begin(), order_.begin() + slot_count_, 0);
  sort_by_key(((bounds_.max.x - min_x) >> column_bits) + 1, [=](const Record& record) {
    return static_cast<uint32_t>(record.position.x - min_x) >> column_bits;
  });
  sort_by_key(uint64_t{rows_per_surface} * surfaces_.size(), [](const Record& record) { return record.key; });
}

// A stable least-significant-digit radix sort; a region of up to 1 km needs one pass per key.
template <typename KeyFunction>
void NeighborGrid::sort_by_key(uint64_t key_count, const KeyFunction& get_key) {
  if (key_count <= 1) return;
  const int key_bits = static_cast<int>(std::bit_width(key_count - 1));
  const int pass_count = (key_bits + kMaxDigitBits - 1) / kMaxDigitBits;
  const int digit_bits = (key_bits + pass_count - 1) / pass_count;
  const uint32_t digit_mask = (1U << digit_bits) - 1;
  const std::span<const Record> records = std::span(records_).first(slot_count_);
  const auto sort_by_digit = [&](auto get_digit) {
    bucket_offsets_.assign(std::min<uint64_t>(digit_mask + 1, key_count), 0);
    uint32_t* const offsets = bucket_offsets_.data();
    for (const Record& record : records) ++offsets[get_digit(record)];
    std::exclusive_scan(bucket_offsets_.begin(), bucket_offsets_.end(), bucket_offsets_.begin(), 0U);
    uint32_t* const next_order = next_order_.data();
    for (const uint32_t index : std::span(order_).first(records.size())) {
      next_order[offsets[get_digit(records[index])]++] = index;
    }
    order_.swap(next_order_);
  };
  if (pass_count == 1) return sort_by_digit(get_key);
  for (int shift = 0; shift < key_bits; shift += digit_bits) {
    sort_by_digit([=](const Record& record) { return (get_key(record) >> shift) & digit_mask; });
  }
}

void NeighborGrid::fill_slots() {
  const uint32_t count = slot_count_;
  const uint32_t* const order = order_.data();
  const Record* const records = records_.data();
  uint32_t row_key = kNoIndex;
  for (uint32_t slot = 0; slot < count; ++slot) {
    const Record record = records[order[slot]];
    if (record.key != row_key) [[unlikely]] {
      row_key = record.key;
      if (!rows_.empty()) rows_.back().end = slot;
      rows_.push_back({row_key, surfaces_[row_key / rows_per_surface_], slot, count,
                       compute_row(record.position.y) * kRowHeightMm - kRowOffsetMm});
    }
    x_[slot] = record.position.x;
    y_[slot] = record.position.y;
    motions_[slot] = record.motion;
    bodies_[slot] = record.body;
    sources_[slot] = record.source;
  }
  for (size_t slot = 0; slot < count; ++slot) wrapped_positions_[slot] = wrap_position({x_[slot], y_[slot]});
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
