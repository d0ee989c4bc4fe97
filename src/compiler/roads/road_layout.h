#pragma once

#include <cstdint>
#include <functional>
#include <span>
#include <vector>

#include "compiler/roads/road_closables.h"
#include "compiler/roads/road_endpoints.h"
#include "compiler/roads/road_restrictions.h"
#include "compiler/roads/road_zones.h"

namespace throng {

/// What the compiler knows of the roads before it finds their junctions.
struct RoadMap {
  /// `scenario` has vehicles, and must outlive this object. Throws InputError for a faulty turn restriction.
  RoadMap(const Scenario& scenario, CompileErrors& errors, ThreadPool& pool);
  RoadMap(const RoadMap&) = delete;

  const Scenario& scenario;
  ForbiddenPaths forbidden_paths;
  WayGraph graph;
  RoadEndpoints endpoints;
  RoadClosables closables;
  /// By arc.
  std::vector<LaneBundle> lanes;
};

struct StreetPlan {
  ArcSpan span;
  uint32_t start_junction = 0;
  uint32_t end_junction = 0;
  LaneBundle lanes;
  /// Its junctions are too close for a street, and too large to be one.
  bool is_compressed = false;
};

/// A way through a junction. Each span but the first starts at a node, and each but the last ends at one.
struct JunctionPath {
  std::vector<ArcSpan> spans;
  /// The street at whose start it ends; kNoIndex if it ends at a node.
  uint32_t to_street = kNoIndex;

  /// The spans that lead from a node of the junction to another, for a path that ends at a street.
  std::span<const ArcSpan> get_inner_spans() const {
    return spans.size() < 2 ? std::span<const ArcSpan>() : std::span(spans).subspan(1, spans.size() - 2);
  }

  int32_t measure_length_mm() const;

  bool operator==(const JunctionPath&) const = default;
};

/// The streets between the junctions, and the paths within them.
class RoadLayout {
 public:
  /// `map` must outlive this object.
  RoadLayout(const RoadMap& map, JunctionZones zones, ThreadPool& pool);

  const RoadMap& get_map() const { return *map_; }
  const JunctionZones& get_zones() const { return zones_; }

  /// Sorted by StreetPlan::end_junction.
  std::span<const StreetPlan> get_streets() const { return streets_; }

  bool is_on_roundabout(uint32_t street) const {
    return map_->graph.get_way(streets_[street].span.arc).is_roundabout;
  }

  /// The streets that end at `junction`.
  RoadSlice get_entries(uint32_t junction) const {
    return {first_entries_[junction], first_entries_[junction + 1] - first_entries_[junction]};
  }

  /// In the order of `arc`.
  std::span<const uint32_t> get_arc_streets(uint32_t arc) const { return arc_streets_[arc]; }

  /// The first street of `arc` that starts at or after `offset_mm`, or kNoIndex.
  uint32_t find_next_street(uint32_t arc, int32_t offset_mm) const;

  /// The shortest legal path from `offset_mm` along `first_arc`, which is in a junction, to each street that
  /// it reaches, and through each way within the junction. `first_arc` needs no lanes. No path passes
  /// through `excluded_way`.
  std::vector<JunctionPath> list_paths(uint32_t first_arc, int32_t offset_mm,
                                       uint32_t excluded_way = kNoIndex) const;

  /// Likewise, but also the longer legal paths, up to `max_count` in all. Ascending by length.
  std::vector<JunctionPath> list_all_paths(uint32_t first_arc, int32_t offset_mm, size_t max_count) const;

 private:
  /// Lists the paths by length, but neither lists nor extends one for which `accept(path)` is false.
  std::vector<JunctionPath> search_paths(uint32_t first_arc, int32_t offset_mm,
                                         const std::function<bool(const JunctionPath&)>& accept) const;
  bool is_forbidden(std::span<const ArcSpan> spans, uint32_t next_arc) const;

  const RoadMap* map_;
  JunctionZones zones_;
  std::vector<StreetPlan> streets_;
  /// By junction, and one more.
  std::vector<uint32_t> first_entries_;
  /// By arc.
  std::vector<std::vector<uint32_t>> arc_streets_;
};

/// Adds a warning for each compressed street and each of `overlaps`, which the junctions do not contain.
void check_layout(const RoadLayout& layout, std::span<const WayOverlap> overlaps, CompileErrors& errors);

}  // namespace throng
