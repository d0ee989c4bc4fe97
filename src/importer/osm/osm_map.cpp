#include "importer/osm/osm_map.h"

#include <osmium/index/map/flex_mem.hpp>
#include <osmium/io/gzip_compression.hpp>
#include <osmium/io/pbf_input.hpp>
#include <osmium/io/xml_input.hpp>
#include <set>
#include <unordered_set>

#include "base/error.h"
#include "base/number_text.h"
#include "importer/osm/area_assembly.h"
#include "importer/osm/bzip2_input.h"
#include "importer/osm/object_versions.h"
#include "importer/osm/osm_bounds.h"
#include "importer/osm/osm_tags.h"
#include "importer/osm/overpass_xml.h"
#include "importer/osm/restriction_tags.h"
#include "scenario/coordinate_converter.h"
#include "scenario/scenario_limits.h"
#include "scenario/text.h"
#include "spatial/plane_geometry.h"

namespace throng {
namespace {

/// Leaves room within the scenario format's extent for the widths of the streets.
constexpr int32_t kMaxCenterDistanceMm = 90'000'000;
constexpr double kMarginDegrees = 0.005;
constexpr size_t kInitialBufferSize = 1 << 16;

using LocationIndex = osmium::index::map::FlexMem<osmium::unsigned_object_id_type, osmium::Location>;

bool has_all_nodes(const osmium::Way& way) {
  return std::ranges::all_of(way.nodes(),
                             [](const osmium::NodeRef& node) { return node.location().valid(); });
}

/// A way of an area's outline; `way` is null if the extract lacks it.
struct AreaMember {
  const osmium::Way* way = nullptr;
  RingPiece::Role role = RingPiece::Role::kUnknown;
};

/// Reads relations, nodes and ways in a pass each, so that the file's order does not matter.
class MapReader {
 public:
  // With an absolute path, libosmium cannot take the name for a URL or for standard input.
  MapReader(const std::filesystem::path& path, ImportSummary& summary)
      : file_(convert_to_lower_case(std::filesystem::absolute(path).string())), summary_(summary) {
    // The format comes from the suffix in lower case.
    file_.filename(std::filesystem::absolute(path).string());
    register_bzip2_input();
    if (file_.format() == osmium::io::file_format::json || file_.format() == osmium::io::file_format::unknown)
      throw InputError("expected .osm.pbf, .osm, .osm.gz or .osm.bz2; from Overpass, request [out:xml]");
    if (file_.format() == osmium::io::file_format::xml) xml_ = normalize_overpass_xml(file_);
    if (xml_) file_ = osmium::io::File(xml_->data(), xml_->size(), "osm");
  }

  OsmMap read_map() {
    const ObjectVersions versions(file_);
    read_objects<osmium::Relation>(versions,
                                   [&](const osmium::Relation& relation) { keep_relation(relation); });
    read_objects<osmium::Node>(versions, [&](const osmium::Node& node) { keep_node(node); });
    for (LocationIndex& index : locations_) index.sort();
    read_objects<osmium::Way>(versions, [&](osmium::Way& way) { keep_way(way); });
    if (!bounds_.valid()) throw InputError("the extract has no street, path or square with coordinates");
    const auto compute_middle = [](double min, double max) { return std::round((min + max) * 500) / 1000; };
    map_.frame.is_geographic = 1;
    map_.frame.origin_longitude = compute_middle(bounds_.left(), bounds_.right());
    map_.frame.origin_latitude = compute_middle(bounds_.bottom(), bounds_.top());
    converter_.emplace(map_.frame);

    for (const osmium::Way& way : objects_.select<osmium::Way>()) add_way(way);
    for (const osmium::Relation& relation : objects_.select<osmium::Relation>()) add_multipolygon(relation);
    add_nodes();
    map_.bounds = project_bounds(declared_bounds_, map_.frame);
    return std::move(map_);
  }

 private:
  /// Calls `handler` for each object of the type `Object` that is neither superseded nor deleted.
  template <typename Object, typename Handler>
  void read_objects(const ObjectVersions& versions, const Handler& handler) {
    osmium::io::Reader reader(file_, osmium::osm_entity_bits::from_item_type(Object::itemtype));
    declared_bounds_ = reader.header().boxes();
    while (osmium::memory::Buffer buffer = reader.read()) {
      for (Object& object : buffer.select<Object>()) {
        if (versions.is_superseded(object)) {
          read_tags(object).add_note("ignored: all but the newest version of an object");
        } else if (!object.visible()) {
          read_tags(object).add_note("left out: deleted objects");
        } else {
          handler(object);
        }
      }
    }
    reader.close();
  }

