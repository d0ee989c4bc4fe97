#include "compiler/space/outline.h"

#include <map>
#include <unordered_map>
#include <utility>

#include "spatial/plane_geometry.h"
#include "spatial/triangulation.h"

namespace throng {
namespace {

using Kind = SegmentTag::Kind;
using Fragments = std::span<const PlanarGraph::Fragment>;

/// Numbers the sets of rings that contain a face. Set 0 is empty.
class CoverTable {
 public:
  struct Cover {
    std::vector<SegmentTag> rings;
    bool has_floor = false;
    /// Index into the area sets, or kNoIndex when the face is not walkable.
    uint32_t region = kNoIndex;
  };

  explicit CoverTable(std::vector<std::vector<uint32_t>>& area_sets) : area_sets_(area_sets) {
    add_cover({});
  }

  const Cover& get_cover(uint32_t cover) const { return covers_[cover]; }

  /// The cover on the other side of the coincident `fragments`.
  uint32_t cross_fragments(uint32_t cover, Fragments fragments) {
    for (const PlanarGraph::Fragment& fragment : fragments) {
      if (fragment.tag.kind <= Kind::kArea) cover = toggle_ring(cover, fragment.tag);
    }
    return cover;
  }

 private:
  uint32_t toggle_ring(uint32_t cover, const SegmentTag& ring) {
    const uint64_t key = uint64_t{cover} << 32 | ring.index << 2 | static_cast<uint32_t>(ring.kind);
    const auto [transition, is_new] = transitions_.try_emplace(key);
    if (is_new) {
      std::vector<SegmentTag> rings;
      std::ranges::set_symmetric_difference(covers_[cover].rings, std::span(&ring, 1),
                                            std::back_inserter(rings));
      transition->second = add_cover(rings);
    }
    return transition->second;
  }

  uint32_t add_cover(const std::vector<SegmentTag>& rings) {
    const auto [entry, is_new] = cover_indices_.try_emplace(rings, covers_.size());
    if (!is_new) return entry->second;
    const auto has_kind = [&](Kind kind) { return std::ranges::count(rings, kind, &SegmentTag::kind) > 0; };
    Cover& cover = covers_.emplace_back(Cover{rings, has_kind(Kind::kFloor)});
    if ((cover.has_floor || has_kind(Kind::kLanding)) && !has_kind(Kind::kCutout)) {
      std::vector<uint32_t> areas;
      for (const SegmentTag& ring : rings) {
        if (ring.kind == Kind::kArea) areas.push_back(ring.index);
      }
      cover.region = region_indices_.try_emplace(areas, area_sets_.size()).first->second;
      if (cover.region == area_sets_.size()) area_sets_.push_back(areas);
    }
    return entry->second;
  }

