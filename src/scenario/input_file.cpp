#include "scenario/input_file.h"

#include <cstdio>
#include <cstring>
#include <memory>

#include "base/error.h"
#include "scenario/scenario_limits.h"

namespace throng {

std::string read_input_file(const std::filesystem::path& path) {
  const auto throw_unreadable = [&] {
    throw InputError("cannot read {}: {}", path.string(), std::strerror(errno));
  };
  const auto close_file = [](std::FILE* file) { std::fclose(file); };
  const std::unique_ptr<std::FILE, decltype(close_file)> file(std::fopen(path.c_str(), "rb"));
  if (!file) throw_unreadable();
  std::error_code size_error;
  const bool is_too_large =
      std::filesystem::file_size(path, size_error) > kMaxScenarioFileSize && !size_error;
  std::string text;
  char block[1 << 16];
  while (std::feof(file.get()) == 0) {
    text.append(block, std::fread(block, 1, sizeof(block), file.get()));
    if (std::ferror(file.get()) != 0) throw_unreadable();
    if (is_too_large || text.size() > kMaxScenarioFileSize) {
      throw InputError("{} is larger than the limit of {} bytes", path.string(), kMaxScenarioFileSize);
    }
  }
  return text;
}

}  // namespace throng