  TagReader read_tags(const osmium::OSMObject& object) const { return {object, summary_}; }

  /// Returns the offset of the copy in `objects_`.
  size_t keep_object(const osmium::OSMObject& object) {
    objects_.add_item(object);
    return objects_.commit();
  }

  void keep_relation(const osmium::Relation& relation) {
    const TagReader tags = read_tags(relation);
    std::ranges::copy(parse_restriction(relation, tags), std::back_inserter(map_.restrictions));
    if (!tags.has_value("type", {"multipolygon"}) || !get_area_kind(tags)) return;
    keep_object(relation);
    for (const osmium::RelationMember& member : relation.members()) {
      if (member.type() == osmium::item_type::way) member_ids_.insert(member.ref());
    }
  }

  void keep_node(const osmium::Node& node) {
    if (node.location().valid()) locations_[node.id() < 0].set(node.positive_id(), node.location());
    if (node.tags().empty()) return;
    const TagReader tags = read_tags(node);
    if (const std::optional<double> elevation_m = convert_to_number<double>(tags.get_value("ele")))
      elevations_m_[node.id()] = *elevation_m;
    if (!tags.find_key({"barrier", "entrance", "door", "highway", "level", "repeat_on", "noexit"}).empty() ||
        get_terminal_kind(tags))
      keep_object(node);
  }

  void keep_way(osmium::Way& way) {
    const TagReader tags = read_tags(way);
    if (tags.has_value("indoor", {"room"}))
      tags.add_note("left out: indoor rooms, except the ways through them");
    const bool is_walkable = member_ids_.contains(way.id()) || is_route(tags) || get_area_kind(tags);
    if (!(is_walkable || is_fence(tags) || get_terminal_kind(tags))) return;
    if (way.nodes().empty()) return tags.add_note("left out: ways without a list of nodes");
    // Overpass may print a way without its tags, and again with them.
    if (const auto kept = way_offsets_.find(way.id());
        kept != way_offsets_.end() &&
        (way.tags().empty() || !objects_.get<osmium::Way>(kept->second).tags().empty()))
      return;
    for (osmium::NodeRef& node : way.nodes()) {
      // Overpass's "out geom" gives the locations inline, and no IDs for the nodes of a relation's members.
      if (!node.location().valid())
        node.set_location(locations_[node.ref() < 0].get_noexcept(node.positive_ref()));
      if (node.ref() == 0 && node.location().valid())
        node.set_ref(int64_t{node.y()} * (int64_t{1} << 32) + node.x());
      if (is_walkable) bounds_.extend(node.location());
    }
    way_offsets_[way.id()] = keep_object(way);
  }

  /// Terminals and fences may lie far from the streets.
  bool is_near_streets(const osmium::Location& location) const {
    return location.valid() &&
           std::max({bounds_.left() - location.lon(), location.lon() - bounds_.right(),
                     bounds_.bottom() - location.lat(), location.lat() - bounds_.top()}) < kMarginDegrees;
  }

  Point2 convert_location(const osmium::Location& location) const {
    const std::optional<Point2> point = converter_->convert_to_world({location.lon(), location.lat()});
    if (!point || std::max(std::abs(point->x), std::abs(point->y)) > kMaxCenterDistanceMm) {
      throw InputError(
          "the streets span ({}, {}) to ({}, {}), beyond the limit of {} km; cut out a smaller extract",
          bounds_.left(), bounds_.bottom(), bounds_.right(), bounds_.top(),
          2 * kMaxCenterDistanceMm / 1'000'000);
    }
    return *point;
  }

  void add_way(const osmium::Way& way) {
    const TagReader tags = read_tags(way);
    add_terminal(tags, way.nodes()[0].location());
    const bool is_ring = way.nodes().size() > 3 && way.is_closed();
    if (is_fence(tags)) {
      for (OsmWay& run : split_way(way))
        map_.fences.push_back({tags.read_floors().min, std::move(run.points), std::move(run.node_ids)});
    }
    // The outline of an area with missing nodes is also a way, which ends in exits.
    if ((is_ring && get_area_kind(tags) && add_area(tags, {{&way, RingPiece::Role::kOuter}})) ||
        !is_route(tags))
      return;
    const std::optional<WayProperties> properties = parse_way_tags(tags);
    if (!properties) return;
    const bool is_open = properties->is_walkable || properties->road;
    if (is_open && !has_all_nodes(way))
      tags.add_note("assumed: a way leaves the extract where its nodes are missing");
    for (OsmWay& run : split_way(way)) {
      run.properties = *properties;
      // On steps between floors, the floors determine the direction.
      if (properties->kind == WayProperties::Kind::kSteps && properties->incline == 0 &&
          properties->floors.min == properties->floors.max)
        run.properties.incline = infer_incline(run);
      // Pedestrians may cross a road that they must not follow.
      if (!properties->is_walkable && !tags.has_value("foot", {"use_sidepath"}))
        map_.closed_ways.push_back(run);
      if (is_open) map_.ways.push_back(std::move(run));
    }
  }

