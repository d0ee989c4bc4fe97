#include "routing/port_search.h"

#include <algorithm>
#include <bit>
#include <cmath>

namespace throng {
namespace {

/// The search is directed at the requested patch and this much around it, to serve its neighbours too.
constexpr int32_t kFocusMarginMm = 60000;

}  // namespace

bool ClosureDependencies::read_is_closed(uint32_t closable) {
  if (closable == kNoIndex) return false;
  const auto found = std::ranges::lower_bound(changing_, closable);
  if (found == changing_.end() || *found != closable) return false;
  const auto index = static_cast<size_t>(found - changing_.begin());
  words_.resize((changing_.size() + 63) / 64);
  words_[index / 64] |= uint64_t{1} << (index % 64);
  return state_->is_closed(closable);
}

bool ClosureDependencies::is_valid_in(const ClosureState& state) const {
  if (&state == state_) return true;
  for (size_t index = 0; index < words_.size(); ++index) {
    for (uint64_t word = words_[index]; word != 0; word &= word - 1) {
      const uint32_t closable = changing_[index * 64 + std::countr_zero(word)];
      if (state.is_closed(closable) != state_->is_closed(closable)) return false;
    }
  }
  return true;
}

PortSearch::PortSearch(const RouteGraph& graph, std::span<const uint32_t> arrival_ports, uint32_t min_gap_mm,
                       ClosureDependencies dependencies)
    : graph_(graph), min_gap_mm_(min_gap_mm), dependencies_(std::move(dependencies)) {
  for (const uint32_t port : arrival_ports) {
    get_entry_cost(port) = 0;
    queue_.push_back({.port = port});
  }
}

std::vector<uint32_t> PortSearch::find_exit_costs(uint32_t patch) {
  const Patch& record = graph_.patches[patch];
  set_focus(record.bounds);
  const auto get_exit_cost = [&](const Port& port) {
    return is_passable(port) ? std::min(get_entry_cost(port.twin) + kGateCost, kInfiniteCost) : kInfiniteCost;
  };
  uint32_t limit = kInfiniteCost - 1;
  bool has_open_port = false;
  for (const Port& port : graph_.get_ports(record)) {
    has_open_port |= is_passable(port);
    limit = std::min(limit, get_exit_cost(port) + record.max_cost);
  }
  while (has_open_port && !queue_.empty() && queue_.front().key <= limit) {
    std::pop_heap(queue_.begin(), queue_.end());
    const QueueEntry entry = queue_.back();
    queue_.pop_back();
    if (entry.cost != get_entry_cost(entry.port)) continue;
    expand_port(entry);
    const Port& twin = graph_.ports[graph_.ports[entry.port].twin];
    if (twin.patch == patch) limit = std::min(limit, get_exit_cost(twin) + record.max_cost);
  }
  std::vector<uint32_t> costs;
  costs.reserve(record.port_count);
  for (const Port& port : graph_.get_ports(record)) {
    const uint32_t cost = get_exit_cost(port);
    costs.push_back(cost <= limit ? cost : kInfiniteCost);
  }
  return costs;
}

size_t PortSearch::estimate_size_bytes() const {
  constexpr size_t kMapEntryBytes = 40;
  return sizeof(*this) + patch_offsets_.size() * kMapEntryBytes + entry_costs_.capacity() * sizeof(uint32_t) +
         queue_.capacity() * sizeof(QueueEntry);
}

std::span<uint32_t> PortSearch::get_entry_costs(uint32_t patch) {
  const uint32_t port_count = graph_.patches[patch].port_count;
  const auto [found, is_new] = patch_offsets_.try_emplace(patch, entry_costs_.size());
  if (is_new) entry_costs_.resize(entry_costs_.size() + port_count, kInfiniteCost);
  return std::span(entry_costs_).subspan(found->second, port_count);
}

uint32_t& PortSearch::get_entry_cost(uint32_t port) {
  const uint32_t patch = graph_.ports[port].patch;
  return get_entry_costs(patch)[port - graph_.patches[patch].first_port];
}

bool PortSearch::is_passable(const Port& port) {
  return port.gap_mm >= min_gap_mm_ && !dependencies_.read_is_closed(port.door_closable) &&
         !dependencies_.read_is_closed(port.connector_closable);
}

uint32_t PortSearch::compute_key(uint32_t port, uint32_t cost) const {
  const Point2 position = graph_.ports[port].position;
  const double x = std::max({focus_.min.x - position.x, position.x - focus_.max.x, 0});
  const double y = std::max({focus_.min.y - position.y, position.y - focus_.max.y, 0});
  return cost + static_cast<uint32_t>(std::sqrt(x * x + y * y) * graph_.min_cost_factor);
}

void PortSearch::set_focus(const Box2& bounds) {
  if (focus_.min.x <= bounds.min.x && focus_.min.y <= bounds.min.y && focus_.max.x >= bounds.max.x &&
      focus_.max.y >= bounds.max.y) {
    return;
  }
  focus_ = bounds.get_grown(kFocusMarginMm);
  for (QueueEntry& entry : queue_) entry.key = compute_key(entry.port, entry.cost);
  std::make_heap(queue_.begin(), queue_.end());
}

void PortSearch::push_port(uint32_t port, uint32_t cost) {
  queue_.push_back({compute_key(port, cost), cost, port});
  std::push_heap(queue_.begin(), queue_.end());
}

void PortSearch::expand_port(const QueueEntry& entry) {
  const uint32_t twin = graph_.ports[entry.port].twin;
  const Port& port = graph_.ports[twin];
  const Patch& patch = graph_.patches[port.patch];
  const uint32_t index = twin - patch.first_port;
  const std::span<uint32_t> costs = get_entry_costs(port.patch);
  // A path that stays in the patch is cheaper from this very point, and so from everywhere in the patch.
  if (costs[index] < entry.cost || !is_passable(port)) return;
  const uint32_t* row = &graph_.costs[patch.first_cost + size_t{index} * patch.port_count];
  for (uint32_t from = 0; from < patch.port_count; ++from) {
    const uint64_t cost = uint64_t{entry.cost} + kGateCost + row[from];
    if (cost >= costs[from]) continue;
    costs[from] = cost;
    push_port(patch.first_port + from, cost);
  }
}

}  // namespace throng
