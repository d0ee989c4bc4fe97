#include "cli/console/job_queue.h"

#include <unistd.h>

#include <csignal>
#include <nlohmann/json.hpp>
#include <ranges>

#include "runtime/open_run.h"

namespace throng {
namespace {

constexpr size_t kMaxPendingJobCount = 16;
/// Compiling a city takes all cores and gigabytes of memory.
constexpr size_t kMaxPreparingJobCount = 2;
constexpr size_t kMaxEndedJobCount = 20;

}  // namespace

uint64_t JobQueue::add_job(std::string name, const std::function<RunCommand()>& prepare_command,
                           std::shared_ptr<ScenarioUpload> upload) {
  const std::lock_guard lock(mutex_);
  if (std::cmp_greater_equal(std::ranges::count_if(jobs_, &Job::is_pending), kMaxPendingJobCount))
    throw UnavailableError("{} submissions are being prepared; wait for one to end", kMaxPendingJobCount);
  jobs_.push_back({next_id_, std::move(name), prepare_command(), std::move(upload)});
  return next_id_++;
}

void JobQueue::end_job(Job& job) {
  job.has_ended = true;
  job.process.reset();
  job.upload.reset();
  // This removes only a directory that is still empty.
  if (!job.command.output_directory.empty()) ::rmdir(job.command.output_directory.c_str());
}

void JobQueue::update_job(Job& job) {
  if (!job.process) job.process = std::make_unique<CommandProcess>(job.command.arguments);
  const std::filesystem::path& directory = job.command.output_directory;
  const bool has_ended = job.process->has_ended();
  // Between its creation and its lock, the run would be listed as stopped.
  const bool has_started = !job.run && !directory.empty() && is_run_live(directory);
  if (!has_ended && !has_started) return;
  job.log = job.process->read_log();
  job.upload.reset();
  if (!job.run) job.run = store_.find_id(directory.empty() ? job.log.url : directory.string());
  if (!has_ended) return;
  // The run's own state tells of a cancellation.
  if (job.run && job.process->has_ended_by(SIGTERM)) job.log.error.clear();
  end_job(job);
}

void JobQueue::update_jobs() {
  const std::lock_guard lock(mutex_);
  size_t pending_count = 0;
  for (Job& job : jobs_) {
    if (job.has_ended || (job.is_pending() && ++pending_count > kMaxPreparingJobCount)) continue;
    try {
      update_job(job);
    } catch (const std::runtime_error& error) {
      job.log.error = error.what();
      end_job(job);
    }
  }
  size_t ended_count = std::ranges::count_if(jobs_, &Job::has_ended);
  std::erase_if(jobs_, [&](const Job& job) {
    const bool is_removed = job.has_ended && (job.is_dismissed || ended_count > kMaxEndedJobCount);
    ended_count -= is_removed ? 1 : 0;
    return is_removed;
  });
}

nlohmann::json JobQueue::list_jobs() {
  const std::lock_guard lock(mutex_);
  nlohmann::json list = nlohmann::json::array();
  for (const Job& job : jobs_ | std::views::reverse) {
    if (job.is_dismissed) continue;
    list.push_back({{"id", job.id},
                    {"name", job.name},
                    {"state", job.is_pending()        ? "preparing"
                              : job.log.error.empty() ? "started"
                                                      : "failed"},
                    {"run", job.run ? nlohmann::json(*job.run) : nlohmann::json()},
                    {"warnings", job.log.warnings},
                    {"error", job.log.error}});
  }
  return list;
}

void JobQueue::stop_job(Job& job) {
  job.is_dismissed = true;
  if (!job.is_pending()) return;
  if (job.process) return job.process->stop_process();
  end_job(job);
}

void JobQueue::dismiss_job(uint64_t id) {
  const std::lock_guard lock(mutex_);
  const auto job = std::ranges::find(jobs_, id, &Job::id);
  if (job != jobs_.end()) stop_job(*job);
}

void JobQueue::stop_pending_jobs() {
  const std::lock_guard lock(mutex_);
  for (Job& job : jobs_) {
    if (!job.is_pending()) continue;
    stop_job(job);
    end_job(job);
  }
}

}  // namespace throng
