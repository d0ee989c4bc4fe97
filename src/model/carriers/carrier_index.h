#pragma once

#include <map>
#include <span>
#include <vector>

#include "model/carriers/carrier_state.h"
#include "model/core/step_call.h"

namespace throng {

/// The stop to which `pedestrian` walks or at which it waits, or kNoIndex.
uint32_t find_target_stop(const Population& population, const Entity& pedestrian);

/// The stop at which `entity`, of the state of `tick`, is ready to board, or kNoIndex.
uint32_t find_applied_stop(const World& world, const Entity& entity, Tick tick);

/// The stop at which `carrier` stands, or kNoIndex.
uint32_t find_standing_stop(const CarrierService& service, const Entity& carrier);

bool is_at_destination(const CarrierService& service, const Entity& carrier);

/// The wide entities of lifts and shuttles in both spans of one step, sorted for its look-ups.
class CarrierIndex {
 public:
  /// An entity, under the key of its list.
  struct Entry {
    uint32_t key = 0;
    const Entity* entity = nullptr;
  };

  /// Between decisions, it lists only the stops.
  void load_entities(const StepCall& call);

  std::span<const Entry> get_stops() const { return stops_; }

  /// These two are null if the step does not have the entity.
  const Entity* find_stop(uint32_t stop) const { return find_entity(stops_, stop); }
  const Entity* find_carrier(EntityId id) const { return find_entity(carriers_, id); }

  // These three ascend by ID.
  std::span<const Entry> find_standing_carriers(uint32_t stop) const { return find_entries(standing_, stop); }
  std::span<const Entry> find_applicants(uint32_t stop) const { return find_entries(applicants_, stop); }
  /// The passengers in kRidingStage.
  std::span<const Entry> find_riders(EntityId carrier_id) const { return find_entries(riders_, carrier_id); }

 private:
  static std::span<const Entry> find_entries(std::span<const Entry> entries, uint32_t key) {
    return std::ranges::equal_range(entries, key, {}, &Entry::key);
  }

  static const Entity* find_entity(std::span<const Entry> entries, uint32_t key) {
    const std::span<const Entry> matches = find_entries(entries, key);
    return matches.empty() ? nullptr : matches.front().entity;
  }

  void add_decision_entity(const StepCall& call, const Entity& entity);

  std::vector<Entry> stops_;
  std::vector<Entry> carriers_;
  std::vector<Entry> standing_;
  std::vector<Entry> applicants_;
  std::vector<Entry> riders_;
};

/// The stops of shuttles to which somebody walks, or at which somebody waits.
struct StopDemand {
  /// Before the first sample, every stop counts.
  bool is_sampled = false;
  /// By each of those stops: a bit for each ring of its queue whose pedestrians pause (stop_queues.h).
  std::map<uint32_t, uint64_t> paused_rings;

  bool contains(uint32_t stop) const { return !is_sampled || paused_rings.contains(stop); }
  uint64_t get_paused_rings(uint32_t stop) const {
    const auto entry = paused_rings.find(stop);
    return entry == paused_rings.end() ? 0 : entry->second;
  }
};

/// A StepCall for the rules of carriers, stops and passengers.
struct CarrierCall : StepCall {
  bool is_closed(const CarrierService& service) const {
    return rules.closures.get_state(tick).is_closed(service.closable);
  }

  uint32_t count_riders(EntityId carrier_id) const { return index.find_riders(carrier_id).size(); }

  void tally_service(TallyKind kind, const CarrierService& service, uint64_t count = 1) const {
    output.tally.add_count(kind, get_tally_index(service), count);
  }

  /// Tallies that the carrier `carrier_id` leaves a stop.
  void tally_departure(const CarrierService& service, EntityId carrier_id) const {
    if (count_riders(carrier_id) == 0) return;
    tally_service(TallyKind::kServiceDepartures, service);
    tally_service(TallyKind::kServiceDepartingLoad, service, count_riders(carrier_id));
  }

  const Carriers& carriers;
  const CarrierIndex& index;
  const StopDemand& demand;
};

}  // namespace throng
