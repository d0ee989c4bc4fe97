// The series that the tick summaries determine.

#include "base/units.h"
#include "query/evacuation_report.h"
#include "query/measurement_report.h"
#include "query/series/time_series.h"

namespace throng {
namespace {

/// Calls `add_summary` for each tick up to the end of `periods`. It calls `start_period` after the first tick
/// of each period, and `finish_period` after its last.
void visit_period_summaries(RunReader& reader, std::span<const Period> periods,
                            const std::function<void(const TickSummary&)>& add_summary,
                            const std::function<void()>& start_period,
                            const std::function<void(const Period&)>& finish_period) {
  if (periods.empty()) return;
  auto period = periods.begin();
  visit_summaries(reader, periods.back().last_tick + 1, [&](const TickSummary& summary) {
    add_summary(summary);
    if (summary.tick == period->last_tick) finish_period(*period++);
    if (period != periods.end() && summary.tick == period->first_tick) start_period();
  });
}

void visit_person_rows(RunReader& reader, std::span<const Period> periods, const SeriesRowVisitor& visit) {
  const Catalog& catalog = reader.get_catalog_header();
  struct Zone {
    SeriesValue id;
    CohortSelection selection;
    std::vector<std::pair<Tick, uint64_t>> uncleared_counts;
  };
  std::vector<Zone> zones = {{{}, select_cohorts(catalog)}};
  for (uint32_t zone = 0; zone < catalog.evacuation_zone_ids.size(); ++zone)
    zones.push_back({catalog.evacuation_zone_ids[zone], select_cohorts(catalog, zone)});
  // The summary after a tick has its sample of the evacuation area.
  const EvacuationReport whole_run = build_evacuation_report(reader);
  for (Zone& zone : zones) zone.uncleared_counts = whole_run.persons.list_uncleared_counts(zone.selection);
  PersonReport report(catalog);
  const auto finish_period = [&](const Period& period) {
    for (const auto& [id, selection, uncleared_counts] : zones) {
      const PersonCounts counts = report.sum_counts(selection);
      const auto next =
          std::ranges::upper_bound(uncleared_counts, period.last_tick, {}, &std::pair<Tick, uint64_t>::first);
      const SeriesValue values[] = {id,
                                    make_count_value(counts.at_home_count),
                                    make_count_value(counts.present_count),
                                    make_count_value(counts.exited_count),
                                    make_count_value(counts.caught_count),
                                    make_count_value(next[-1].second)};
      visit({.period = period, .values = values});
    }
  };
  visit_period_summaries(
      reader, periods, [&](const TickSummary& summary) { report.add_summary(summary); }, [] {},
      finish_period);
}

/// The rows of the exits or of the doors.
template <Catalog::Shape::Kind ShapeKind>
void visit_passage_rows(RunReader& reader, std::span<const Period> periods, const SeriesRowVisitor& visit) {
  struct Passage {
    const Catalog::Shape* shape = nullptr;
    uint64_t agent_count = 0;
    uint64_t person_count = 0;
    uint64_t total_person_count = 0;
  };
  constexpr bool kIsExit = ShapeKind == Catalog::Shape::Kind::kExit;
  std::vector<Passage> passages;
  for (const Catalog::Shape* shape : list_shapes(reader.get_catalog(), ShapeKind))
    passages.push_back({shape});
  if (passages.empty()) return;
  const auto add_persons = [&](uint64_t index, uint64_t count) -> Passage& {
    Passage& passage = passages.at(index);
    passage.person_count += count;
    passage.total_person_count += count;
    return passage;
  };
  const auto add_summary = [&](const TickSummary& summary) {
    const StepTally& tally = summary.tally;
    for (const auto& [index, count] : (kIsExit ? tally.exit_counts : tally.door_counts).get_entries())
      add_persons(index, count).agent_count += count;
    if (!kIsExit) return;
    for (const auto [index, count] : tally.get_counts(TallyKind::kExitPassengers)) add_persons(index, count);
  };
  const auto start_period = [&] {
    for (Passage& passage : passages) passage.agent_count = passage.person_count = 0;
  };
  visit_period_summaries(reader, periods, add_summary, start_period, [&](const Period& period) {
    const double seconds = convert_ticks_to_seconds(period.last_tick - period.first_tick);
    for (const auto& [shape, agent_count, person_count, total_person_count] : passages) {
      const SeriesValue values[] = {shape->id, make_count_value(agent_count), make_count_value(person_count),
                                    make_real_value(static_cast<double>(person_count) / seconds),
                                    make_count_value(total_person_count)};
      visit({.period = period, .shape = shape, .values = values});
    }
  });
}

void visit_measurement_rows(RunReader& reader, std::span<const Period> periods,
                            const SeriesRowVisitor& visit) {
  const std::vector<const Catalog::Shape*> shapes = list_measurements(reader.get_catalog());
  if (shapes.empty()) return;
  const MeasurementReport empty_report(reader.get_catalog());
  MeasurementReport report = empty_report;
  const auto finish_period = [&](const Period& period) {
    for (size_t index = 0; index < shapes.size(); ++index) {
      std::vector<SeriesValue> values = {shapes[index]->id, get_measurement_kind_name(*shapes[index])};
      for (const MeasurementField& field : list_measurement_fields()) {
        const std::optional<double> value =
            field.kind == shapes[index]->kind ? field.get_value(report.get_totals()[index]) : std::nullopt;
        values.push_back(value && field.is_count ? make_count_value(static_cast<uint64_t>(*value))
                                                 : make_real_value(value));
      }
      visit({.period = period, .shape = shapes[index], .values = values});
    }
  };
  visit_period_summaries(
      reader, periods, [&](const TickSummary& summary) { report.add_summary(summary); },
      [&] { report = empty_report; }, finish_period);
}

std::vector<SeriesColumn> list_passage_columns(std::string_view id_name) {
  using enum SeriesColumn::Type;
  return {{id_name, kText},
          {"agent_count", kInteger},
          {"person_count", kInteger},
          {"flow", kReal},
          {"total_person_count", kInteger}};
}

}  // namespace

SeriesTable make_person_table() {
  using enum SeriesColumn::Type;
  return {.name = "persons",
          .columns = {{"zone", kText},
                      {"at_home_count", kInteger},
                      {"present_count", kInteger},
                      {"exited_count", kInteger},
                      {"caught_count", kInteger},
                      {"uncleared_count", kInteger}},
          .visit_rows = visit_person_rows};
}

SeriesTable make_exit_table() {
  return {"exits", list_passage_columns("exit"), false, visit_passage_rows<Catalog::Shape::Kind::kExit>};
}

SeriesTable make_door_table() {
  return {"doors", list_passage_columns("door"), false, visit_passage_rows<Catalog::Shape::Kind::kDoor>};
}

SeriesTable make_measurement_table() {
  using enum SeriesColumn::Type;
  SeriesTable table = {
      "measurements", {{"measurement", kText}, {"kind", kText}}, false, visit_measurement_rows};
  for (const MeasurementField& field : list_measurement_fields())
    table.columns.push_back({field.key, field.is_count ? kInteger : kReal});
  return table;
}

}  // namespace throng
