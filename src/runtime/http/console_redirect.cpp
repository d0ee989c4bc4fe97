#include "runtime/http/console_redirect.h"

#include <sys/wait.h>
#include <unistd.h>

#include <fstream>
#include <mutex>

#include "runtime/process.h"

namespace throng {
namespace {

constexpr auto kConsoleStartTimeout = std::chrono::seconds(60);

/// A `throng view` that ends with this process. Thread-safe.
class ChildConsole {
 public:
  ChildConsole(std::string cluster_url, std::filesystem::path log_path)
      : cluster_url_(std::move(cluster_url)), log_path_(std::move(log_path)) {}

  /// Starts the console unless it is running. Throws UnavailableError.
  std::string get_url() {
    const std::lock_guard lock(mutex_);
    if (!is_running()) {
      std::filesystem::remove(log_path_);
      pid_ = spawn_process(get_sibling_executable("throng"),
                           {"throng", "view", cluster_url_, fmt::format("--parent={}", ::getpid())},
                           log_path_, true);
    }
    wait_until([this] { return !is_running() || read_first_line().starts_with("http://"); },
               kConsoleStartTimeout);
    std::string line = read_first_line();
    if (!line.starts_with("http://")) throw UnavailableError("the console did not start: {}", line);
    return line;
  }

 private:
  bool is_running() {
    if (pid_ != 0 && ::waitpid(pid_, nullptr, WNOHANG) != 0) pid_ = 0;
    return pid_ != 0;
  }

  std::string read_first_line() const {
    std::string line;
    std::ifstream file(log_path_);
    std::getline(file, line);
    return file.eof() ? "" : line;
  }

  const std::string cluster_url_;
  const std::filesystem::path log_path_;
  std::mutex mutex_;
  pid_t pid_ = 0;
};

}  // namespace

void add_console_redirect(HttpServer& server, const std::string& cluster_url,
                          const std::filesystem::path& log_directory) {
  const auto console = std::make_shared<ChildConsole>(cluster_url, log_directory / "console.log");
  server.add_route("GET", "/", Workload::kControl, [console, cluster_url](const HttpRequest&) {
    if (cluster_url.starts_with("https://")) {
      return make_text_response(
          fmt::format("This is a Throng cluster. For its console, run this on your own machine:\n\n"
                      "THRONG_CREDENTIALS=DIRECTORY throng view {}\n",
                      cluster_url),
          "text/plain; charset=utf-8");
    }
    return HttpResponse{.status = 303, .headers = {{"Location", console->get_url()}}};
  });
}

}  // namespace throng
