#pragma once

#include <memory>
#include <utility>

#include "model/core/subsystem.h"
#include "routing/router.h"
#include "world/barriers.h"
#include "world/doors.h"
#include "world/world.h"

namespace throng {

/// The immutable data of a run: what all subsystems share, and the subsystems.
struct RunRules {
  RunRules(std::shared_ptr<const World> compiled_world, RunDefinition run_definition)
      : world(std::move(compiled_world)),
        definition(std::move(run_definition)),
        closures(definition),
        barriers(world->get_file()),
        doors(world->get_file()),
        router(std::make_shared<const Router>(world, definition)) {}

  /// Subsystems keep a reference to this object.
  RunRules(const RunRules&) = delete;
  RunRules& operator=(const RunRules&) = delete;

  template <typename Type>
  void add_subsystem() {
    subsystems.get(Type::kId) = std::make_unique<const Type>(*this);
  }

  template <typename Type>
  const Type& get_subsystem() const {
    return static_cast<const Type&>(*subsystems.get(Type::kId));
  }

  std::shared_ptr<const World> world;
  RunDefinition definition;
  ClosureSchedule closures;
  BarrierIndex barriers;
  Doors doors;
  /// Knows only the run's events. Steps use CongestionTable::router.
  std::shared_ptr<const Router> router;
  BySubsystem<std::unique_ptr<const Subsystem>> subsystems;
};

}  // namespace throng
