#include "storage/density.h"

#include <algorithm>
#include <array>
#include <bit>
#include <numeric>
#include <ranges>

#include "storage/compression.h"

namespace throng {
namespace {

struct Resolution {
  uint64_t max_agent_count;
  int32_t cell_size_mm;
  Tick interval_ticks;
};

/// Keeps the number of cells that a report reads within tens of millions.
constexpr std::array<Resolution, 4> kResolutions = {
    {{50'000, 2000, 10}, {500'000, 2000, 50}, {8'000'000, 4000, 100}, {UINT64_MAX, 8000, 200}}};

constexpr size_t kMinRadixSortSize = 512;
constexpr int kMaxDigitBitCount = 13;
constexpr ptrdiff_t kRunPrefetchDistance = 8;
constexpr size_t kMaxColumnSize = 1 << 28;

int32_t divide_rounding_down(int32_t value, int32_t divisor) {
  return (value / divisor) - (value % divisor < 0 ? 1 : 0);
}

/// Appends the blocks of the merged `cells`, without the flags of their layers.
void encode_density_cells(std::span<const DensityCell> cells, Bytes& payload) {
  Bytes positions;
  Bytes counts;
  DensityCell previous;
  for (DensityCell cell : cells) {
    cell.layer &= ~kFirstSurfaceLayer;
    // A zero stands for the cell that follows the previous one in its row.
    const bool is_adjacent =
        get_cell_key(cell) == std::tuple(previous.layer, previous.row, previous.column + 1);
    append_varint(positions, is_adjacent ? 0 : uint64_t{encode_zigzag(cell.column - previous.column)} + 1);
    if (!is_adjacent) {
      append_varint(positions, encode_zigzag(cell.row - previous.row));
      append_varint(positions, cell.layer - previous.layer);
    }
    append_varint(counts, cell.count);
    previous = cell;
  }
  append_block(positions, payload);
  append_block(counts, payload);
}

/// Returns the cells that it has appended to `cells`.
std::span<DensityCell> decode_density_cells(ByteReader& reader, std::vector<DensityCell>& cells) {
  Bytes position_buffer;
  Bytes count_buffer;
  ByteReader positions(read_block(reader, kMaxColumnSize, position_buffer));
  ByteReader counts(read_block(reader, kMaxColumnSize, count_buffer));
  const size_t first_index = cells.size();
  DensityCell cell;
  while (!counts.get_remaining().empty()) {
    const uint64_t step = positions.read_varint();
    cell.column = static_cast<int32_t>(int64_t{cell.column} + (step == 0 ? 1 : decode_zigzag(step - 1)));
    if (step != 0) {
      cell.row = static_cast<int32_t>(int64_t{cell.row} + decode_zigzag(positions.read_varint()));
      cell.layer += positions.read_varint();
    }
    cell.count = counts.read_varint();
    cells.push_back(cell);
  }
  return std::span(cells).subspan(first_index);
}

/// Sorts `cells` stably by the unsigned `get_key`, one digit at a time from the least significant.
template <typename KeyFunction>
void sort_by_digits(std::vector<DensityCell>& cells, std::vector<DensityCell>& buffer,
                    const KeyFunction& get_key) {
  const auto [min_key, max_key] = std::ranges::minmax(cells | std::views::transform(get_key));
  const int bit_count = std::bit_width(max_key - min_key);
  for (int shift = 0; shift < bit_count; shift += kMaxDigitBitCount) {
    std::vector<uint32_t> offsets(size_t{1} << std::min(kMaxDigitBitCount, bit_count - shift));
    const auto get_offset = [&, first_key = min_key](const DensityCell& cell) -> uint32_t& {
      return offsets[((get_key(cell) - first_key) >> shift) & (offsets.size() - 1)];
    };
    for (const DensityCell& cell : cells) ++get_offset(cell);
    std::exclusive_scan(offsets.begin(), offsets.end(), offsets.begin(), 0U);
    for (const DensityCell& cell : cells) buffer[get_offset(cell)++] = cell;
    cells.swap(buffer);
  }
}

void sort_density_cells(std::vector<DensityCell>& cells) {
  const auto is_less = [](const DensityCell& a, const DensityCell& b) {
    return get_cell_key(a) < get_cell_key(b);
  };
  if (cells.size() < kMinRadixSortSize) return std::sort(cells.begin(), cells.end(), is_less);
  // Few cells have a flag, and their layers would need several more passes.
  const auto flagged_cells =
      std::ranges::partition(cells, [](const DensityCell& cell) { return cell.layer < kConnectorLayerFlag; });
  std::vector<DensityCell> sorted_flagged_cells(flagged_cells.begin(), flagged_cells.end());
  std::ranges::sort(sorted_flagged_cells, is_less);
  std::vector<DensityCell> buffer;
  buffer.reserve(cells.size());
  cells.erase(flagged_cells.begin(), flagged_cells.end());
  buffer.resize(cells.size());
  if (!cells.empty()) {
    constexpr uint32_t kSignBit = 1U << 31;
    sort_by_digits(cells, buffer, [](const DensityCell& cell) { return cell.column ^ kSignBit; });
    sort_by_digits(cells, buffer, [](const DensityCell& cell) { return cell.row ^ kSignBit; });
    sort_by_digits(cells, buffer, [](const DensityCell& cell) { return cell.layer; });
  }
  cells.insert(cells.end(), sorted_flagged_cells.begin(), sorted_flagged_cells.end());
}

bool is_same_row(const DensityCell& a, const DensityCell& b) {
  return a.row == b.row && a.layer == b.layer;
}

/// As sort_density_cells. The cells of each region's record are sorted already, so it sorts whole runs of
/// ascending columns, and single cells only in the rows whose runs overlap.
void sort_column_runs(std::vector<DensityCell>& cells) {
  // The first cell of each run, with the run's index as its count.
  std::vector<DensityCell> runs;
  std::vector<size_t> offsets;
  for (size_t index = 0; index < cells.size(); ++index) {
    const DensityCell& cell = cells[index];
    if (index > 0 && is_same_row(cell, cells[index - 1]) && cell.column > cells[index - 1].column) continue;
    runs.push_back({cell.layer, cell.row, cell.column, static_cast<uint32_t>(runs.size())});
    offsets.push_back(index);
  }
  offsets.push_back(cells.size());
  sort_density_cells(runs);
  std::vector<DensityCell> sorted;
  sorted.reserve(cells.size());
  for (auto run = runs.begin(); run != runs.end();) {
    const size_t row_offset = sorted.size();
    bool has_overlap = false;
    for (const DensityCell& first = *run; run != runs.end() && is_same_row(*run, first); ++run) {
      // Consecutive runs are of different records.
      if (runs.end() - run > kRunPrefetchDistance)
        __builtin_prefetch(&cells[offsets[run[kRunPrefetchDistance].count]]);
      has_overlap |= sorted.size() > row_offset && run->column < sorted.back().column;
      sorted.insert(sorted.end(), cells.data() + offsets[run->count], cells.data() + offsets[run->count + 1]);
    }
    if (has_overlap) std::ranges::sort(std::span(sorted).subspan(row_offset), {}, &DensityCell::column);
  }
  cells = std::move(sorted);
}

}  // namespace

uint32_t DensityGrid::find_layer(int32_t elevation_mm) const {
  auto layer = std::ranges::lower_bound(layer_elevations_mm, elevation_mm);
  if (layer != layer_elevations_mm.begin() &&
      (layer == layer_elevations_mm.end() || elevation_mm - layer[-1] <= layer[0] - elevation_mm)) {
    --layer;
  }
  return layer - layer_elevations_mm.begin();
}

DensityCell DensityGrid::find_cell(uint32_t layer, const Point3& position) const {
  return {layer, divide_rounding_down(position.y, cell_size_mm),
          divide_rounding_down(position.x, cell_size_mm)};
}

DensityGrid choose_density_grid(const Catalog& catalog) {
  const Resolution& resolution =
      *std::ranges::lower_bound(kResolutions, catalog.count_agents(), {}, &Resolution::max_agent_count);
  DensityGrid grid{resolution.cell_size_mm, resolution.interval_ticks};
  std::vector<int32_t>& elevations = grid.layer_elevations_mm;
  for (const Catalog::Level& level : catalog.levels) elevations.push_back(level.elevation_mm);
  std::ranges::sort(elevations);
  elevations.erase(std::unique(elevations.begin(), elevations.end()), elevations.end());
  return grid;
}

std::vector<DensityCell> count_density(const DensityGrid& grid, const Mesh& mesh,
                                       std::span<const Entity> entities) {
  std::vector<DensityCell> cells;
  // A direct-mapped cache of indices into `cells` counts most pedestrians without a new cell to sort.
  constexpr uint32_t kCacheSide = 32;
  std::array<uint32_t, kCacheSide * kCacheSide> cache{};
  const auto add_pedestrian = [&](uint32_t layer, const Point3& position) {
    const DensityCell cell = grid.find_cell(layer, position);
    uint32_t& index = cache[((cell.row + 11 * cell.layer) * kCacheSide + cell.column) % cache.size()];
    if (cells.empty() || get_cell_key(cells[index]) != get_cell_key(cell)) {
      index = cells.size();
      cells.push_back(cell);
    }
    ++cells[index].count;
  };
  // Both Mesh::surfaces and Catalog::shapes start with the levels, followed by the connectors.
  const bool has_connectors = !mesh.surfaces.empty() && mesh.surfaces.back().kind != Surface::Kind::kLevel;
  DensityCell total{kSurfaceTotalLayer};
  for (const Entity& entity : entities) {
    if (entity.get_kind() != EntityKind::kPedestrian) continue;
    const uint32_t layer = grid.find_layer(entity.position.z);
    bool is_on_connector = entity.position.z != grid.layer_elevations_mm[layer];
    if (has_connectors) {
      const uint32_t surface = mesh.cells[entity.location].surface;
      is_on_connector = mesh.surfaces[surface].kind != Surface::Kind::kLevel;
      if (is_on_connector) add_pedestrian(kFirstSurfaceLayer + surface, entity.position);
      ++total.count;
    }
    add_pedestrian(is_on_connector ? layer | kConnectorLayerFlag : layer, entity.position);
  }
  if (total.count > 0) cells.push_back(total);
  merge_density_cells(cells);
  return cells;
}

Bytes encode_density(const DensityGrid& grid, const Mesh& mesh, std::span<const Entity> entities) {
  const std::vector<DensityCell> cells = count_density(grid, mesh, entities);
  const auto first_connector_cell =
      std::ranges::lower_bound(cells, kConnectorLayerFlag, {}, &DensityCell::layer);
  const auto first_surface_cell =
      std::ranges::lower_bound(cells, kFirstSurfaceLayer, {}, &DensityCell::layer);
  Bytes payload;
  encode_density_cells({cells.begin(), first_surface_cell}, payload);
  if (first_connector_cell != cells.end()) append_varint(payload, first_surface_cell - first_connector_cell);
  if (first_surface_cell != cells.end()) encode_density_cells({first_surface_cell, cells.end()}, payload);
  return payload;
}

void decode_density(ByteSpan payload, std::vector<DensityCell>& cells) {
  if (payload.empty()) return;
  ByteReader reader(payload);
  const std::span<DensityCell> layer_cells = decode_density_cells(reader, cells);
  const uint64_t connector_cell_count = reader.get_remaining().empty() ? 0 : reader.read_varint();
  if (connector_cell_count > layer_cells.size()) {
    throw CorruptDataError("a density record has {} cells, but {} on connectors", layer_cells.size(),
                           connector_cell_count);
  }
  for (DensityCell& cell : layer_cells.last(connector_cell_count)) cell.layer |= kConnectorLayerFlag;
  if (reader.get_remaining().empty()) return;
  for (DensityCell& cell : decode_density_cells(reader, cells)) cell.layer |= kFirstSurfaceLayer;
}

void merge_density_cells(std::vector<DensityCell>& cells) {
  sort_column_runs(cells);
  size_t size = 0;
  for (const DensityCell& cell : cells) {
    if (size > 0 && get_cell_key(cells[size - 1]) == get_cell_key(cell)) {
      cells[size - 1].count += cell.count;
    } else {
      cells[size++] = cell;
    }
  }
  cells.resize(size);
}

std::vector<DensityCell> remove_surface_cells(std::vector<DensityCell> cells) {
  std::erase_if(cells, [](const DensityCell& cell) { return cell.layer >= kFirstSurfaceLayer; });
  return cells;
}

bool has_surface_cells(std::span<const DensityCell> cells) {
  if (cells.empty() || cells.back().layer != kSurfaceTotalLayer) return false;
  uint64_t pedestrian_count = 0;
  for (const DensityCell& cell : cells) pedestrian_count += cell.layer < kFirstSurfaceLayer ? cell.count : 0;
  return pedestrian_count == cells.back().count;
}

std::vector<DensityCell> merge_connector_cells(std::vector<DensityCell> cells) {
  cells = remove_surface_cells(std::move(cells));
  for (DensityCell& cell : cells) cell.layer &= ~kConnectorLayerFlag;
  merge_density_cells(cells);
  return cells;
}

}  // namespace throng
