#include "routing/port_search.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace throng {
namespace {

/// The search is directed at the requested patch and this much around it, to serve its neighbours too.
constexpr int32_t kFocusMarginMm = 60000;

}  // namespace

PortSearch::PortSearch(const RouteGraph& graph, std::span<const uint32_t> arrival_ports,
                       const RouteTarget& destination, SearchScope scope, ClosureDependencies dependencies)
    : graph_(graph), destination_(destination), scope_(scope), dependencies_(std::move(dependencies)) {
  for (const uint32_t port : arrival_ports) {
    const uint32_t patch = graph_.ports[port].patch;
    Page& page = ensure_page(patch);
    page.costs[port - page.first_port] = 0;
    push_patch(patch, 0);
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
    const uint32_t limit = std::min(std::ranges::min(costs) + record.max_cost, scope_.max_cost);
    const auto is_complete = [&] { return queue_.empty() || queue_.front().key > limit; };
    if (is_complete()) {
      std::ranges::replace_if(costs, [&](uint32_t cost) { return cost > limit; }, kInfiniteCost);
      return costs;
    }
    for (size_t count = 0; count < batch_size && !is_complete(); ++count) expand_next_patch();
  }
}

size_t PortSearch::estimate_size_bytes() const {
  return sizeof(*this) + page_bytes_ + queue_.capacity() * sizeof(QueueEntry);
}

PortSearch::Page& PortSearch::ensure_page(uint32_t patch) {
  const uint32_t index = patch / kPatchesPerPage;
  if (last_page_.first == index) return *last_page_.second;
  const auto [found, is_new] = pages_.try_emplace(index);
  Page& page = found->second;
  last_page_ = {index, &page};
  if (!is_new) return page;
  const Patch& last =
      graph_.patches[std::min<size_t>((index + size_t{1}) * kPatchesPerPage, graph_.patches.size()) - 1];
  page.pending_costs.fill(kInfiniteCost);
  page.first_port = graph_.patches[size_t{index} * kPatchesPerPage].first_port;
  page.costs.assign(last.first_port + last.port_count - page.first_port, kInfiniteCost | kPassedBit);
  page_bytes_ += sizeof(*found) + page.costs.size() * sizeof(uint32_t);
  return page;
}

std::vector<uint32_t> PortSearch::read_exit_costs(const Patch& patch) {
  std::vector<uint32_t> costs;
  costs.reserve(patch.port_count);
  for (const Port& port : graph_.get_ports(patch)) {
    uint32_t cost = kInfiniteCost;
    if (is_passable(port)) {
      const Page& page = ensure_page(graph_.ports[port.twin].patch);
      cost = page.costs[port.twin - page.first_port] & ~kPassedBit;
    }
    costs.push_back(add_gate_cost(port, cost));
  }
  return costs;
}

bool PortSearch::is_passable(const Port& port) {
  const uint16_t gap_mm = destination_.is_squeezing ? port.squeeze_gap_mm : port.gap_mm;
  return gap_mm >= destination_.min_gap_mm &&
         (scope_.room == kNoIndex || graph_.patches[port.patch].room == scope_.room) &&
         !dependencies_.read_is_closed(port.door_closable) &&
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

void PortSearch::push_patch(uint32_t patch, uint32_t cost) {
  uint32_t& pending_cost = ensure_page(patch).pending_costs[patch % kPatchesPerPage];
  if (cost >= pending_cost) return;
  pending_cost = cost;
  queue_.push_back({compute_key(patch, cost), cost, patch});
  std::push_heap(queue_.begin(), queue_.end());
}

void PortSearch::expand_next_patch() {
  std::pop_heap(queue_.begin(), queue_.end());
  const QueueEntry entry = queue_.back();
  queue_.pop_back();
  Page& page = ensure_page(entry.patch);
  uint32_t& pending_cost = page.pending_costs[entry.patch % kPatchesPerPage];
  if (entry.cost != pending_cost) return;
  pending_cost = kInfiniteCost;
  const Patch& patch = graph_.patches[entry.patch];
  ++expansion_count_;
  // A large search waits on memory, so each pass requests what the next one reads.
  relaxations_.clear();
  for (uint32_t port = patch.first_port; port < patch.first_port + patch.port_count; ++port) {
    uint32_t& cost = page.costs[port - page.first_port];
    if ((cost & kPassedBit) != 0) continue;
    relaxations_.emplace_back(graph_.ports[port].twin, std::exchange(cost, cost | kPassedBit));
    __builtin_prefetch(&graph_.ports[relaxations_.back().first].gap_mm);
  }
  for (const auto& [port, cost] : relaxations_) {
    constexpr size_t kCostsPerCacheLine = 16;
    const std::span<const uint32_t> row = get_cost_row(port);
    for (size_t from = 0; from < row.size(); from += kCostsPerCacheLine) __builtin_prefetch(&row[from]);
    __builtin_prefetch(&row.back());
  }
  // The ports of a gate are consecutive, and queue their patch once.
  uint32_t least_cost = kInfiniteCost;
  for (size_t index = 0; index < relaxations_.size(); ++index) {
    const auto [twin, cost] = relaxations_[index];
    const Port& port = graph_.ports[twin];
    if (is_passable(port)) least_cost = std::min(least_cost, relax_patch(twin, add_gate_cost(port, cost)));
    if (index + 1 < relaxations_.size() && graph_.ports[relaxations_[index + 1].first].patch == port.patch)
      continue;
    if (least_cost != kInfiniteCost) push_patch(port.patch, std::exchange(least_cost, kInfiniteCost));
  }
}

std::span<const uint32_t> PortSearch::get_cost_row(uint32_t port) const {
  const Patch& patch = graph_.patches[graph_.ports[port].patch];
  return graph_.costs.subspan(patch.first_cost + size_t{port - patch.first_port} * patch.port_count,
                              patch.port_count);
}

uint32_t PortSearch::relax_patch(uint32_t port, uint32_t exit_cost) {
  const uint32_t patch = graph_.ports[port].patch;
  Page& page = ensure_page(patch);
  const std::span<const uint32_t> row = get_cost_row(port);
  uint32_t* costs = &page.costs[graph_.patches[patch].first_port - page.first_port];
  // In signed arithmetic, which every vector instruction set can compare.
  auto least_leg = static_cast<int32_t>(kInfiniteCost - exit_cost);
  for (size_t from = 0; from < row.size(); ++from) {
    const auto leg = static_cast<int32_t>(row[from]);
    const uint32_t known_cost = costs[from];
    const uint32_t improved_mask =
        leg < static_cast<int32_t>((known_cost & ~kPassedBit) - exit_cost) ? UINT32_MAX : 0;
    least_leg = std::min(least_leg, static_cast<int32_t>(row[from] | (~improved_mask & kInfiniteCost)));
    costs[from] = ((exit_cost + row[from]) & improved_mask) | (known_cost & ~improved_mask);
  }
  return exit_cost + least_leg;
}

}  // namespace throng
