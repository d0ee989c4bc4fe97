#include <gtest/gtest.h>
#include <sys/wait.h>
#include <unistd.h>

#include <fstream>

#include "base/stop_signals.h"
#include "support/temporary_directory.h"

namespace throng {
namespace {

// Processes of different containers can have the same ID, so the rest of the name must differ.
TEST(TemporaryFileTest, ProcessesWithTheSameHistoryChooseDifferentSuffixes) {
  const TemporaryDirectory directory;
  const auto create_file = [&](const TemporaryFile& file) {
    const std::string name = file.get_path().filename();
    const std::ofstream stream(directory.get_path() / name.substr(name.rfind('-')));
  };
  for (int index = 0; index < 2; ++index) {
    if (const pid_t child = ::fork(); child != 0) {
      ASSERT_EQ(::waitpid(child, nullptr, 0), child);
      continue;
    }
    create_file(TemporaryFile(directory.get_path() / "target"));
    ::_exit(0);
  }
  EXPECT_EQ(std::distance(std::filesystem::directory_iterator(directory.get_path()), {}), 2);
}

}  // namespace
}  // namespace throng
