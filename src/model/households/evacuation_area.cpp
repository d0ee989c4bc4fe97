#include "model/households/evacuation_area.h"

#include "model/core/step_call.h"
#include "world/sections.h"

namespace throng {

EvacuationArea::EvacuationArea(const RunRules& rules)
    : has_zones_(rules.world->get_file().has_section(kEvacuationAreaSection)),
      area_(rules.world->get_file().get_optional_section<AreaIndex::Edge>(kEvacuationAreaSection)) {}

void EvacuationArea::step_entities(const StepCall& call) const {
  if (!has_zones_ || !is_evacuation_sample_due(call.tick)) return;
  for (const Entity& entity : call.owned) {
    if ((!entity.is_agent() && call.get_population().cohorts[entity.cohort].is_households != 0) ||
        area_.contains({entity.position.x, entity.position.y}))
      continue;
    call.output.tally.add_count(TallyKind::kOutsidePersons, entity.cohort,
                                call.get_population().count_persons(entity));
  }
}

}  // namespace throng