  /// WayProperties::incline from the `ele` tags of the first and the last node of `run`.
  int infer_incline(const OsmWay& run) const {
    const auto start = elevations_m_.find(run.node_ids.front());
    const auto end = elevations_m_.find(run.node_ids.back());
    if (start == elevations_m_.end() || end == elevations_m_.end()) return 0;
    return static_cast<int>(end->second > start->second) - static_cast<int>(end->second < start->second);
  }

  /// The runs of the nodes that have a location.
  std::vector<OsmWay> split_way(const osmium::Way& way) const {
    std::vector<OsmWay> runs = {{way.id()}};
    for (const osmium::NodeRef& node : way.nodes()) {
      OsmWay& run = runs.back();
      if (!is_near_streets(node.location())) {
        run.is_clipped[1] = true;
        runs.push_back({.id = way.id(), .is_clipped = {true, false}});
      } else if (const Point2 point = convert_location(node.location());
                 run.points.empty() || run.points.back() != point) {
        run.points.push_back(point);
        run.node_ids.push_back(node.ref());
      }
    }
    std::erase_if(runs, [](const OsmWay& run) { return run.points.size() < 2; });
    return runs;
  }

  void add_terminal(const TagReader& tags, const osmium::Location& location) {
    const std::optional<OsmTerminal::Kind> kind = get_terminal_kind(tags);
    if (kind && is_near_streets(location))
      map_.terminals.push_back({*kind, std::string(tags.get_value("name")), convert_location(location)});
  }

  void add_nodes() {
    std::unordered_set<int64_t> used_ids;
    for (const OsmWay& way : map_.ways) used_ids.insert(way.node_ids.begin(), way.node_ids.end());
    for (const OsmFence& fence : map_.fences) used_ids.insert(fence.node_ids.begin(), fence.node_ids.end());
    for (const OsmArea& stadium : map_.stadiums) {
      for (const auto& [id, point] : stadium.nodes) used_ids.insert(id);
    }
    for (const osmium::Node& node : objects_.select<osmium::Node>()) {
      add_terminal(read_tags(node), node.location());
      if (used_ids.contains(node.id())) map_.nodes[node.id()] = parse_node_tags(read_tags(node));
    }
    for (const osmium::Way& way : objects_.select<osmium::Way>()) {
      if (!way.tags().has_tag("highway", "elevator") || !way.is_closed()) continue;
      for (const osmium::NodeRef& node : way.nodes()) map_.nodes[node.ref()].is_elevator = true;
    }
    for (const OsmWay& way : map_.closed_ways) {
      if (way.properties.road) continue;
      for (const int64_t id : way.node_ids) {
        std::optional<int>& rank = map_.nodes[id].closed_way_rank;
        rank = std::max(rank.value_or(0), way.properties.rank);
      }
    }
  }

  /// Adds as much of the area as the extract has. Returns false if that is open to pedestrians and not all.
  bool add_area(const TagReader& tags, const std::vector<AreaMember>& members) {
    std::optional<OsmArea> result = parse_area_tags(tags, *get_area_kind(tags));
    if (!result) return true;
    bool is_complete = true;
    std::vector<RingPiece> pieces;
    for (const auto& [way, role] : members) {
      is_complete &= way != nullptr && has_all_nodes(*way);
      if (way == nullptr) continue;
      RingPiece piece = {role};
      for (const osmium::NodeRef& node : way->nodes()) {
        if (node.location().valid())
          result->nodes.emplace_back(node.ref(),
                                     piece.points.emplace_back(convert_location(node.location())));
      }
      if (piece.points.size() > 1) pieces.push_back(std::move(piece));
    }
    std::unordered_set<int64_t> node_ids;
    std::erase_if(result->nodes, [&](const auto& node) { return !node_ids.insert(node.first).second; });
    auto [outline, has_gaps] = assemble_area(std::move(pieces), is_complete);
    if (outline.empty()) {
      tags.add_note("left out: areas whose nodes in the extract enclose nothing");
      return false;
    }
    if (!is_complete || has_gaps)
      tags.add_note("assumed: straight edges and no holes where an area's outline is missing");
    const bool is_stadium = result->kind == OsmArea::Kind::kStadium;
    // The hole of a stadium's building is its pitch.
    for (Polygon& polygon : outline) {
      if (is_stadium) polygon.holes.clear();
    }
    result->outline = unite_polygons(outline);
    result->box = compute_area_box(result->outline);
    (is_stadium ? map_.stadiums : map_.areas).push_back(std::move(*result));
    return is_complete;
  }

