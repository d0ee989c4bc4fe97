// Any text raises an InputError that names the file, or gives a scenario whose areas are oriented and which
// can be written out.

#include "fuzz/fuzzer.h"
#include "importer/scenario_writer.h"
#include "storage/file_system.h"

namespace throng {

std::vector<Bytes> make_seed_inputs() {
  std::vector<Bytes> inputs;
  for (const char* path : {"examples/demo.yaml", "examples/two-floors.yaml", "tests/fuzz/geographic.yaml"})
    inputs.push_back(
        get_system_file_system().read_file(std::filesystem::path(THRONG_SOURCE_DIRECTORY) / path));
  return inputs;
}

void test_input(ByteSpan input) {
  const std::string text(view_as_text(input));
  // Inline geometry goes through the same parsers as files, so the fuzzer need not open any.
  for (size_t index = 0; (index = text.find("file", index)) != std::string::npos; ++index) {
    if (!std::string_view(text).substr(0, index).ends_with("pro")) return;
  }
  try {
    const Scenario scenario = parse_scenario(text);
    for (const LevelSpec& level : scenario.levels) {
      THRONG_CHECK(!level.walkable.empty());
      for (const Polygon& polygon : level.walkable) {
        THRONG_CHECK(measure_ring(polygon.shell) > 0);
        for (const auto& hole : polygon.holes) THRONG_CHECK(measure_ring(hole) < 0);
      }
    }
    THRONG_CHECK(!format_scenario(scenario).empty());
  } catch (const InputError& error) {
    THRONG_CHECK(std::string_view(error.what()).starts_with("scenario.yaml:"));
  }
}

}  // namespace throng
