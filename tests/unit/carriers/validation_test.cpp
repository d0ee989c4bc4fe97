#include <gtest/gtest.h>

#include "support/carrier_scenarios.h"
#include "world/sections.h"

namespace throng {
namespace {

/// Expects that the world of `bytes` is refused after `damage(elements)` has changed the section `name`.
template <typename Element>
void expect_refusal(Bytes bytes, std::string_view name, void (*damage)(std::span<Element>)) {
  const std::span<const Element> elements = WorldFile(bytes, nullptr).get_section<Element>(name);
  damage({const_cast<Element*>(elements.data()), elements.size()});
  EXPECT_THROW(validate_world(*make_world(std::move(bytes))), CorruptDataError) << name;
}

TEST(CarrierValidation, RefusesIndicesAndDurationsOutOfRange) {
  const std::shared_ptr<const World> world = compile_test_world(make_random_carrier_scenario(1, false));
  const Bytes bytes(world->get_file().get_bytes().begin(), world->get_file().get_bytes().end());
  const auto damage_services = [&](void (*damage)(std::span<CarrierService>)) {
    expect_refusal(bytes, Carriers::kServiceSection, damage);
  };
  damage_services([](auto services) { services.front().travel_seconds = 0; });
  damage_services([](auto services) { services.front().first_carrier_id += 1; });
  damage_services([](auto services) { services.back().boarding_seconds = 0; });
  damage_services([](auto services) { services.back().point_count = 0; });
  damage_services([](auto services) { services.back().stop_count += 1; });
  damage_services([](auto services) { services.back().first_leg_cohort += 1; });
  damage_services([](auto services) { services.back().startable = 9; });
  expect_refusal<CarrierStop>(bytes, Carriers::kStopSection, [](auto stops) { stops.back().zone = 99; });
  expect_refusal<CarrierStop>(bytes, Carriers::kStopSection, [](auto stops) { stops.back().service = 0; });
  expect_refusal<AlightingPoint>(bytes, Carriers::kPointSection, [](auto points) { points.back().cell = 0; });
  expect_refusal<Via>(bytes, kViasSection, [](auto vias) { vias.back().stop = 99; });
}

}  // namespace
}  // namespace throng
