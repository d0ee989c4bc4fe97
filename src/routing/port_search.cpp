#include "routing/port_search.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <utility>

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

PortSearch::PortSearch(const RouteGraph& graph, std::span<const uint32_t> arrival_ports,
                       const RouteTarget& destination, ClosureDependencies dependencies)
    : graph_(graph), destination_(destination), dependencies_(std::move(dependencies)) {
  for (const uint32_t port : arrival_ports) {
    const uint32_t patch = graph_.ports[port].patch;
    Visit& visit = get_visit(patch);
    costs_[visit.offset + port - graph_.patches[patch].first_port] = 0;
    push_patch(patch, visit, 0);
  }
}

std::vector<uint32_t> PortSearch::find_exit_costs(uint32_t patch) {
  const Patch& record = graph_.patches[patch];
  const bool is_enclosed =
      std::ranges::none_of(graph_.get_ports(record), [&](const Port& port) { return is_passable(port); });
  if (is_enclosed) return read_exit_costs(record);
  set_focus(record.bounds);
  for (size_t batch_size = 4;; batch_size += batch_size / 4) {
    std::vector<uint32_t> costs = read_exit_costs(record);
    const uint32_t limit = std::min(std::ranges::min(costs) + record.max_cost, kInfiniteCost - 1);
    const auto is_complete = [&] { return queue_.empty() || queue_.front().key > limit; };
    if (is_complete()) {
      std::ranges::replace_if(costs, [&](uint32_t cost) { return cost > limit; }, kInfiniteCost);
      return costs;
    }
    for (size_t count = 0; count < batch_size && !is_complete(); ++count) expand_next_patch();
  }
}

size_t PortSearch::estimate_size_bytes() const {
  constexpr size_t kMapEntryBytes = 40;
  return sizeof(*this) + visits_.size() * kMapEntryBytes + costs_.capacity() * sizeof(uint32_t) +
         queue_.capacity() * sizeof(QueueEntry);
}

PortSearch::Visit& PortSearch::get_visit(uint32_t patch) {
  const auto [found, is_new] = visits_.try_emplace(patch, Visit{static_cast<uint32_t>(costs_.size())});
  if (is_new) costs_.resize(costs_.size() + 2 * size_t{graph_.patches[patch].port_count}, kInfiniteCost);
  return found->second;
}

std::vector<uint32_t> PortSearch::read_exit_costs(const Patch& patch) {
  std::vector<uint32_t> costs;
  costs.reserve(patch.port_count);
  for (const Port& port : graph_.get_ports(patch)) {
    const uint32_t neighbor = graph_.ports[port.twin].patch;
    const auto found = visits_.find(neighbor);
    const bool is_known = is_passable(port) && found != visits_.end();
    const uint32_t cost = is_known
                              ? costs_[found->second.offset + port.twin - graph_.patches[neighbor].first_port]
                              : kInfiniteCost;
    costs.push_back(add_gate_cost(port, cost));
  }
  return costs;
}

bool PortSearch::is_passable(const Port& port) {
  const uint16_t gap_mm = destination_.is_squeezing ? port.squeeze_gap_mm : port.gap_mm;
  return gap_mm >= destination_.min_gap_mm && !dependencies_.read_is_closed(port.door_closable) &&
         !dependencies_.read_is_closed(port.connector_closable);
}

uint32_t PortSearch::add_gate_cost(const Port& port, uint32_t cost) const {
  // An arrival is recognised by its cost, so it has no penalty.
  const bool has_penalty = cost != 0 && ((port.penalty_variants >> destination_.variant) & 1) != 0;
  return std::min(cost + kGateCost + (has_penalty ? kPenaltyCost : 0), kInfiniteCost);
}

uint32_t PortSearch::compute_key(uint32_t patch, uint32_t cost) const {
  const Box2& bounds = graph_.patches[patch].bounds;
  const double x = std::max({focus_.min.x - bounds.max.x, bounds.min.x - focus_.max.x, 0});
  const double y = std::max({focus_.min.y - bounds.max.y, bounds.min.y - focus_.max.y, 0});
  return cost + static_cast<uint32_t>(std::sqrt(x * x + y * y) * graph_.min_cost_factor);
}

void PortSearch::set_focus(const Box2& bounds) {
  if (focus_.min.x <= bounds.min.x && focus_.min.y <= bounds.min.y && focus_.max.x >= bounds.max.x &&
      focus_.max.y >= bounds.max.y) {
    return;
  }
  focus_ = bounds.get_grown(kFocusMarginMm);
  for (QueueEntry& entry : queue_) entry.key = compute_key(entry.patch, entry.cost);
  std::make_heap(queue_.begin(), queue_.end());
}

void PortSearch::push_patch(uint32_t patch, Visit& visit, uint32_t cost) {
  if (cost >= visit.pending_cost) return;
  visit.pending_cost = cost;
  queue_.push_back({compute_key(patch, cost), cost, patch});
  std::push_heap(queue_.begin(), queue_.end());
}

void PortSearch::expand_next_patch() {
  std::pop_heap(queue_.begin(), queue_.end());
  const QueueEntry entry = queue_.back();
  queue_.pop_back();
  Visit& visit = get_visit(entry.patch);
  if (entry.cost != visit.pending_cost) return;
  visit.pending_cost = kInfiniteCost;
  const Patch& patch = graph_.patches[entry.patch];
  ++expansion_count_;
  // A large search waits on memory, so each pass requests what the next one reads.
  relaxations_.clear();
  for (uint32_t index = 0; index < patch.port_count; ++index) {
    const uint32_t cost = costs_[visit.offset + index];
    if (std::exchange(costs_[visit.offset + patch.port_count + index], cost) == cost) continue;
    relaxations_.emplace_back(graph_.ports[patch.first_port + index].twin, cost);
    __builtin_prefetch(&graph_.ports[relaxations_.back().first].gap_mm);
  }
  for (const auto& [port, cost] : relaxations_) {
    constexpr size_t kCostsPerCacheLine = 16;
    const std::span<const uint32_t> row = get_cost_row(port);
    for (size_t from = 0; from < row.size(); from += kCostsPerCacheLine) __builtin_prefetch(&row[from]);
    __builtin_prefetch(&row.back());
  }
  for (const auto& [port, cost] : relaxations_) {
    if (is_passable(graph_.ports[port])) relax_patch(port, add_gate_cost(graph_.ports[port], cost));
  }
}

std::span<const uint32_t> PortSearch::get_cost_row(uint32_t port) const {
  const Patch& patch = graph_.patches[graph_.ports[port].patch];
  return graph_.costs.subspan(patch.first_cost + size_t{port - patch.first_port} * patch.port_count,
                              patch.port_count);
}

void PortSearch::relax_patch(uint32_t port, uint32_t exit_cost) {
  const uint32_t patch = graph_.ports[port].patch;
  Visit& visit = get_visit(patch);
  const std::span<const uint32_t> row = get_cost_row(port);
  uint32_t* costs = &costs_[visit.offset];
  uint32_t least_cost = kInfiniteCost;
  for (size_t from = 0; from < row.size(); ++from) {
    const uint32_t cost = exit_cost + row[from];
    const uint32_t known_cost = costs[from];
    const uint32_t improved_cost = cost < known_cost ? cost : kInfiniteCost;
    least_cost = std::min(least_cost, improved_cost);
    costs[from] = std::min(cost, known_cost);
  }
  push_patch(patch, visit, least_cost);
}

}  // namespace throng
