#include "runtime/stolen_time.h"

#include <unistd.h>

#include <fstream>

namespace throng {

std::chrono::microseconds read_stolen_time() {
  // The first line has the sums over all processors, in clock ticks (proc_stat(5)).
  constexpr int kStealColumn = 8;
  static const int64_t kTicksPerSecond = ::sysconf(_SC_CLK_TCK) * ::sysconf(_SC_NPROCESSORS_ONLN);
  std::ifstream file("/proc/stat");
  std::string label;
  file >> label;
  int64_t tick_count = 0;
  for (int column = 1; column <= kStealColumn; ++column) file >> tick_count;
  return std::chrono::microseconds(std::chrono::seconds(tick_count)) / kTicksPerSecond;
}

}  // namespace throng
