#pragma once

#include <fmt/format.h>

#include <cstdint>
#include <filesystem>
#include <ranges>
#include <string>
#include <vector>

namespace throng {

/// The files that a scenario includes as a `base` or a `patch`. Their lines are numbered after those of the
/// scenario's own file, so one integer locates any value.
struct IncludedFiles {
  struct File {
    std::filesystem::path path;
    /// Added to the number of each of its lines.
    uint32_t line_offset = 0;
  };

  /// Ascending by `line_offset`.
  std::vector<File> files;

  /// "FILE:LINE"; `own_path` is the scenario's own file.
  std::string locate_line(const std::filesystem::path& own_path, uint32_t line) const {
    for (const File& file : files | std::views::reverse) {
      if (line > file.line_offset) return fmt::format("{}:{}", file.path.string(), line - file.line_offset);
    }
    return fmt::format("{}:{}", own_path.string(), line);
  }

  /// "line LINE", or for an included file "FILE:LINE".
  std::string describe_line(uint32_t line) const {
    return files.empty() || line <= files[0].line_offset ? fmt::format("line {}", line)
                                                         : locate_line({}, line);
  }
};

}  // namespace throng
