#include <fmt/format.h>

#include "base/error.h"
#include "cli/command.h"
#include "runtime/transport/credentials.h"

namespace throng {
namespace {

struct CredentialsArguments {
  std::string output_directory;
  std::vector<std::string> names;
  std::string issuer_directory;
  std::optional<std::string> user_name;
  bool is_read_only = false;
};

void execute_credentials(const CredentialsArguments& arguments) {
  if (arguments.user_name) {
    issue_credentials(arguments.output_directory, arguments.issuer_directory,
                      {arguments.is_read_only ? Role::kReader : Role::kUser, *arguments.user_name});
    return fmt::print("{}: give to {}, who sets THRONG_CREDENTIALS to it\n", arguments.output_directory,
                      *arguments.user_name);
  }
  if (arguments.names.empty())
    throw InputError("expected either --names for a cluster, or --user and --issuer");
  create_credentials(arguments.output_directory, arguments.names);
  fmt::print(
      "{0}/member: copy to every machine of the cluster, and pass to --credentials\n"
      "{0}/client: give to administrators, who set THRONG_CREDENTIALS to it\n",
      arguments.output_directory);
}

void add_credentials_command(CLI::App& app) {
  const auto arguments = std::make_shared<CredentialsArguments>();
  CLI::App& command = *app.add_subcommand(
      "credentials", "Create the TLS credentials of a cluster of real machines, or of one of its users");
  command
      .add_option("--output", arguments->output_directory,
                  "Receives the directories `member` and `client`, or the user's files")
      ->required();
  CLI::Option* const names =
      command
          .add_option("--names", arguments->names,
                      "The names or IP addresses of the coordinators and etcd members, comma-separated")
          ->delimiter(',');
  CLI::Option* const user =
      command
          .add_option("--user", arguments->user_name,
                      "Issue a certificate with which this user cancels and deletes only their own runs")
          ->excludes(names);
  user->needs(command
                  .add_option("--issuer", arguments->issuer_directory,
                              "The cluster's `client` directory, which signs the user's certificate")
                  ->needs(user));
  command.add_flag("--read-only", arguments->is_read_only, "The user may only read")->needs(user);
  command.callback([arguments] { execute_credentials(*arguments); });
}

const CommandRegistration kRegistration(94, add_credentials_command);

}  // namespace
}  // namespace throng
