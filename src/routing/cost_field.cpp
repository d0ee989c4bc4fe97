#include "routing/cost_field.h"

#include <algorithm>
#include <utility>

namespace throng {

CostField::CostField(const FieldContext& context, const RouteQuery& query, const FieldArea& area,
                     const CostField* base)
    : context_(context),
      query_(query),
      area_(area),
      base_(base),
      routes_(query, *this),
      patch_costs_(query.graph.patches.size()) {}

RouteField::PatchCosts CostField::solve_missing_patch(uint32_t patch) const {
  if (!area_.contains_patch(query_.graph.patches[patch].bounds)) area_.is_unbounded = true;
  if (ensure_solution(area_.is_unbounded)) ++context_.miss_count;
  const std::optional<RouteField::PatchCosts> costs = find_patch_costs(patch);
  THRONG_CHECK(costs.has_value());
  return *costs;
}

std::optional<RouteLink> CostField::find_link(uint32_t anchor) const {
  const std::scoped_lock lock(slice_mutex_);
  const auto link = std::ranges::lower_bound(links_, anchor, {}, &RouteLink::anchor);
  return link != links_.end() && link->anchor == anchor ? std::optional(*link) : std::nullopt;
}

void CostField::solve_area() const {
  if (base_ != nullptr) base_->solve_area();
  ensure_solution(area_.is_unbounded);
}

bool CostField::ensure_solution(bool is_whole) const {
  const std::scoped_lock lock(search_mutex_);
  if (is_whole_ || (is_area_solved_ && !is_whole)) return false;
  ++context_.search_count;
  if (is_whole) {
    entry_costs_ = solve_entry_costs(context_.world, query_);
    is_whole_.store(true, std::memory_order_release);
    return true;
  }
  const PatchList patches = context_.patch_index.list_patches(area_.box);
  EntryCosts costs;
  if (base_ == nullptr) {
    costs = solve_entry_costs(context_.world, query_);
  } else {
    // Tolls make no anchor unreachable, so the search can end once it has those that the base reaches.
    std::vector<uint32_t> goals;
    for (const uint32_t patch : patches) {
      const RouteField::PatchCosts base_costs = base_->routes_.get_patch_costs(patch);
      const std::span<const Anchor> anchors = query_.graph.get_anchors(query_.graph.patches[patch]);
      for (uint32_t offset = 0; offset < anchors.size(); ++offset) {
        if (base_costs.get_cost_beyond(offset) != kInfiniteCost) goals.push_back(anchors[offset].twin);
      }
    }
    costs = solve_goal_costs(context_.world, query_, goals);
  }
  add_slice(extract_cost_slice(RouteField(query_, costs), patches, patches));
  return is_area_solved_ = true;
}

Bytes CostField::encode_slice(const PatchList& patches, const PatchList& covered_patches,
                              bool is_unbounded) const {
  const auto select_patches = [&](PatchList list) {
    if (!is_unbounded)
      std::erase_if(list, [&](uint32_t patch) {
        return !area_.box.intersects(context_.patch_index.get_bounds(patch));
      });
    return list;
  };
  PatchList selected = select_patches(patches);
  if (is_unbounded) area_.is_unbounded = true;
  if (!selected.empty()) solve_area();
  const bool is_whole = is_whole_;
  std::span<const uint32_t> next_anchors;
  if (is_whole) {
    next_anchors = *next_anchors_.ensure_value(
        [&] { return std::make_unique<std::vector<uint32_t>>(list_next_anchors(query_, entry_costs_)); });
  }
  const CostSlice slice =
      extract_cost_slice(is_whole ? RouteField(query_, entry_costs_) : routes_, std::move(selected),
                         select_patches(covered_patches), next_anchors);
  return encode_cost_slice(slice, query_.graph, get_base_routes());
}

void CostField::add_encoded_slice(ByteSpan bytes) const {
  if (!is_whole_) add_slice(decode_cost_slice(bytes, query_.graph, get_base_routes()));
}

void CostField::add_slice(CostSlice slice) const {
  const std::scoped_lock lock(slice_mutex_);
  // A reader of a patch may follow a route out of it, so the links come first.
  if (!links_.empty()) {
    std::vector<RouteLink> links;
    std::ranges::set_union(links_, slice.links, std::back_inserter(links), {}, &RouteLink::anchor,
                           &RouteLink::anchor);
    slice.links = std::move(links);
  }
  links_ = std::move(slice.links);
  if (std::ranges::all_of(slice.patches, [&](uint32_t patch) { return find_patch_costs(patch).has_value(); }))
    return;
  // A patch without anchors needs an address too.
  if (slice.costs.empty()) slice.costs.push_back(kInfiniteCost);
  const uint32_t* costs = slice_costs_.emplace_back(std::move(slice.costs)).data();
  for (const uint32_t patch : slice.patches) {
    patch_costs_.ensure_element(patch).store(costs, std::memory_order_release);
    costs += query_.graph.patches[patch].anchor_count;
  }
}

}  // namespace throng
