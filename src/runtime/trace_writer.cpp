#include "runtime/trace_writer.h"

#include <fmt/format.h>
#include <pthread.h>
#include <unistd.h>

#include <array>
#include <cstdlib>
#include <ctime>
#include <filesystem>
#include <fstream>
#include <numeric>
#include <thread>

#include "base/error.h"
#include "base/thread_pool.h"
#include "base/trace.h"
#include "storage/run_directory.h"

namespace throng {
namespace {

void record_counter(TraceCounter counter, uint64_t time_ms) {
  record_trace_event(TraceKind::kCounter, static_cast<uint16_t>(counter), 0, static_cast<uint32_t>(time_ms));
}

void record_processor_times(pthread_t loop_thread) {
  std::ifstream file("/proc/stat");
  std::string name;
  std::array<uint64_t, 8> times_ms{};
  file >> name;
  for (uint64_t& time : times_ms) {
    file >> time;
    time = time * 1000 / ::sysconf(_SC_CLK_TCK);
  }
  const auto [user, nice, system, idle, io_wait, interrupts, soft_interrupts, steal] = times_ms;
  record_counter(TraceCounter::kMachineBusy, user + nice + system + interrupts + soft_interrupts);
  record_counter(TraceCounter::kMachineSteal, steal);
  record_counter(TraceCounter::kMachineTotal, std::accumulate(times_ms.begin(), times_ms.end(), uint64_t{0}));
  record_counter(TraceCounter::kProcess, std::clock() / (CLOCKS_PER_SEC / 1000));
  record_counter(TraceCounter::kEventLoop, get_thread_cpu_time(loop_thread) / std::chrono::milliseconds(1));
}

}  // namespace

void start_trace_writer() {
  const char* const value = std::getenv("THRONG_TRACE_DIR");
  if (value == nullptr || *value == 0) return;
  const std::filesystem::path directory = value;
  std::filesystem::create_directories(directory);
  const std::filesystem::path path = directory / fmt::format("{:016x}.trace", generate_run_id());
  std::ofstream file(path, std::ios::binary);
  if (!file) throw_system_error("cannot create " + path.string());
  enable_tracing();
  std::thread([file = std::move(file), loop_thread = ::pthread_self()]() mutable {
    while (true) {
      record_processor_times(loop_thread);
      const std::vector<TraceEvent> events = take_trace_events();
      file.write(reinterpret_cast<const char*>(events.data()), std::ssize(events) * sizeof(TraceEvent))
          .flush();
      std::this_thread::sleep_for(std::chrono::milliseconds(250));
    }
  }).detach();
}

}  // namespace throng
