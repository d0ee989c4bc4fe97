#include "routing/route_readers.h"

#include <algorithm>
#include <array>

#include "routing/prefetch_task.h"
#include "routing/route_decision.h"

namespace throng {
namespace {

/// So many cells are in progress at a time.
constexpr size_t kTaskCount = 8;
/// Bounds the windows along a route that are prefetched.
constexpr int kMaxPrefetchedWindowCount = 24;

/// The readers that no task has taken yet, sorted by cell.
struct ReaderQueue {
  /// Removes the readers of the first cell, and returns them.
  std::span<const RouteReader> take_cell() {
    size_t count = 1;
    while (count < readers.size() && readers[count].cell == readers.front().cell) ++count;
    const std::span<const RouteReader> taken = readers.first(count);
    readers = readers.subspan(count);
    return taken;
  }

  RouteView& view;
  std::span<const Entity> entities;
  std::span<const RouteReader> readers;
  const std::function<void(const RouteReader&)>& visit;
};

/// Visits the readers of one cell after another. It follows the loads of find_free_route and of
/// compute_steering through the routes that the view already has, and changes none.
PrefetchTask visit_cells(ReaderQueue* queue) {
  RouteView& view = queue->view;
  const Mesh& mesh = view.get_mesh();
  const RouteGraph& graph = view.get_graph();
  while (!queue->readers.empty()) {
    const std::span<const RouteReader> readers = queue->take_cell();
    const uint32_t cell = readers.front().cell;
    for (const RouteReader& reader : readers) prefetch_objects(queue->entities[reader.index]);
    co_await prefetch_objects(mesh.cells[cell], graph.cell_slots[cell]);
    const CellSlot slot = graph.cell_slots[cell];
    prefetch_objects(graph.patches[slot.patch].room);
    prefetch_bytes(mesh.get_edges(cell).data(), mesh.get_edges(cell).size_bytes());
    // Most readers of a cell share their routes.
    std::array<uint64_t, 2> last_keys = {UINT64_MAX, UINT64_MAX};
    for (const RouteReader& reader : readers) {
      Entity agent = queue->entities[reader.index];
      const RouteState state = get_route_state(agent);
      const Point2 position = {agent.position.x, agent.position.y};
      const uint32_t end_choice = state.is_in_zone != 0 ? 0 : 1 + state.is_diverted;
      for (uint32_t choice = reader.work.is_review_due ? 0 : state.is_diverted; choice < end_choice;
           ++choice) {
        RouteTarget target = RouteDecision(view, 0, 0, agent).get_present_destination();
        if (choice == 1) target = make_passage_target(target, state.get_option());
        if (std::exchange(last_keys[choice], target.get_key()) == target.get_key()) continue;
        if (state.get_option() < graph.passages.size()) prefetch_objects(graph.passages[state.get_option()]);
        co_await prefetch_objects(view.get_first_slot(target, slot.patch));
        const PatchRoutes* routes = view.find_routes(target, slot.patch);
        if (routes == nullptr) continue;
        co_await prefetch_objects(*routes);
        routes->get_layout().prefetch_header();
        co_await prefetch_objects(routes->get_cell_pointer(slot.index));
        const CellRoutes* const cell_routes = routes->get_cell_pointer(slot.index).find_value();
        if (cell_routes == nullptr) continue;
        co_await prefetch_objects(*cell_routes);
        cell_routes->prefetch_tables(state.crowding > 0);
        co_await std::suspend_always();
        uint32_t window_index = cell_routes->find_start(position).window;
        const bool is_steered = reader.work.is_revision_due && choice == state.is_diverted;
        for (int count = 0; window_index != kNoIndex && count < kMaxPrefetchedWindowCount; ++count) {
          const PatchLayout& layout = routes->get_layout();
          co_await prefetch_objects(layout.windows[window_index]);
          const PatchLayout::Window& window = layout.windows[window_index];
          const PatchRoutes::Node& node = routes->get_node(window.node);
          const bool is_port = window.node < layout.port_count;
          if (!is_steered) {
            if (!is_port) {
              co_await prefetch_objects(node);
              window_index = node.next_window;
              continue;
            }
            const PortRoute& port_route = routes->get_port_routes()[window.node];
            co_await prefetch_objects(port_route);
            if (port_route.crossing != kNoIndex)
              co_await prefetch_objects(graph.anchors[port_route.crossing]);
            break;
          }
          const PatchLayout::Node& layout_node = layout.nodes[window.node];
          prefetch_objects(layout.vertices[window.portal.left], layout.vertices[window.portal.right], node,
                           layout_node);
          window_index = window.parent;
          if (window_index != kNoIndex) continue;
          co_await std::suspend_always();
          const FloatVector offset = compute_offset(position, layout.origin) + layout_node.position;
          if (node.is_arrival || compute_dot(offset, offset) > kLookaheadMm * kLookaheadMm) break;
          if (!is_port) {
            if (layout.vertices[window.portal.left].kind != SteeringVertex::Kind::kOpen) break;
            window_index = node.next_window;
            continue;
          }
          co_await prefetch_objects(view.get_first_slot(target, layout_node.twin_patch));
          routes = view.find_routes(target, layout_node.twin_patch);
          if (routes == nullptr) break;
          co_await prefetch_objects(*routes);
          if (!routes->has_route()) break;
          routes->get_layout().prefetch_header();
          co_await prefetch_objects(routes->get_node(layout_node.twin_node));
          window_index = routes->get_node(layout_node.twin_node).next_window;
        }
      }
      queue->visit(reader);
    }
  }
}

}  // namespace

void visit_route_readers(RouteView& view, std::span<const Entity> entities, std::span<RouteReader> readers,
                         const std::function<void(const RouteReader&)>& visit) {
  std::ranges::sort(readers, {}, &RouteReader::cell);
  ReaderQueue queue = {view, entities, readers, visit};
  std::array<PrefetchTask, kTaskCount> tasks;
  const std::span used_tasks = std::span(tasks).first(std::min(kTaskCount, readers.size()));
  for (PrefetchTask& task : used_tasks) task = visit_cells(&queue);
  PrefetchTask::interleave_tasks(used_tasks);
}

}  // namespace throng
