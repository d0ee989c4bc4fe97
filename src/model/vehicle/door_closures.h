#pragma once

#include <map>
#include <span>
#include <utility>
#include <vector>

#include "model/vehicle/road_detours.h"

namespace throng {

/// The link that holds the offset on `link`, or on the link that it is a part of: the approach link of the
/// first closed door that a vehicle there can stop at, or else the whole link.
uint32_t find_link_part(const RoadNetwork& network, uint32_t link, int32_t offset_mm,
                        const RoadClosures& closures);

/// The road network of each closure state, with each link divided at its closed doors. The turns and arrivals
/// before such a door refer to DoorStop::approach_link. Links and turns keep their indices and their offsets.
class DoorClosures {
 public:
  /// `detours` was made from `states`, and must outlive this object.
  DoorClosures(const RoadDetours& detours, std::span<const RoadClosures> states);
  DoorClosures(const DoorClosures&) = delete;
  DoorClosures& operator=(const DoorClosures&) = delete;

  const RoadNetwork& get_network(uint32_t state) const { return state_variants_[state]->network; }

  /// Whether the network differs from that of RoadDetours.
  bool has_closed_door(uint32_t state) const { return !state_variants_[state]->links.empty(); }

 private:
  /// The arrays are empty while no door is closed.
  struct Variant {
    std::vector<Link> links;
    std::vector<Turn> turns;
    std::vector<IncomingTurn> incoming_turns;
    std::vector<Arrival> arrivals;
    std::vector<Destination> destinations;
    RoadNetwork network;

    void divide_links(const RoadClosures& closures);
    void move_arrivals(const RoadClosures& closures);
  };

  /// By the network of RoadDetours and the closed doors.
  std::map<std::pair<const RoadNetwork*, std::vector<uint32_t>>, Variant> variants_;
  std::vector<const Variant*> state_variants_;
};

}  // namespace throng
