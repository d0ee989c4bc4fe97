// Any text either raises InputError or gives a scenario whose areas are oriented and which can be written
// out. Run: scenario_fuzzer -dict=tests/fuzz/scenario.dict CORPUS_DIRECTORY examples

#include "base/bytes.h"
#include "importer/scenario_writer.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const std::string text(throng::view_as_text({data, size}));
  // Inline geometry goes through the same parsers as files, so the fuzzer need not open any.
  if (text.find("file:") != std::string::npos) return -1;
  try {
    const throng::Scenario scenario = throng::parse_scenario(text);
    for (const throng::LevelSpec& level : scenario.levels) {
      THRONG_CHECK(!level.walkable.empty());
      for (const throng::Polygon& polygon : level.walkable) {
        THRONG_CHECK(throng::measure_ring(polygon.shell) > 0);
        for (const auto& hole : polygon.holes) THRONG_CHECK(throng::measure_ring(hole) < 0);
      }
    }
    THRONG_CHECK(!throng::format_scenario(scenario).empty());
  } catch (const throng::InputError& error) {
    THRONG_CHECK(std::string_view(error.what()).starts_with("scenario.yaml:"));
  }
  return 0;
}
