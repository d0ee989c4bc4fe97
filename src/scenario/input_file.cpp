#include "scenario/input_file.h"

#include <fcntl.h>
#include <unistd.h>

#include <cstdio>
#include <cstring>
#include <memory>
#include <tuple>

#include "base/error.h"
#include "scenario/scenario_limits.h"

namespace throng {
namespace {

bool is_in_upload_scope = false;

void check_upload_scope(const std::filesystem::path& path) {
  // The system ignores what follows a null character.
  const std::filesystem::path normal_path = std::filesystem::path(path.c_str()).lexically_normal();
  if (is_in_upload_scope &&
      (normal_path.is_absolute() || (!normal_path.empty() && *normal_path.begin() == "..")))
    throw InputError("cannot read {}: it is outside the uploaded files", path.c_str());
}

[[noreturn]] void throw_unreadable(const std::filesystem::path& path) {
  throw InputError("cannot read {}: {}", path.string(), std::strerror(errno));
}

void check_input_size(const std::filesystem::path& path, size_t size) {
  if (size > kMaxScenarioFileSize)
    throw InputError("{} is larger than the limit of {} bytes", path.string(), kMaxScenarioFileSize);
}

auto open_input_file(const std::filesystem::path& path) {
  const auto close_file = [](std::FILE* file) { std::fclose(file); };
  std::unique_ptr<std::FILE, decltype(close_file)> file(std::fopen(path.c_str(), "rb"));
  if (!file) throw_unreadable(path);
  std::error_code size_error;
  const size_t size = std::filesystem::file_size(path, size_error);
  if (!size_error) check_input_size(path, size);
  return file;
}

}  // namespace

void check_input_file(const std::filesystem::path& path) {
  check_upload_scope(path);
  if (std::error_code error; std::filesystem::exists(path, error) && !std::filesystem::is_regular_file(path))
    throw InputError("cannot read {}: it is not a regular file", path.string());
  open_input_file(path);
}

std::string read_input_file(const std::filesystem::path& path) {
  check_upload_scope(path);
  const auto file = open_input_file(path);
  std::string text;
  char block[1 << 16];
  while (std::feof(file.get()) == 0) {
    text.append(block, std::fread(block, 1, sizeof(block), file.get()));
    if (std::ferror(file.get()) != 0) throw_unreadable(path);
    check_input_size(path, text.size());
  }
  return text;
}

UploadScope::UploadScope(const std::filesystem::path& directory)
    : previous_directory_(::open(".", O_PATH | O_CLOEXEC), "cannot open the working directory") {
  std::filesystem::current_path(directory);
  is_in_upload_scope = true;
}

UploadScope::~UploadScope() {
  is_in_upload_scope = false;
  std::ignore = ::fchdir(previous_directory_.get());
}

}  // namespace throng
