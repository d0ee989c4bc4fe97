#include "cli/command.h"
#include "runtime/replay_process.h"

namespace throng {
namespace {

void add_replay_command(CLI::App& app) {
  // An empty group hides the command from --help.
  app.add_subcommand(kReplayCommandName)->group("")->callback(serve_replay);
}

const CommandRegistration kReplayRegistration(9, add_replay_command);

}  // namespace
}  // namespace throng
