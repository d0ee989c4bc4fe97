#include "runtime/open_run.h"

namespace throng {

bool is_run_url(const std::string& run) {
  return run.starts_with("http://") || run.starts_with("https://");
}

std::unique_ptr<RunReader> open_run(const std::string& run) {
  return open_run_directory(run);
}

}  // namespace throng
