#include "query/service_report.h"

#include <algorithm>
#include <cmath>
#include <nlohmann/json.hpp>

#include "query/evacuation_report.h"

namespace throng {
namespace {

using Json = nlohmann::ordered_json;

/// To one decimal; null if `count` is zero.
Json compute_rounded_mean(uint64_t sum, uint64_t count) {
  return count == 0 ? Json()
                    : Json(std::round(10.0 * static_cast<double>(sum) / static_cast<double>(count)) / 10);
}

/// The end of the dwell and the load of each train that has taken somebody.
std::vector<ServiceHistory::TickCount> list_train_departures(const ServiceHistory& history,
                                                             const Catalog::Service& train, Tick start_tick) {
  std::vector<ServiceHistory::TickCount> departures;
  for (const auto& [tick, count] : history.boardings) {
    const Tick step_tick = tick - 1;
    const Tick departure_tick =
        step_tick - (step_tick - start_tick) % train.headway_ticks + train.dwell_ticks;
    if (departures.empty() || departures.back().tick != departure_tick)
      departures.push_back({departure_tick});
    departures.back().count += count;
  }
  return departures;
}

Json convert_service(const ServiceHistory& history, const Catalog::Service& service,
                     const RunDefinition& definition) {
  uint64_t boarded_count = 0;
  for (const auto& [tick, count] : history.boardings) boarded_count += count;
  uint64_t waiting_seconds = 0;
  ServiceHistory::TickCount peak;
  for (const ServiceHistory::TickCount& sample : history.waiting_counts) {
    waiting_seconds += sample.count;
    if (sample.count > peak.count) peak = sample;
  }
  Json entry = {{"kind", kServiceKindNames.at(static_cast<size_t>(service.kind))},
                {"capacity", service.capacity == 0 ? Json() : Json(service.capacity)},
                {"boarded_count", boarded_count},
                {"alighted_count", history.alighted_count},
                {"departure_count", history.departure_count},
                {"mean_load", compute_rounded_mean(history.departed_count, history.departure_count)},
                {"last_boarding_time",
                 history.boardings.empty() ? Json() : convert_to_seconds(history.boardings.back().tick)},
                {"waiting_person_seconds", waiting_seconds},
                {"mean_waiting_time", compute_rounded_mean(waiting_seconds, boarded_count)},
                {"max_waiting_count", peak.count},
                {"max_waiting_count_time", peak.count == 0 ? Json() : convert_to_seconds(peak.tick)}};
  if (service.kind != ServiceKind::kTrain) return entry;
  // A recovered run may lack its starts.
  if (service.startable >= definition.start_ticks.size()) {
    entry["departure_count"] = nullptr;
    return entry;
  }
  const auto departures = list_train_departures(history, service, definition.start_ticks[service.startable]);
  entry["departure_count"] = departures.size();
  entry["mean_load"] = compute_rounded_mean(boarded_count, departures.size());
  entry["departures"] = Json::array();
  for (const auto& [tick, load] : departures)
    entry["departures"].push_back({{"time", convert_to_seconds(tick)}, {"load", load}});
  return entry;
}

}  // namespace

ServiceReport::ServiceReport(const Catalog& catalog) : histories(catalog.services.size()) {
  for (size_t index = 0; index < histories.size(); ++index)
    indices_[catalog.services[index].get_tally_index()] = index;
}

void ServiceReport::add_summary(const TickSummary& summary) {
  const auto get_history = [&](uint64_t tally_index) -> ServiceHistory& {
    const auto found = indices_.find(tally_index);
    if (found == indices_.end())
      throw CorruptDataError("the tally of tick {} has the unknown service {:#x}", summary.tick, tally_index);
    return histories[found->second];
  };
  const StepTally& tally = summary.tally;
  for (const auto [index, count] : tally.get_counts(TallyKind::kServiceBoardings))
    get_history(index).boardings.push_back({summary.tick, static_cast<uint32_t>(count)});
  for (const auto [index, count] : tally.get_counts(TallyKind::kServiceWaiting))
    get_history(index).waiting_counts.push_back({summary.tick - 1, static_cast<uint32_t>(count)});
  for (const auto& [kind, member] :
       {std::pair(TallyKind::kServiceAlightings, &ServiceHistory::alighted_count),
        {TallyKind::kServiceDepartures, &ServiceHistory::departure_count},
        {TallyKind::kServiceDepartingLoad, &ServiceHistory::departed_count}}) {
    for (const auto [index, count] : tally.get_counts(kind)) get_history(index).*member += count;
  }
}

Json convert_services_to_json(const ServiceReport& report, const Catalog& catalog,
                              const RunDefinition& definition) {
  Json::object_t services;
  for (size_t index = 0; index < catalog.services.size(); ++index) {
    services.emplace_back(catalog.services[index].id,
                          convert_service(report.histories[index], catalog.services[index], definition));
  }
  return services;
}

}  // namespace throng
