#include "world/catalog.h"

namespace throng {
namespace {

constexpr uint64_t kFirstVersion = 1;
/// Adds Catalog::exit_capacities.
constexpr uint64_t kCapacityVersion = 2;
/// Adds Catalog::projected_crs.
constexpr uint64_t kCrsVersion = 3;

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
  if (version < kFirstVersion || version > kCrsVersion) {
    throw CorruptDataError("unsupported catalog version {}; expected {} to {}", version, kFirstVersion,
                           kCrsVersion);
  }
  Catalog catalog;
  transfer_header(reader, catalog, version);
  if ((version == kCapacityVersion || !catalog.exit_capacities.empty()) &&
      catalog.exit_capacities.size() != catalog.exit_ids.size()) {
    throw CorruptDataError("the catalog has {} capacities for {} exits", catalog.exit_capacities.size(),
                           catalog.exit_ids.size());
  }
  return catalog;
}

}  // namespace

uint64_t Catalog::count_agents() const {
  uint64_t agent_count = 0;
  for (const Cohort& cohort : cohorts) agent_count += cohort.count;
  return agent_count;
}

Bytes serialize_catalog(const Catalog& catalog) {
  CatalogWriter writer;
  append_varint(writer.bytes, kCrsVersion);
  transfer_header(writer, catalog, kCrsVersion);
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
