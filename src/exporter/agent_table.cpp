#include "exporter/agent_table.h"

#include <fmt/compile.h>

#include "query/csv.h"

namespace throng {

AgentTableWriter::AgentTableWriter(const Catalog& catalog) : converter_(catalog.frame) {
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
    text.append(row_prefix).append(row.data(), end).append(group_fields_.at(agent.cohort)).push_back('\n');
    if (text.size() >= kFlushSize || &agent == &agents.back()) {
      if (std::fwrite(text.data(), 1, text.size(), file) != text.size())
        throw_system_error("cannot write the rows");
      text.clear();
    }
  }
}

}  // namespace throng
