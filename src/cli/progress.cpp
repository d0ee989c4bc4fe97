#include "cli/progress.h"

#include <fmt/format.h>
#include <sys/ioctl.h>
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
constexpr std::chrono::seconds kForecastRateWindow{30};

std::string format_duration(double seconds) {
  if (seconds < 100) return fmt::format("{:.0f} s", seconds);
  return seconds < 6000 ? fmt::format("{:.0f} min", seconds / 60) : fmt::format("{:.1f} h", seconds / 3600);
}

}  // namespace

StatusLine::StatusLine() : is_terminal_(::isatty(STDERR_FILENO) != 0) {}

bool StatusLine::is_due() const {
  return std::chrono::steady_clock::now() - print_time_ >= (is_terminal_ ? kTerminalInterval : kLogInterval);
}

void StatusLine::print_text(const std::string& text, bool is_last) {
  print_time_ = std::chrono::steady_clock::now();
  if (!is_terminal_) return void(std::fputs((text + "\n").c_str(), stderr));
  // A line that wraps could not be rewritten.
  winsize window{};
  const bool is_cut = !is_last && ::ioctl(STDERR_FILENO, TIOCGWINSZ, &window) == 0 && window.ws_col > 0;
  std::fputs(
      ("\r\033[K" + (is_cut ? text.substr(0, window.ws_col - 1) : text) + (is_last ? "\n" : "")).c_str(),
      stderr);
}

ProgressLine::~ProgressLine() {
  if (first_) line_.print_text(format_sample(*first_, ""), true);
}

void ProgressLine::update_progress(Tick tick, uint64_t agent_count, size_t region_count,
                                   const std::optional<RunForecast>& forecast) {
  latest_ = {Clock::now(), tick, agent_count, region_count};
  if (!first_) first_ = printed_ = latest_;
  if (!line_.is_due()) return;
  recent_samples_.push_back(printed_);
  while (recent_samples_.size() > 1 && latest_.time - recent_samples_.front().time > kForecastRateWindow)
    recent_samples_.pop_front();
  line_.print_text(format_sample(printed_, forecast ? format_forecast(*forecast) : ""), false);
  printed_ = latest_;
}

double ProgressLine::measure_rate(const Sample& start) const {
  const double seconds = std::chrono::duration<double>(latest_.time - start.time).count();
  return seconds > 0 ? (static_cast<double>(latest_.tick) - start.tick) / seconds : 0;
}

std::string ProgressLine::format_sample(const Sample& start, const std::string& forecast_text) const {
  return fmt::format("tick {}{}, {:.1f} ticks/s, {} agents present{}", latest_.tick, forecast_text,
                     measure_rate(start), latest_.agent_count,
                     latest_.region_count > 0 ? fmt::format(", {} regions", latest_.region_count) : "");
}

std::string ProgressLine::format_forecast(const RunForecast& forecast) const {
  const std::optional<RunForecast::End> end = forecast.predict_end();
  const double rate = measure_rate(recent_samples_.front());
  if (!end || end->tick <= latest_.tick || rate <= 0) return "";
  return fmt::format(" of about {} ({} left)", end->tick,
                     format_duration((end->tick - latest_.tick) * end->get_mean_load_share() / rate));
}

std::function<void(const ReferenceSimulation&)> make_progress_observer(
    const std::filesystem::path& directory) {
  return [directory, lock = std::shared_ptr<FileDescriptor>(), forecast = std::optional<RunForecast>(),
          progress = std::make_shared<ProgressLine>()](const ReferenceSimulation& simulation) mutable {
    if (!lock)
      lock = std::make_shared<FileDescriptor>(acquire_lock_file(get_run_lock_path(directory), kLockTimeout));
    const TickSummary& summary = simulation.get_summary();
    const Model& model = simulation.get_model();
    // A fork does not see its parent's removals.
    if (summary.tick == 0) {
      forecast.emplace(parse_catalog_header(model.get_world().get_catalog_bytes()).count_agents(),
                       model.get_definition().last_tick);
    }
    if (forecast) forecast->add_summary(summary);
    progress->update_progress(summary.tick, summary.state.agent_count, simulation.get_tiles().size(),
                              forecast);
    if (!simulation.is_finished()) return;
    progress.reset();
    warn_of_late_events(model.get_definition(), summary.tick);
  };
}

}  // namespace throng