  std::vector<std::vector<uint32_t>>& area_sets_;
  std::vector<Cover> covers_;
  std::map<std::vector<SegmentTag>, uint32_t> cover_indices_;
  std::map<std::vector<uint32_t>, uint32_t> region_indices_;
  std::unordered_map<uint64_t, uint32_t> transitions_;
};

std::vector<Fragments> group_coincident_fragments(Fragments fragments) {
  std::vector<Fragments> groups;
  for (size_t begin = 0, end = 1; begin < fragments.size(); ++end) {
    if (end == fragments.size() || fragments[end].from != fragments[begin].from ||
        fragments[end].to != fragments[begin].to) {
      groups.push_back(fragments.subspan(begin, end - begin));
      begin = end;
    }
  }
  return groups;
}

/// The covers left and right of each group, at 2 * index and 2 * index + 1, by a flood fill from outside.
std::vector<uint32_t> compute_side_covers(const PlanarGraph& graph, std::span<const Fragments> groups,
                                          CoverTable& table) {
  Triangulation triangulation(graph.vertices);
  for (uint32_t index = 0; index < groups.size(); ++index) {
    triangulation.insert_constraint(groups[index][0].from, groups[index][0].to, index);
  }
  std::vector<uint32_t> side_covers(2 * groups.size());
  std::vector<uint32_t> covers(triangulation.get_edge_count() / 3, kNoIndex);
  std::vector<uint32_t> stack = {triangulation.get_outer_triangle()};
  covers[stack[0]] = 0;
  while (!stack.empty()) {
    const uint32_t triangle = stack.back();
    stack.pop_back();
    for (uint32_t edge = 3 * triangle; edge < 3 * triangle + 3; ++edge) {
      const uint32_t label = triangulation.get_label(edge);
      const uint32_t twin = triangulation.get_twin(edge);
      if (label != kNoIndex) side_covers[label] = covers[triangle];
      if (twin == kNoIndex || covers[twin / 3] != kNoIndex) continue;
      covers[twin / 3] =
          label == kNoIndex ? covers[triangle] : table.cross_fragments(covers[triangle], groups[label / 2]);
      stack.push_back(twin / 3);
    }
  }
  return side_covers;
}

void add_edge(const PlanarGraph& graph, Fragments fragments, const CoverTable::Cover& left,
              const CoverTable::Cover& right, Outline& outline) {
  Outline::Edge edge{fragments[0].from, fragments[0].to, {left.region, right.region}};
  const bool is_walkable = left.region != kNoIndex || right.region != kNoIndex;
  bool is_constraint = false;
  for (const PlanarGraph::Fragment& fragment : fragments) {
    const SegmentTag& tag = fragment.tag;
    const Segment segment{graph.vertices[edge.from], graph.vertices[edge.to], tag};
    if (tag.kind == Kind::kDoor) {
      is_constraint = true;
    } else if (tag.kind == Kind::kFloor && left.has_floor && right.has_floor) {
      outline.closed_cracks.push_back(segment);
    } else if (tag.kind == Kind::kMouth) {
      edge.is_mouth = true;
      outline.mouths.push_back(segment);
    } else if (tag.kind == Kind::kLandingFront && !left.has_floor && !right.has_floor) {
      outline.unsupported_landings.push_back(segment);
    }
  }
  if (is_walkable && (left.region != right.region || is_constraint)) outline.edges.push_back(edge);
}

/// Joins the straight walls that the corners of a landing split. Each wall has the walkable side on its left.
void join_short_walls(Outline& outline) {
  constexpr double kMaxLengthMm = 20;
  std::vector<uint32_t> degrees(outline.vertices.size());
  std::vector<uint32_t> outgoing_walls(outline.vertices.size(), kNoIndex);
  for (uint32_t index = 0; index < outline.edges.size(); ++index) {
    const Outline::Edge& edge = outline.edges[index];
    ++degrees[edge.from];
    ++degrees[edge.to];
    if (edge.is_wall()) outgoing_walls[edge.from] = index;
  }
  for (Outline::Edge& edge : outline.edges) {
    while (edge.from != edge.to && edge.is_wall() && degrees[edge.to] == 2 &&
           outgoing_walls[edge.to] != kNoIndex) {
      Outline::Edge& next = outline.edges[outgoing_walls[edge.to]];
      const Point2& start = outline.vertices[edge.from];
      const Point2& middle = outline.vertices[edge.to];
      const Point2& end = outline.vertices[next.to];
      if (compute_orientation(start, middle, end) != 0 ||
          compute_distance(start, end) > kMaxConstraintLengthMm ||
          std::min(compute_distance(start, middle), compute_distance(middle, end)) > kMaxLengthMm) {
        break;
      }
      edge.to = std::exchange(next.to, next.from);
    }
  }
  std::erase_if(outline.edges, [](const Outline::Edge& edge) { return edge.from == edge.to; });
}

void remove_unused_vertices(Outline& outline) {
  std::vector<uint32_t> new_indices(outline.vertices.size(), kNoIndex);
  for (const Outline::Edge& edge : outline.edges) new_indices[edge.from] = new_indices[edge.to] = 0;
  uint32_t count = 0;
  for (uint32_t vertex = 0; vertex < outline.vertices.size(); ++vertex) {
    if (new_indices[vertex] == kNoIndex) continue;
    outline.vertices[count] = outline.vertices[vertex];
    new_indices[vertex] = count++;
  }
  outline.vertices.resize(count);
  for (Outline::Edge& edge : outline.edges) {
    edge.from = new_indices[edge.from];
    edge.to = new_indices[edge.to];
  }
}

}  // namespace

Outline extract_outline(const PlanarGraph& graph) {
  Outline outline{.vertices = graph.vertices};
  CoverTable table(outline.area_sets);
  const std::vector<Fragments> groups = group_coincident_fragments(graph.fragments);
  const std::vector<uint32_t> covers = compute_side_covers(graph, groups, table);
  for (size_t index = 0; index < groups.size(); ++index) {
    add_edge(graph, groups[index], table.get_cover(covers[2 * index]), table.get_cover(covers[2 * index + 1]),
             outline);
  }
  for (Outline::Edge& edge : outline.edges) {
    if (edge.regions[0] != kNoIndex) continue;
    std::swap(edge.from, edge.to);
    std::swap(edge.regions[0], edge.regions[1]);
  }
  join_short_walls(outline);
  remove_unused_vertices(outline);
  return outline;
}

}  // namespace throng
