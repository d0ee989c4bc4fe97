#include "query/series/time_series.h"

#include "base/units.h"
#include "query/rounding.h"

namespace throng {
namespace {

void check_sampled_request(RunReader& reader, const PeriodRequest& request) {
  if (!has_stored_state(reader, 0))
    throw InputError("the run has no samples of roads or density: it was made with --digests-only");
  const Tick sample_ticks = get_stored_density_grid(reader).interval_ticks;
  if (uint64_t{request.interval_seconds} * kTicksPerSecond % sample_ticks != 0) {
    throw InputError(
        "the interval of {} s is no multiple of {} s, at which this run samples roads and density",
        request.interval_seconds, convert_ticks_to_seconds(sample_ticks));
  }
  if (request.first_tick % sample_ticks != 0) {
    throw InputError("the first tick, {}, is no multiple of {}, at which this run samples roads and density",
                     request.first_tick, sample_ticks);
  }
}

}  // namespace

std::vector<Period> list_periods(RunReader& reader, const PeriodRequest& request, bool is_sampled) {
  if (request.interval_seconds == 0) throw InputError("the interval is 0 s, expected at least 1");
  const RunProgress progress = reader.get_progress();
  if (progress.committed_tick_count == 0) throw UnavailableError("the run has no committed tick yet");
  const Tick last_tick = request.last_tick.value_or(progress.committed_tick_count - 1);
  // It throws the error for a tick that the run does not have.
  if (const Tick tick = std::max(request.first_tick, last_tick); tick >= progress.committed_tick_count)
    reader.get_layout(tick);
  if (request.first_tick > last_tick)
    throw InputError("the first tick, {}, is after the last, {}", request.first_tick, last_tick);
  if (is_sampled) check_sampled_request(reader, request);
  const uint64_t interval_ticks = uint64_t{request.interval_seconds} * kTicksPerSecond;
  if (const uint64_t count = (last_tick - request.first_tick + interval_ticks - 1) / interval_ticks;
      count > kMaxSeriesPeriodCount) {
    throw InputError("an interval of {} s gives {} periods; the limit is {}", request.interval_seconds, count,
                     kMaxSeriesPeriodCount);
  }
  std::vector<Period> periods;
  for (uint64_t tick = request.first_tick; tick < last_tick; tick += interval_ticks)
    periods.push_back(
        {static_cast<Tick>(tick), static_cast<Tick>(std::min<uint64_t>(tick + interval_ticks, last_tick))});
  return periods;
}

SeriesValue make_count_value(uint64_t count) {
  return static_cast<int64_t>(count);
}

SeriesValue make_real_value(std::optional<double> value) {
  return value ? SeriesValue(round_result(*value)) : SeriesValue();
}

std::vector<SeriesTable> list_series_tables() {
  return {make_person_table(), make_exit_table(), make_door_table(), make_measurement_table(),
          make_road_table()};
}

SeriesTable find_series_table(std::string_view name) {
  std::vector<std::string_view> names;
  for (SeriesTable& table : list_series_tables()) {
    if (table.name == name) return std::move(table);
    names.push_back(table.name);
  }
  throw InputError("there is no series '{}'; expected one of {}", name, fmt::join(names, ", "));
}

}  // namespace throng
