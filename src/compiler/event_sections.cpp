#include "compiler/event_sections.h"

#include <algorithm>
#include <unordered_map>

#include "compiler/roads/contraflow_plans.h"
#include "world/sections.h"
#include "world/variants.h"

namespace throng {
namespace {

using ObjectIndices = std::unordered_map<std::string_view, uint32_t>;

/// The closures, openings and starts of `events`.
Variant resolve_events(std::span<const EventSpec> events, const ObjectIndices& closables,
                       const ObjectIndices& startables) {
  Variant variant;
  for (const EventSpec& event : events) {
    if (event.kind == EventSpec::Kind::kStart) {
      variant.starts.emplace_back(startables.at(event.target_id), event.tick);
    } else if (event.kind != EventSpec::Kind::kContraflow) {
      variant.events.emplace_back(
          event.target_id, Event{event.tick, closables.at(event.target_id), event.is_close() ? 1U : 0U});
    }
  }
  std::ranges::stable_sort(variant.events, {}, [](const auto& entry) { return entry.second.tick; });
  return variant;
}

}  // namespace

void add_event_sections(const Scenario& scenario, WorldFileWriter& writer) {
  std::string ids;
  ObjectIndices closables;
  visit_closable_sections(scenario, [&](const ObjectSection&, const auto& specs) {
    for (const auto& spec : specs) {
      closables.emplace(spec.name.id, closables.size());
      ids += spec.name.id + '\0';
    }
  });
  std::vector<Tick> start_ticks;
  ObjectIndices startables;
  visit_startable_sections(scenario, [&](const ObjectSection&, const auto& specs) {
    for (const auto& spec : specs) {
      startables.emplace(spec.name.id, startables.size());
      start_ticks.push_back(spec.start);
    }
  });
  const Variant baseline = resolve_events(scenario.events, closables, startables);
  std::vector<Event> events;
  for (const auto& [id, event] : baseline.events) events.push_back(event);
  for (const auto& [startable, tick] : baseline.starts) start_ticks[startable] = tick;
  writer.add_section(kEventsSection, events);
  writer.add_section_bytes(kClosableIdsSection, view_as_bytes(ids));
  if (!start_ticks.empty()) writer.add_section(kStartTicksSection, start_ticks);

  const ContraflowPlans plans = plan_contraflows(scenario);
  if (!plans.baseline_changes.empty()) writer.add_section(kContraflowsSection, plans.baseline_changes);
  std::vector<Variant> variants;
  for (const VariantSpec& spec : scenario.variants) {
    Variant variant = resolve_events(spec.events, closables, startables);
    variant.id = spec.name.id;
    variant.has_patch = spec.has_patch;
    variant.contraflows = plans.variant_changes[variants.size()];
    variants.push_back(std::move(variant));
  }
  add_variant_section(variants, writer);
}

}  // namespace throng
