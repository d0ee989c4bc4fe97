#include "cli/progress.h"

#include <fmt/format.h>
#include <unistd.h>

#include "cli/run_options.h"
#include "reference/reference_simulation.h"
#include "runtime/process.h"
#include "storage/run_directory.h"

namespace throng {
namespace {

constexpr std::chrono::milliseconds kTerminalInterval{250};
constexpr std::chrono::milliseconds kLogInterval{5000};
constexpr std::chrono::seconds kLockTimeout{1};

}  // namespace

StatusLine::StatusLine() : is_terminal_(::isatty(STDERR_FILENO) != 0) {}

bool StatusLine::is_due() const {
  return std::chrono::steady_clock::now() - print_time_ >= (is_terminal_ ? kTerminalInterval : kLogInterval);
}

void StatusLine::print_text(const std::string& text, bool is_last) {
  print_time_ = std::chrono::steady_clock::now();
  std::fputs(((is_terminal_ ? "\r\033[K" : "") + text + (is_terminal_ && !is_last ? "" : "\n")).c_str(),
             stderr);
}

ProgressLine::~ProgressLine() {
  if (first_) print_line(*first_, true);
}

void ProgressLine::update_progress(Tick tick, uint64_t agent_count, size_t region_count) {
  latest_ = {Clock::now(), tick, agent_count, region_count};
  if (!first_) first_ = printed_ = latest_;
  if (!line_.is_due()) return;
  print_line(printed_, false);
  printed_ = latest_;
}

void ProgressLine::print_line(const Sample& start, bool is_last) {
  const double seconds = std::chrono::duration<double>(latest_.time - start.time).count();
  const double rate = seconds > 0 ? (static_cast<double>(latest_.tick) - start.tick) / seconds : 0;
  line_.print_text(
      fmt::format("tick {}, {:.1f} ticks/s, {} agents present{}", latest_.tick, rate, latest_.agent_count,
                  latest_.region_count > 0 ? fmt::format(", {} regions", latest_.region_count) : ""),
      is_last);
}

std::function<void(const ReferenceSimulation&)> make_progress_observer(
    const std::filesystem::path& directory) {
  return [directory, lock = std::shared_ptr<FileDescriptor>(),
          progress = std::make_shared<ProgressLine>()](const ReferenceSimulation& simulation) mutable {
    if (!lock)
      lock = std::make_shared<FileDescriptor>(acquire_lock_file(get_run_lock_path(directory), kLockTimeout));
    const TickSummary& summary = simulation.get_summary();
    progress->update_progress(summary.tick, summary.state.agent_count, simulation.get_tiles().size());
    if (!simulation.is_finished()) return;
    progress.reset();
    warn_of_late_events(simulation.get_model().get_definition(), summary.tick);
  };
}

}  // namespace throng
