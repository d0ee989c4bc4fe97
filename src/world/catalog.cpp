#include "world/catalog.h"

#include <algorithm>

namespace throng {
namespace {

constexpr uint64_t kFirstVersion = 1;
/// Adds Catalog::exit_capacities.
constexpr uint64_t kCapacityVersion = 2;
/// Adds Catalog::projected_crs.
constexpr uint64_t kCrsVersion = 3;
/// Adds what transfer_district_fields lists.
constexpr uint64_t kDistrictVersion = 4;
/// Adds Catalog::services. A catalog without any keeps the version before.
constexpr uint64_t kServiceVersion = 5;

class CatalogWriter {
 public:
  template <typename T>
  void transfer_value(const T& value) {
    append_value(bytes, value);
  }

  void transfer_string(const std::string& text) {
    append_varint(bytes, text.size());
    append_bytes(bytes, view_as_bytes(text));
  }

  template <typename T, typename Function>
  void transfer_list(const std::vector<T>& items, const Function& transfer_item) {
    append_varint(bytes, items.size());
    for (const T& item : items) transfer_item(item);
  }

  Bytes bytes;
};

class CatalogReader : public ByteReader {
 public:
  using ByteReader::ByteReader;

  template <typename T>
  void transfer_value(T& value) {
    value = read_value<T>();
  }

  void transfer_string(std::string& text) { text = view_as_text(read_bytes(read_varint())); }

