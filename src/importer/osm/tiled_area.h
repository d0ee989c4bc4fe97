#pragma once

#include <memory>

#include "spatial/box_index.h"
#include "spatial/polygon.h"

namespace throng {

/// The rings of `area` that meet `box`, cut off at it, as an operand for the overlays of scenario/area.h.
/// Linear in the size of `area`.
Area clip_area(const Area& area, const Box2& box);

/// A large area in small tiles, so that an overlay with a small area does not depend on its size.
class TiledArea {
 public:
  /// `area`, shrunk by `inset_mm`, which is under a metre.
  explicit TiledArea(const Area& area, double inset_mm = 0);

  /// The polygons of the tiles that meet `box`.
  Area list_polygons(const Box2& box) const;

 private:
  void add_tiles(const Area& area, const Box2& box, double inset_mm);

  std::vector<Area> tiles_;
  std::unique_ptr<BoxIndex> index_;
};

}  // namespace throng