  void add_multipolygon(const osmium::Relation& relation) {
    std::vector<AreaMember> members;
    for (const osmium::RelationMember& member : relation.members()) {
      if (member.type() != osmium::item_type::way) continue;
      const auto offset = way_offsets_.find(member.ref());
      const std::string_view role = member.role();
      members.push_back({offset == way_offsets_.end() ? nullptr : &objects_.get<osmium::Way>(offset->second),
                         role == "outer"   ? RingPiece::Role::kOuter
                         : role == "inner" ? RingPiece::Role::kInner
                                           : RingPiece::Role::kUnknown});
    }
    add_area(read_tags(relation), members);
  }

  osmium::io::File file_;
  /// The contents of `file_`, if it had to be rewritten.
  std::optional<std::string> xml_;
  ImportSummary& summary_;
  /// For positive and negative IDs; editors give negative IDs to objects that have not been uploaded.
  LocationIndex locations_[2];
  /// The `ele` tags by node ID.
  std::unordered_map<int64_t, double> elevations_m_;
  std::vector<osmium::Box> declared_bounds_;
  osmium::memory::Buffer objects_{kInitialBufferSize};
  std::set<int64_t> member_ids_;
  std::unordered_map<int64_t, size_t> way_offsets_;
  osmium::Box bounds_;
  std::optional<CoordinateConverter> converter_;
  OsmMap map_;
};

}  // namespace

Floor convert_level_to_floor(double level) {
  return static_cast<Floor>(std::lround(level * kStoreyHeightMm / 100) * 100);
}

std::string get_floor_name(Floor floor) {
  if (floor == 0) return "ground";
  return fmt::format("level {}{}", floor < 0 ? "minus " : "", 1.0 * std::abs(floor) / kStoreyHeightMm);
}

std::string describe_way(const OsmWay& way) {
  return fmt::format("way {}", way.id);
}

NodeProperties OsmMap::get_node_properties(int64_t id) const {
  const auto entry = nodes.find(id);
  return entry == nodes.end() ? NodeProperties() : entry->second;
}

void OsmMap::replace_floor(Floor old_floor, Floor new_floor) {
  const auto replace_value = [&](Floor& floor) { floor = floor == old_floor ? new_floor : floor; };
  const auto replace_range = [&](FloorRange& range) {
    replace_value(range.min);
    replace_value(range.max);
    if (range.min > range.max) std::swap(range.min, range.max);
  };
  for (auto& [tagged_floor, floor] : moved_floors) replace_value(floor);
  moved_floors.emplace(old_floor, new_floor);
  for (OsmWay& way : ways) replace_range(way.properties.floors);
  for (OsmArea& area : areas) replace_range(area.floors);
  for (OsmFence& fence : fences) replace_value(fence.floor);
  for (auto& [id, node] : nodes) {
    if (node.floor) replace_value(*node.floor);
  }
}

bool OsmMap::is_in_area(const Point2& point, Floor floor) const {
  return std::ranges::any_of(areas, [&](const OsmArea& area) {
    return area.floors.min == floor && area.box.intersects({point, point}) &&
           contains_point(area.outline, point);
  });
}

OsmMap read_osm_map(const std::filesystem::path& path, ImportSummary& summary) {
  try {
    if (std::filesystem::file_size(path) > kMaxScenarioFileSize) {
      throw InputError("it is larger than the limit of {} bytes; cut out a smaller extract",
                       kMaxScenarioFileSize);
    }
    OsmMap map = MapReader(path, summary).read_map();
    clip_to_bounds(map, summary);
    return map;
  } catch (const std::bad_alloc&) {
    throw;
  } catch (const std::exception& error) {
    // libosmium and its parsers report malformed input with exceptions that share no other base.
    throw InputError("cannot import {}: {}", path.string(), error.what());
  }
}

}  // namespace throng
