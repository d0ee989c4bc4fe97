#include "storage/entity_changes.h"

#include "entity/highway_options.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "storage/entity_changes.cpp"
#include <hwy/foreach_target.h>
// foreach_target.h must precede the per-target headers.
#include <cstring>

#include "entity/entity_loads-inl.h"
#include "storage/compression.h"
#include "storage/entity_codec.h"

HWY_BEFORE_NAMESPACE();
namespace throng::HWY_NAMESPACE {
namespace {

constexpr size_t kWordCount = sizeof(Entity) / sizeof(int32_t);
constexpr size_t kXWord = offsetof(Entity, position.x) / sizeof(int32_t);
constexpr size_t kYWord = offsetof(Entity, position.y) / sizeof(int32_t);
constexpr size_t kVelocityWord = offsetof(Entity, vx) / sizeof(int32_t);

/// The 32-bit words of one entity in each lane.
struct EntityWords {
  I32 words[kWordCount];
};

template <typename IndexFunction>
HWY_INLINE EntityWords load_words(const Entity* entities, const IndexFunction& get_index) {
  const auto load_from_word = [&](size_t word) HWY_ATTR {
    return load_quads([&](size_t lane) -> const void* {
      return reinterpret_cast<const uint8_t*>(entities + get_index(lane)) + word * sizeof(int32_t);
    });
  };
  const Quads low = load_from_word(0);
  const Quads middle = load_from_word(4);
  const Quads high = load_from_word(6);
  return {{low.first, low.second, low.third, low.fourth, middle.first, middle.second, middle.third,
           middle.fourth, high.third, high.fourth}};
}

/// Turns `previous` into what a decoder has before the patches: the low bytes of the change of velocity are
/// added, and it has moved by the next velocity. Returns those two bytes in each lane.
HWY_INLINE I32 predict_words(EntityWords& previous, const EntityWords& next) {
  const I32 velocity = next.words[kVelocityWord];
  const I16 low_bytes = hn::ShiftLeft<8>(to_halves(velocity) - to_halves(previous.words[kVelocityWord]));
  previous.words[kVelocityWord] =
      to_pairs(to_halves(previous.words[kVelocityWord]) + hn::ShiftRight<8>(low_bytes));
  previous.words[kXWord] += hn::ShiftRight<16>(hn::ShiftLeft<16>(velocity));
  previous.words[kYWord] += hn::ShiftRight<16>(velocity);
  return hn::ShiftRight<8>(to_pairs(low_bytes) & set_i32(0xFFFF)) | hn::ShiftRight<16>(to_pairs(low_bytes));
}

/// Finds the changes of velocity, and the entities that need patches.
class MotionComparer {
 public:
  MotionComparer(const Entity* previous, const Entity* next, size_t survivor_count, EntityChanges& changes)
      : previous_(previous),
        next_(next),
        bitmap_(grow_buffer(changes.bitmap_buffer, survivor_count / 8 + 2 * sizeof(uint64_t))),
        wide_changes_(grow_buffer(changes.wide_changes, survivor_count + kPartLaneCount)),
        patched_indices_(grow_buffer(changes.patched_indices, survivor_count + kPartLaneCount)),
        patched_survivor_indices_(
            grow_buffer(changes.patched_survivor_indices, survivor_count + kPartLaneCount)) {}

  size_t get_change_count() const { return change_count_; }
  size_t get_patch_count() const { return patch_count_; }

  /// The entities from `begin` to `end` are the next survivors.
  HWY_INLINE void compare_survivors(size_t begin, size_t end) {
    for (; begin + kPartLaneCount <= end; begin += kPartLaneCount) {
      prefetch_entities(previous_ + begin, kPartLaneCount);
      compare_lanes(begin, kPartLaneCount, [](size_t lane) { return lane; });
    }
    if (begin < end)
      compare_lanes(begin, end - begin, [&](size_t lane) { return std::min(lane, end - begin - 1); });
  }

 private:
  template <typename IndexFunction>
  HWY_INLINE void compare_lanes(size_t begin, size_t count, const IndexFunction& get_index) {
    EntityWords predicted = load_words(previous_ + begin, get_index);
    const EntityWords next = load_words(next_ + begin, get_index);
    const I32 velocity_changes = predict_words(predicted, next);
    I32 differences = hn::Zero(kI32);
#pragma GCC unroll 10
    for (size_t word = 0; word < kWordCount; ++word) differences |= predicted.words[word] ^ next.words[word];

    const Mask32 is_used = hn::FirstN(kI32, count);
    const LanePacker patched(hn::AndNot(differences == hn::Zero(kI32), is_used));
    patched.store_indices(set_i32(static_cast<int32_t>(begin)), patched_indices_ + patch_count_);
    patched.store_indices(set_i32(static_cast<int32_t>(survivor_count_)),
                          patched_survivor_indices_ + patch_count_);
    patch_count_ += patched.count_lanes();

    const Mask32 is_changed = hn::AndNot(velocity_changes == hn::Zero(kI32), is_used);
    const LanePacker changed(is_changed);
    changed.store_packed(velocity_changes, wide_changes_ + change_count_);
    change_count_ += changed.count_lanes();
    pending_bits_ |= uint64_t{get_lane_set(kI32, is_changed)} << (survivor_count_ % 8);
    std::memcpy(bitmap_ + survivor_count_ / 8, &pending_bits_, sizeof(pending_bits_));
    pending_bits_ >>= (survivor_count_ % 8 + count) / 8 * 8;
    survivor_count_ += count;
  }

