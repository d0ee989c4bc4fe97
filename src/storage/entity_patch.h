#pragma once

#include <array>
#include <cstddef>
#include <utility>

#include "base/bytes.h"
#include "world/entity.h"

// A patch is the field-by-field difference between a predicted entity and the actual one. A sequence of
// patches is stored as one column of change masks, and one column of wrapping differences per field.

namespace throng {

struct EntityField {
  size_t offset;
  size_t size;
};

/// Every byte of Entity, in the order of the mask bits. The first seven, which change most often, fit one
/// mask byte.
inline constexpr std::array<EntityField, 15> kEntityFields = {{{offsetof(Entity, vx), 2},
                                                               {offsetof(Entity, vy), 2},
                                                               {offsetof(Entity, heading), 1},
                                                               {offsetof(Entity, stall), 1},
                                                               {offsetof(Entity, location), 4},
                                                               {offsetof(Entity, position.z), 4},
                                                               {offsetof(Entity, progress), 4},
                                                               {offsetof(Entity, timer), 4},
                                                               {offsetof(Entity, flags), 1},
                                                               {offsetof(Entity, speed), 2},
                                                               {offsetof(Entity, position.x), 4},
                                                               {offsetof(Entity, position.y), 4},
                                                               {offsetof(Entity, stage), 1},
                                                               {offsetof(Entity, cohort), 2},
                                                               {offsetof(Entity, id), 4}}};

/// The field columns, then the mask column.
inline constexpr size_t kPatchColumnCount = kEntityFields.size() + 1;

class PatchWriter {
 public:
  void add_patch(const Entity& predicted, const Entity& actual);

  /// Appends the patches added since the last call.
  void flush_patches(Bytes& output);

 private:
  std::array<Bytes, kPatchColumnCount> columns_;
};

class PatchReader {
 public:
  /// Reads the columns of `patch_count` patches; the reader's input must outlive their use.
  void read_columns(ByteReader& reader, size_t patch_count);

  /// Turns the prediction `entity` into the actual entity of the next patch.
  void apply_patch(Entity& entity);

 private:
  std::array<Bytes, kPatchColumnCount> buffers_;
  std::vector<ByteReader> columns_;
};

}  // namespace throng
