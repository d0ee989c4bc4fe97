#include "exporter/agent_table.h"

#include <fmt/compile.h>

#include "query/csv.h"

namespace throng {

AgentTableWriter::AgentTableWriter(const Catalog& catalog, bool has_persons)
    : converter_(catalog.frame), person_catalog_(has_persons ? &catalog : nullptr) {
  for (const Catalog::Cohort& cohort : catalog.cohorts) group_fields_.push_back(escape_csv_field(cohort.id));
}

void AgentTableWriter::write_rows(std::FILE* file, std::span<const Entity> agents,
                                  std::string_view row_prefix) const {
  constexpr size_t kFlushSize = 1 << 16;
  std::string text;
  for (const Entity& agent : agents) {
    std::array<char, 6 * kMaxPointTextSize> row;
    char* end = fmt::format_to(row.data(), FMT_COMPILE("{},{},"), agent.id, get_kind_name(agent));
    end = converter_.write_point(end, {agent.position.x, agent.position.y});
    for (const int32_t value_mm :
         {agent.position.z, agent.vx * kTicksPerSecond, agent.vy * kTicksPerSecond}) {
      *end++ = ',';
      end = write_millimetres(end, value_mm);
    }
    *end++ = ',';
    text.append(row_prefix).append(row.data(), end);
    if (person_catalog_ == nullptr) {
      text += group_fields_.at(agent.cohort);
    } else {
      text += agent.is_carrier() ? escape_csv_field(person_catalog_->find_carrier_service(agent.id).id)
                                 : group_fields_.at(agent.cohort);
      text += fmt::format(",{},", person_catalog_->count_persons(agent));
      if (agent.is_passenger()) text += std::to_string(agent.progress);
    }
    text.push_back('\n');
    if (text.size() >= kFlushSize || &agent == &agents.back()) {
      if (std::fwrite(text.data(), 1, text.size(), file) != text.size())
        throw_system_error("cannot write the rows");
      text.clear();
    }
  }
}

}  // namespace throng
