// Times the way from a scenario file to tick 0. Usage: compiler_benchmark SCENARIO [THREAD_COUNT]

#include <spdlog/spdlog.h>
#include <spdlog/stopwatch.h>

#include "compiler/compiler.h"
#include "world/initial_state.h"
#include "world/sections.h"

namespace throng {
namespace {

void run_benchmark(const std::filesystem::path& path, size_t thread_count) {
  spdlog::set_level(spdlog::level::debug);
  ThreadPool pool(thread_count);
  spdlog::stopwatch stopwatch;
  const Scenario scenario = load_scenario(path);
  fmt::print("parse: {:.3f} s\n", stopwatch.elapsed().count());
  stopwatch.reset();
  const auto world = make_world(compile_world(scenario, pool));
  const WorldFile& file = world->get_file();
  fmt::print(
      "compile: {:.3f} s; {} cells, {} edges, {} spawn points; {:.1f} MB, of which placement {:.1f} MB\n",
      stopwatch.elapsed().count(), world->get_mesh().cells.size(), world->get_mesh().edges.size(),
      world->get_population().spawn_points.size(), file.get_bytes().size() / 1e6,
      file.get_section_bytes(kPlacementRunsSection).size() / 1e6);
  stopwatch.reset();
  const size_t entity_count = place_initial_entities(*world, 1, kEverywhere).size();
  fmt::print("place {} entities on one thread: {:.3f} s\n", entity_count, stopwatch.elapsed().count());
}

}  // namespace
}  // namespace throng

int main(int argc, char** argv) {
  try {
    if (argc < 2) throw throng::InputError("usage: compiler_benchmark SCENARIO [THREAD_COUNT]");
    throng::run_benchmark(argv[1], argc > 2 ? std::stoul(argv[2]) : throng::get_core_count());
  } catch (const std::exception& error) {
    std::fprintf(stderr, "%s\n", error.what());
    return 1;
  }
}
