#include "routing/cost_slice.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "routing/packed_integers.h"

// The bytes are three arrays of packed integers: the gaps between the patches; for each of their anchors, the
// change of the difference between its cost and that of the base; and for each link, the changes of its
// anchor and of its cost, and the offset of its next anchor from its own. Signed values are in zigzag form.

namespace throng {
namespace {

constexpr size_t kValuesPerLink = 3;

uint32_t encode_change(uint32_t value, uint32_t last_value) {
  return encode_zigzag(static_cast<int32_t>(value - last_value));
}

/// Calls `visit(base_cost)` for each anchor of `patches`.
void visit_base_costs(const PatchList& patches, const RouteGraph& graph, const RouteField* base,
                      auto&& visit) {
  for (const uint32_t patch : patches) {
    const uint32_t anchor_count = graph.patches[patch].anchor_count;
    const RouteField::PatchCosts costs =
        base != nullptr ? base->get_patch_costs(patch) : RouteField::PatchCosts();
    for (uint32_t offset = 0; offset < anchor_count; ++offset)
      visit(base != nullptr ? costs.get_cost_beyond(offset) : 0);
  }
}

size_t count_patch_anchors(const PatchList& patches, const RouteGraph& graph) {
  size_t count = 0;
  for (const uint32_t patch : patches) count += graph.patches[patch].anchor_count;
  return count;
}

class AnchorSet {
 public:
  explicit AnchorSet(size_t anchor_count) : words_(anchor_count / kWordBits + 1) {}

  bool contains(uint32_t anchor) const {
    return (words_[anchor / kWordBits] >> (anchor % kWordBits) & 1) != 0;
  }
  void add_anchor(uint32_t anchor) { words_[anchor / kWordBits] |= uint64_t{1} << (anchor % kWordBits); }

  void add_range(size_t first_anchor, size_t count) {
    for (const size_t end = first_anchor + count; first_anchor < end;) {
      const size_t bit_count = std::min(end - first_anchor, kWordBits - first_anchor % kWordBits);
      words_[first_anchor / kWordBits] |= UINT64_MAX >> (kWordBits - bit_count) << (first_anchor % kWordBits);
      first_anchor += bit_count;
    }
  }

  /// In ascending order.
  void visit_anchors(auto&& visit) const {
    for (size_t index = 0; index < words_.size(); ++index) {
      for (uint64_t word = words_[index]; word != 0; word &= word - 1)
        visit(static_cast<uint32_t>(index * kWordBits + std::countr_zero(word)));
    }
  }

 private:
  static constexpr size_t kWordBits = 64;

