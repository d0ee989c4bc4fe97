#include "cli/console/scratch_directory.h"

#include <cstdlib>
#include <mutex>
#include <set>

#include "base/error.h"

namespace throng {
namespace {

std::mutex scratch_paths_mutex;
std::set<std::filesystem::path> scratch_paths;

}  // namespace

ScratchDirectory::ScratchDirectory() {
  std::string name =
      std::filesystem::absolute(std::filesystem::temp_directory_path()) / "throng-console-XXXXXX";
  const std::lock_guard lock(scratch_paths_mutex);
  if (::mkdtemp(name.data()) == nullptr) throw_system_error("cannot create " + name);
  path_ = name;
  scratch_paths.insert(path_);
}

ScratchDirectory::~ScratchDirectory() {
  std::error_code ignored;
  std::filesystem::remove_all(path_, ignored);
  const std::lock_guard lock(scratch_paths_mutex);
  scratch_paths.erase(path_);
}

void ScratchDirectory::remove_all_directories() {
  const std::lock_guard lock(scratch_paths_mutex);
  std::error_code ignored;
  for (const std::filesystem::path& path : scratch_paths) std::filesystem::remove_all(path, ignored);
}

}  // namespace throng
