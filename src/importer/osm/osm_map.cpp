#include "importer/osm/osm_map.h"

#include <osmium/area/assembler.hpp>
#include <osmium/handler/node_locations_for_ways.hpp>
#include <osmium/index/map/flex_mem.hpp>
#include <osmium/io/bzip2_compression.hpp>
#include <osmium/io/gzip_compression.hpp>
#include <osmium/io/pbf_input.hpp>
#include <osmium/io/xml_input.hpp>
#include <osmium/visitor.hpp>
#include <set>
#include <unordered_map>

#include "base/error.h"
#include "importer/osm/osm_tags.h"
#include "scenario/coordinate_converter.h"
#include "scenario/scenario_limits.h"

namespace throng {
namespace {

/// Leaves room within the scenario format's extent for the widths of the streets.
constexpr int32_t kMaxCenterDistanceMm = 90'000'000;
constexpr size_t kInitialBufferSize = 1 << 16;

using LocationIndex = osmium::index::map::FlexMem<osmium::unsigned_object_id_type, osmium::Location>;

/// Reads relations, nodes and ways in a pass each, so that the file's order does not matter.
class MapReader {
 public:
  explicit MapReader(std::filesystem::path path) : path_(std::move(path)) { locations_.ignore_errors(); }

  OsmMap read_map() {
    read_objects(osmium::osm_entity_bits::relation,
                 [&](const osmium::Relation& relation) { keep_relation(relation); });
    read_objects(osmium::osm_entity_bits::node, locations_, [&](const osmium::Node& node) {
      if (get_terminal_name(node.tags())) keep_object(node);
    });
    read_objects(osmium::osm_entity_bits::way, locations_, [&](const osmium::Way& way) { keep_way(way); });
    if (!bounds_.valid()) throw InputError("the extract has no street, path or square with coordinates");
    const auto compute_middle = [](double min, double max) { return std::round((min + max) * 500) / 1000; };
    map_.frame.is_geographic = 1;
    map_.frame.origin_longitude = compute_middle(bounds_.left(), bounds_.right());
    map_.frame.origin_latitude = compute_middle(bounds_.bottom(), bounds_.top());
    converter_.emplace(map_.frame);

    for (const osmium::Way& way : objects_.select<osmium::Way>()) {
      const bool is_ring = way.nodes().size() > 3 && way.is_closed();
      if (is_ring && (is_square(way.tags(), false) || is_stadium(way.tags())) && add_area(way)) continue;
      if (const std::optional<WayProperties> properties = parse_way_tags(way.tags()))
        add_way(way, *properties);
    }
    for (const osmium::Relation& relation : objects_.select<osmium::Relation>()) add_multipolygon(relation);
    for (const osmium::Node& node : objects_.select<osmium::Node>()) {
      if (!node.location().valid() || !bounds_.contains(node.location())) continue;
      map_.terminals.push_back({*get_terminal_name(node.tags()), convert_location(node.location())});
    }
    return std::move(map_);
  }

 private:
  template <typename... Handlers>
  void read_objects(osmium::osm_entity_bits::type kinds, Handlers&&... handlers) {
    // With an absolute path, libosmium cannot take the name for a URL or for standard input.
    osmium::io::Reader reader(std::filesystem::absolute(path_).string(), kinds, osmium::io::read_meta::no);
    osmium::apply(reader, std::forward<Handlers>(handlers)...);
    reader.close();
  }

  /// Returns the offset of the copy in `objects_`.
  size_t keep_object(const osmium::OSMObject& object) {
    objects_.add_item(object);
    return objects_.commit();
  }

  void keep_relation(const osmium::Relation& relation) {
    if (!relation.tags().has_tag("type", "multipolygon")) return;
    if (!is_square(relation.tags(), true) && !is_stadium(relation.tags())) return;
    keep_object(relation);
    for (const osmium::RelationMember& member : relation.members()) {
      if (member.type() == osmium::item_type::way) member_ids_.insert(member.ref());
    }
  }