  template <typename T, typename Function>
  void transfer_list(std::vector<T>& items, const Function& transfer_item) {
    for (uint64_t remaining = read_varint(); remaining > 0; --remaining) transfer_item(items.emplace_back());
  }
};

// The one description of the format: `stream` is a CatalogWriter or a CatalogReader.

void transfer_district_fields(auto& stream, auto& catalog) {
  for (auto& cohort : catalog.cohorts) {
    stream.transfer_value(cohort.passenger_count);
    stream.transfer_value(cohort.zone);
    stream.transfer_string(cohort.mode);
  }
  stream.transfer_list(catalog.evacuation_zone_ids, [&](auto& id) { stream.transfer_string(id); });
  stream.transfer_list(catalog.household_rows, [&](auto& row) { stream.transfer_value(row); });
  stream.transfer_list(catalog.exit_parking_counts, [&](auto& count) { stream.transfer_value(count); });
  stream.transfer_list(catalog.hazards, [&](auto& hazard) {
    stream.transfer_string(hazard.id);
    stream.transfer_value(hazard.grid);
    stream.transfer_list(hazard.levels, [&](auto& level) { stream.transfer_value(level); });
  });
}

void transfer_services(auto& stream, auto& catalog) {
  stream.transfer_list(catalog.services, [&](auto& service) {
    stream.transfer_string(service.id);
    stream.transfer_value(service.kind);
    for (auto* value :
         {&service.index, &service.capacity, &service.startable, &service.closable, &service.headway_ticks,
          &service.dwell_ticks, &service.first_carrier_id, &service.carrier_count})
      stream.transfer_value(*value);
  });
}

void transfer_header(auto& stream, auto& catalog, uint64_t version) {
  stream.transfer_string(catalog.name);
  stream.transfer_value(catalog.frame);
  stream.transfer_value(catalog.bounds);
  stream.transfer_list(catalog.levels, [&](auto& level) {
    stream.transfer_string(level.id);
    stream.transfer_value(level.elevation_mm);
  });
  stream.transfer_list(catalog.exit_ids, [&](auto& id) { stream.transfer_string(id); });
  stream.transfer_list(catalog.door_ids, [&](auto& id) { stream.transfer_string(id); });
  stream.transfer_list(catalog.cohorts, [&](auto& cohort) {
    stream.transfer_string(cohort.id);
    stream.transfer_value(cohort.count);
  });
  if (version >= kCapacityVersion)
    stream.transfer_list(catalog.exit_capacities, [&](auto& capacity) { stream.transfer_value(capacity); });
  if (version >= kCrsVersion) stream.transfer_value(catalog.projected_crs);
  if (version >= kDistrictVersion) transfer_district_fields(stream, catalog);
  if (version >= kServiceVersion) transfer_services(stream, catalog);
}

void transfer_shapes(auto& stream, auto& catalog) {
  stream.transfer_list(catalog.shapes, [&](auto& shape) {
    stream.transfer_value(shape.kind);
    stream.transfer_string(shape.id);
    stream.transfer_value(shape.level);
    stream.transfer_list(shape.rings, [&](auto& ring) {
      stream.transfer_list(ring, [&](auto& point) { stream.transfer_value(point); });
    });
  });
}

Catalog read_header(CatalogReader& reader) {
  const uint64_t version = reader.read_varint();
  if (version < kFirstVersion || version > kServiceVersion) {
    throw CorruptDataError("unsupported catalog version {}; expected {} to {}", version, kFirstVersion,
                           kServiceVersion);
  }
  Catalog catalog;
  transfer_header(reader, catalog, version);
  if ((version == kCapacityVersion || !catalog.exit_capacities.empty()) &&
      catalog.exit_capacities.size() != catalog.exit_ids.size()) {
    throw CorruptDataError("the catalog has {} capacities for {} exits", catalog.exit_capacities.size(),
                           catalog.exit_ids.size());
  }
  if (!catalog.exit_parking_counts.empty() && catalog.exit_parking_counts.size() != catalog.exit_ids.size()) {
    throw CorruptDataError("the catalog has {} parking counts for {} exits",
                           catalog.exit_parking_counts.size(), catalog.exit_ids.size());
  }
  for (const Catalog::Hazard& hazard : catalog.hazards) {
    if (!hazard.grid.is_valid(hazard.levels.size()) ||
        std::ranges::any_of(hazard.levels, [&](uint32_t level) { return level >= catalog.levels.size(); }))
      throw CorruptDataError("the catalog has an invalid grid or level of the hazard '{}'", hazard.id);
  }
  for (const Catalog::Service& service : catalog.services) {
    if (static_cast<size_t>(service.kind) >= kServiceKindNames.size() ||
        (service.kind == ServiceKind::kTrain &&
         (service.index >= catalog.exit_ids.size() || service.headway_ticks == 0)))
      throw CorruptDataError("the catalog has an invalid kind, exit or headway of the service '{}'",
                             service.id);
  }
  for (const HouseholdRow& row : catalog.household_rows) {
    if (row.household_count == 0 || row.household_count > row.person_count) {
      throw CorruptDataError("the catalog has a row of {} persons in {} households", row.person_count,
                             row.household_count);
    }
  }
  return catalog;
}

}  // namespace

const Catalog::Service& Catalog::find_carrier_service(EntityId carrier_id) const {
  const auto service = std::ranges::find_if(services, [&](const Service& candidate) {
    return carrier_id - candidate.first_carrier_id < candidate.carrier_count;
  });
  if (service == services.end())
    throw CorruptDataError("the catalog has no service of the carrier {}", carrier_id);
  return *service;
}

uint64_t Catalog::count_agents() const {
  uint64_t agent_count = 0;
  for (const Cohort& cohort : cohorts) agent_count += cohort.count;
  return agent_count;
}

uint64_t Catalog::count_persons() const {
  uint64_t person_count = 0;
  for (const Cohort& cohort : cohorts) person_count += cohort.count_persons();
  return person_count;
}

std::vector<const Catalog::Shape*> list_shapes(const Catalog& catalog, Catalog::Shape::Kind kind) {
  std::vector<const Catalog::Shape*> shapes;
  for (const Catalog::Shape& shape : catalog.shapes) {
    if (shape.kind == kind) shapes.push_back(&shape);
  }
  return shapes;
}

Bytes serialize_catalog(const Catalog& catalog) {
  CatalogWriter writer;
  const uint64_t version = catalog.services.empty() ? kDistrictVersion : kServiceVersion;
  append_varint(writer.bytes, version);
  transfer_header(writer, catalog, version);
  transfer_shapes(writer, catalog);
  return std::move(writer.bytes);
}

Catalog parse_catalog(ByteSpan bytes) {
  CatalogReader reader(bytes);
  Catalog catalog = read_header(reader);
  transfer_shapes(reader, catalog);
  return catalog;
}

Catalog parse_catalog_header(ByteSpan bytes) {
  CatalogReader reader(bytes);
  return read_header(reader);
}

}  // namespace throng
