#include "query/closure_intervals.h"

#include <fmt/format.h>

#include <cmath>
#include <map>

#include "base/number_text.h"

namespace throng {

std::vector<uint32_t> list_closable_shapes(const Catalog& catalog) {
  using Kind = Catalog::Shape::Kind;
  std::vector<uint32_t> closable_shapes;
  for (const Kind kind : {Kind::kExit, Kind::kDoor, Kind::kConnector, Kind::kRoad}) {
    for (uint32_t shape = 0; shape < catalog.shapes.size(); ++shape) {
      if (catalog.shapes[shape].kind == kind) closable_shapes.push_back(shape);
    }
  }
  return closable_shapes;
}

std::vector<ClosureInterval> list_closure_intervals(const Catalog& catalog, const RunDefinition& definition,
                                                    const EvacuationReport& report) {
  const std::vector<uint32_t> closable_shapes = list_closable_shapes(catalog);
  std::vector<ClosureInterval> intervals;
  std::map<uint32_t, size_t> current_intervals;
  for (const Event& event : definition.events) {
    if (event.is_close == 0) {
      if (const auto entry = current_intervals.extract(event.closable))
        intervals[entry.mapped()].end_tick = event.tick;
    } else if (current_intervals.try_emplace(event.closable, intervals.size()).second) {
      intervals.push_back({closable_shapes.at(event.closable), event.tick});
    }
  }
  std::erase_if(intervals,
                [](const ClosureInterval& interval) { return interval.first_tick == interval.end_tick; });
  for (uint32_t exit = 0; exit < catalog.exit_ids.size(); ++exit) {
    if (const std::optional<Tick> tick = report.find_full_tick(catalog, exit))
      intervals.push_back({closable_shapes.at(exit), *tick, kNoTick, true});
  }
  return intervals;
}

bool is_event_late(std::string_view text, Tick end_tick) {
  const std::optional<double> seconds = convert_to_number<double>(text.substr(text.rfind('@') + 1));
  return seconds && std::round(*seconds * kTicksPerSecond) >= end_tick;
}

std::string describe_added_events(const RunDefinition& definition, Tick end_tick) {
  if (definition.is_inferred()) return "closures unknown";
  std::vector<std::string> parts;
  for (const auto& [label, events] :
       {std::pair("closed", &definition.added_closures), {"opened", &definition.added_openings}}) {
    std::vector<std::string> texts;
    for (const std::string& text : *events)
      texts.push_back(is_event_late(text, end_tick) ? text + " (never happened: the run ends before it)"
                                                    : text);
    if (!texts.empty()) parts.push_back(fmt::format("{}: {}", label, fmt::join(texts, ", ")));
  }
  return fmt::to_string(fmt::join(parts, "; "));
}

}  // namespace throng