  void keep_way(const osmium::Way& way) {
    const bool is_used = member_ids_.contains(way.id()) || parse_way_tags(way.tags()) ||
                         is_square(way.tags(), false) || is_stadium(way.tags());
    if (!is_used || !way.visible() || way_offsets_.contains(way.id())) return;
    way_offsets_[way.id()] = keep_object(way);
    for (const osmium::NodeRef& node : way.nodes()) bounds_.extend(node.location());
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

  void add_way(const osmium::Way& way, const WayProperties& properties) {
    OsmWay run = {way.id(), properties};
    const auto finish_run = [&](bool is_clipped) {
      run.is_clipped[1] = is_clipped;
      if (run.points.size() > 1) map_.ways.push_back(run);
      run.points.clear();
      run.is_clipped[0] = true;
    };
    for (const osmium::NodeRef& node : way.nodes()) {
      if (!node.location().valid()) {
        finish_run(true);
      } else if (const Point2 point = convert_location(node.location());
                 run.points.empty() || run.points.back() != point) {
        run.points.push_back(point);
      }
    }
    finish_run(false);
  }

  /// Returns false when a node is missing or the rings do not close.
  template <typename... Objects>
  bool add_area(const Objects&... objects) {
    osmium::memory::Buffer buffer(kInitialBufferSize);
    osmium::area::AssemblerConfig config;
    config.create_empty_areas = false;
    if (!osmium::area::Assembler(config)(objects..., buffer) || buffer.committed() == 0) return false;
    const auto& area = buffer.get<osmium::Area>(0);
    const auto convert_ring = [&](const osmium::NodeRefList& ring) {
      std::vector<Point2> points;
      for (size_t i = 1; i < ring.size(); ++i) points.push_back(convert_location(ring[i].location()));
      return points;
    };
    std::vector<Polygon> polygons;
    for (const osmium::OuterRing& shell : area.outer_rings()) {
      polygons.push_back({convert_ring(shell)});
      for (const osmium::InnerRing& hole : area.inner_rings(shell))
        polygons.back().holes.push_back(convert_ring(hole));
    }
    if (is_stadium(area.tags())) {
      // The hole of a stadium's building is its pitch.
      for (Polygon& polygon : polygons) polygon.holes.clear();
      map_.stadiums.push_back({area.tags().get_value_by_key("name", "stadium"), unite_polygons(polygons)});
    } else {
      map_.squares.insert(map_.squares.end(), polygons.begin(), polygons.end());
    }
    return true;
  }

  void add_multipolygon(const osmium::Relation& relation) {
    std::vector<const osmium::Way*> members;
    for (const osmium::RelationMember& member : relation.members()) {
      if (member.type() != osmium::item_type::way) continue;
      const auto offset = way_offsets_.find(member.ref());
      if (offset == way_offsets_.end()) return;
      members.push_back(&objects_.get<osmium::Way>(offset->second));
    }
    if (!members.empty()) add_area(relation, members);
  }

  std::filesystem::path path_;
  LocationIndex positive_ids_;
  /// Editors give negative IDs to objects that have not been uploaded.
  LocationIndex negative_ids_;
  osmium::handler::NodeLocationsForWays<LocationIndex, LocationIndex> locations_{positive_ids_,
                                                                                 negative_ids_};
  osmium::memory::Buffer objects_{kInitialBufferSize};
  std::set<int64_t> member_ids_;
  std::unordered_map<int64_t, size_t> way_offsets_;
  osmium::Box bounds_;
  std::optional<CoordinateConverter> converter_;
  OsmMap map_;
};

}  // namespace

OsmMap read_osm_map(const std::filesystem::path& path) {
  try {
    if (std::filesystem::file_size(path) > kMaxScenarioFileSize) {
      throw InputError("it is larger than the limit of {} bytes; cut out a smaller extract",
                       kMaxScenarioFileSize);
    }
    return MapReader(path).read_map();
  } catch (const std::bad_alloc&) {
    throw;
  } catch (const std::exception& error) {
    // libosmium and its parsers report malformed input with exceptions that share no other base.
    throw InputError("cannot import {}: {}", path.string(), error.what());
  }
}

}  // namespace throng
