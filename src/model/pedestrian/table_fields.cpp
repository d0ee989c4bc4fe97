#include "model/pedestrian/table_fields.h"

#include "model/pedestrian/pedestrian_subsystem.h"

namespace throng {

std::vector<TableField> list_table_fields(const CongestionTable& table) {
  return table.router->list_fields(table.get_section<PedestrianSubsystem>(), table.first_tick);
}

}  // namespace throng