  const Entity* previous_;
  const Entity* next_;
  uint8_t* bitmap_;
  int32_t* wide_changes_;
  int32_t* patched_indices_;
  int32_t* patched_survivor_indices_;
  size_t survivor_count_ = 0;
  size_t change_count_ = 0;
  size_t patch_count_ = 0;
  /// Of the bitmap's incomplete byte.
  uint64_t pending_bits_ = 0;
};

HWY_INLINE void append_lanes(const LanePacker& packer, I32 values, std::vector<uint32_t>& output) {
  int32_t packed[kPartLaneCount];
  packer.store_packed(values, packed);
  output.insert(output.end(), packed, packed + packer.count_lanes());
}

/// Adds the fields in which the first `patch_count` patched entities differ from their prediction.
void add_patches(const Entity* previous, const Entity* next_entities, size_t patch_count,
                 EntityChanges& changes) {
  std::fill_n(changes.patched_indices.data() + patch_count, kPartLaneCount, 0);
  for (size_t first = 0; first < patch_count; first += kPartLaneCount) {
    const auto get_index = [indices = &changes.patched_indices[first]](size_t lane) { return indices[lane]; };
    EntityWords predicted = load_words(previous, get_index);
    const EntityWords next = load_words(next_entities, get_index);
    predict_words(predicted, next);
    const Mask32 is_used = hn::FirstN(kI32, std::min(patch_count - first, kPartLaneCount));
#pragma GCC unroll 16
    for (size_t index = 0; index < kEntityFields.size(); ++index) {
      const EntityField& field = kEntityFields[index];
      const size_t word = field.get_offset() / sizeof(int32_t);
      const auto low_bit_count = static_cast<int>(8 * (field.get_offset() % sizeof(int32_t)));
      const auto other_bit_count = static_cast<int>(32 - 8 * field.get_size());
      const I32 unwrapped = hn::ShiftRightSame(next.words[word], low_bit_count) -
                            hn::ShiftRightSame(predicted.words[word], low_bit_count);
      const I32 difference =
          hn::ShiftRightSame(hn::ShiftLeftSame(unwrapped, other_bit_count), other_bit_count);
      const Mask32 is_patched = hn::AndNot(difference == hn::Zero(kI32), is_used);
      if (hn::AllFalse(kI32, is_patched)) continue;
      const LanePacker packer(is_patched);
      SparseColumn& column = changes.patches[index];
      append_lanes(packer, hn::LoadU(kI32, &changes.patched_survivor_indices[first]), column.indices);
      // As encode_zigzag.
      append_lanes(packer, hn::ShiftLeft<1>(difference) ^ hn::ShiftRight<31>(difference), column.values);
    }
  }
}

}  // namespace

void find_target_changes(std::span<const Entity> previous, std::span<const Entity> next,
                         std::span<const uint32_t> departed_indices, EntityChanges& changes) {
  const size_t survivor_count = previous.size() - departed_indices.size();
  MotionComparer comparer(previous.data(), next.data(), survivor_count, changes);
  for (size_t run = 0, begin = 0; run <= departed_indices.size(); ++run) {
    const size_t end = run < departed_indices.size() ? departed_indices[run] : previous.size();
    comparer.compare_survivors(begin, end);
    begin = end + 1;
  }
  changes.bitmap = ByteSpan(changes.bitmap_buffer).first((survivor_count + 7) / 8);
  const std::span narrow_changes(grow_buffer(changes.change_buffer, comparer.get_change_count()),
                                 comparer.get_change_count());
  const int32_t* const wide_changes = changes.wide_changes.data();
  for (size_t index = 0; index < narrow_changes.size(); ++index)
    narrow_changes[index] = static_cast<uint16_t>(wide_changes[index]);
  changes.velocity_changes = view_array_bytes(narrow_changes);
  add_patches(previous.data(), next.data(), comparer.get_patch_count(), changes);
}

}  // namespace throng::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace throng {

HWY_EXPORT(find_target_changes);

void find_changes(std::span<const Entity> previous, std::span<const Entity> next,
                  std::span<const uint32_t> departed_indices, EntityChanges& changes) {
  // An exception may have kept the previous patches from being flushed.
  for (SparseColumn& column : changes.patches) column.clear_values();
  HWY_DYNAMIC_DISPATCH(find_target_changes)(previous, next, departed_indices, changes);
}

}  // namespace throng
#endif