  std::vector<uint64_t> words_;
};

}  // namespace

CostSlice extract_cost_slice(const RouteField& field, PatchList patches,
                             std::span<const uint32_t> covered_patches,
                             std::span<const uint32_t> next_anchors) {
  const RouteGraph& graph = field.get_graph();
  CostSlice slice = {std::move(patches)};
  AnchorSet inner_anchors(graph.anchors.size());
  for (const uint32_t patch : covered_patches)
    inner_anchors.add_range(graph.patches[patch].first_anchor, graph.patches[patch].anchor_count);
  const auto leads_outside = [&](uint32_t anchor) {
    return !inner_anchors.contains(graph.anchors[anchor].twin);
  };
  const auto find_next_anchor = [&](uint32_t anchor) {
    return next_anchors.empty() ? field.find_next_anchor(anchor) : next_anchors[graph.anchors[anchor].twin];
  };
  // The anchors from which routes are followed up to their next crossings.
  std::vector<uint32_t> starts;
  slice.costs.reserve(count_patch_anchors(slice.patches, graph));
  for (const uint32_t index : slice.patches) {
    const Patch& patch = graph.patches[index];
    const RouteField::PatchCosts costs = field.get_patch_costs(index);
    for (uint32_t offset = 0; offset < patch.anchor_count; ++offset) {
      const uint32_t cost = slice.costs.emplace_back(costs.get_cost_beyond(offset));
      if (leads_outside(patch.first_anchor + offset) && cost != 0 && cost != kInfiniteCost)
        starts.push_back(patch.first_anchor + offset);
    }
  }
  AnchorSet linked_anchors(graph.anchors.size());
  for (int count = 0; count <= kMaxFollowedCrossingCount; ++count) {
    for (uint32_t anchor : std::exchange(starts, {})) {
      while (!linked_anchors.contains(anchor)) {
        linked_anchors.add_anchor(anchor);
        // A route that returns to the covered patches leaves them at the start of some link.
        if (!leads_outside(anchor)) break;
        anchor = find_next_anchor(anchor);
        if (anchor == kNoIndex || linked_anchors.contains(anchor)) break;
        if (!field.is_crossing(anchor)) continue;
        starts.push_back(anchor);
        break;
      }
    }
  }
  linked_anchors.visit_anchors([&](uint32_t anchor) {
    slice.links.push_back({anchor, field.get_cost_beyond(anchor), find_next_anchor(anchor)});
  });
  return slice;
}

Bytes encode_cost_slice(const CostSlice& slice, const RouteGraph& graph, const RouteField* base) {
  Bytes bytes;
  append_patch_list(bytes, slice.patches);
  std::vector<uint32_t> values = slice.costs;
  auto value = values.begin();
  uint32_t last_delay = 0;
  visit_base_costs(slice.patches, graph, base, [&](uint32_t base_cost) {
    const uint32_t delay = base_cost == kInfiniteCost ? last_delay : *value - base_cost;
    *value++ = encode_change(delay, std::exchange(last_delay, delay));
  });
  append_packed_integers(bytes, values);
  values.resize(kValuesPerLink * slice.links.size());
  value = values.begin();
  RouteLink last_link;
  for (const RouteLink& link : slice.links) {
    *value++ = link.anchor - last_link.anchor;
    *value++ = encode_change(link.cost, last_link.cost);
    *value++ = encode_change(link.next_anchor, link.anchor);
    last_link = link;
  }
  append_packed_integers(bytes, values);
  return bytes;
}

CostSlice decode_cost_slice(ByteSpan bytes, const RouteGraph& graph, const RouteField* base) {
  ByteReader reader(bytes);
  CostSlice slice = {read_patch_list(reader, graph.patches.size()), read_packed_integers(reader)};
  if (const size_t anchor_count = count_patch_anchors(slice.patches, graph);
      slice.costs.size() != anchor_count)
    throw CorruptDataError("a cost slice has {} costs for {} anchors", slice.costs.size(), anchor_count);
  auto cost = slice.costs.begin();
  uint32_t delay = 0;
  visit_base_costs(slice.patches, graph, base, [&](uint32_t base_cost) {
    delay += decode_zigzag(*cost);
    *cost++ = base_cost == kInfiniteCost ? kInfiniteCost : base_cost + delay;
  });
  const std::vector<uint32_t> values = read_packed_integers(reader);
  slice.links.reserve(values.size() / kValuesPerLink);
  RouteLink link;
  for (size_t index = 0; index + kValuesPerLink <= values.size(); index += kValuesPerLink) {
    const uint64_t anchor = uint64_t{link.anchor} + values[index];
    link.anchor = anchor;
    link.cost += decode_zigzag(values[index + 1]);
    link.next_anchor = link.anchor + decode_zigzag(values[index + 2]);
    if (anchor >= graph.anchors.size() ||
        (link.next_anchor >= graph.anchors.size() && link.next_anchor != kNoIndex)) {
      throw CorruptDataError("a cost slice links anchor {} to {}, of {}", anchor, link.next_anchor,
                             graph.anchors.size());
    }
    slice.links.push_back(link);
  }
  return slice;
}

void append_patch_list(Bytes& bytes, std::span<const uint32_t> patches) {
  std::vector<uint32_t> gaps(patches.begin(), patches.end());
  for (uint32_t min_patch = 0; uint32_t& gap : gaps) gap -= std::exchange(min_patch, gap + 1);
  append_packed_integers(bytes, gaps);
}

PatchList read_patch_list(ByteReader& reader, size_t patch_count) {
  PatchList patches = read_packed_integers(reader);
  for (size_t min_patch = 0; uint32_t& patch : patches) {
    if (min_patch + patch >= patch_count)
      throw CorruptDataError("a patch list names patch {} of {}", min_patch + patch, patch_count);
    patch += min_patch;
    min_patch = patch + 1;
  }
  return patches;
}

}  // namespace throng
