#include "cli/command.h"
#include "runtime/process.h"

namespace throng {
namespace {

/// The daemons are in throng-daemon (cli/daemon), which loads no GIS library. Their command line stays
/// `throng NAME ...`.
void add_daemon_command(CLI::App& app, const std::string& name, const std::string& description) {
  CLI::App* command = app.add_subcommand(name, description)->prefix_command();
  command->set_help_flag();
  command->callback([command, name] {
    CommandLine command_line = {get_sibling_executable("throng"), name};
    std::ranges::copy(command->remaining(), std::back_inserter(command_line));
    replace_process(get_sibling_executable("throng-daemon"), command_line);
  });
}

void add_daemon_commands(CLI::App& app) {
  add_daemon_command(app, "node", "Run a node on a real machine");
  add_daemon_command(app, "coordinator", "Run a coordinator on a real machine");
  add_daemon_command(app, "etcd", "Run an etcd member on a real machine");
}

const CommandRegistration kRegistration(95, add_daemon_commands);

}  // namespace
}  // namespace throng
