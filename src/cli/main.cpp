#include <spdlog/sinks/stdout_color_sinks.h>
#include <spdlog/spdlog.h>

#include <unistd.h>

#include <csignal>
#include <cstdio>
#include <cstring>
#include <map>
#include <span>

#include "base/error.h"
#include "base/terminal_text.h"
#include "cli/command.h"
#include "model/model.h"

namespace throng {
namespace {

constexpr int kExitFailure = 1;
constexpr int kExitBadInput = 2;
constexpr int kExitUnavailable = 3;

std::multimap<int, CommandFactory>& get_command_factories() {
  static std::multimap<int, CommandFactory> factories;
  return factories;
}

int report_error(const std::exception& error, int exit_status) {
  std::fprintf(stderr, "error: %s\n", escape_control_characters(error.what()).c_str());
  return exit_status;
}

/// Async-signal-safe. A log would otherwise not tell a crash from a kill.
void report_crash(int signal) {
  for (const char* text : {"[critical] ended by SIG", ::sigabbrev_np(signal), "\n"})
    std::ignore = ::write(STDERR_FILENO, text, std::strlen(text));
  std::signal(signal, SIG_DFL);
  std::raise(signal);
}

/// In the reverse order, as CLI11 takes them. It reads "--name=" as "--name", and would take the next
/// argument for the value.
std::vector<std::string> list_arguments(std::span<char*> arguments) {
  std::vector<std::string> list;
  for (const std::string_view argument : arguments) {
    const bool has_empty_value = argument.starts_with("--") && argument.find('=') == argument.size() - 1;
    list.emplace_back(argument.substr(0, argument.size() - (has_empty_value ? 1 : 0)));
    if (has_empty_value) list.emplace_back();
  }
  std::ranges::reverse(list);
  return list;
}

int run_command(int argument_count, char** arguments) {
  for (const int signal : {SIGABRT, SIGBUS, SIGFPE, SIGILL, SIGSEGV}) {
    // A sanitizer's handler gives a better report.
    struct sigaction action{};
    if (::sigaction(signal, nullptr, &action) == 0 && action.sa_handler == SIG_DFL)
      std::signal(signal, report_crash);
  }
  spdlog::set_default_logger(spdlog::stderr_color_mt("throng"));
  CLI::App app("Throng: reproducible evacuation simulation on a cluster", "throng");
  app.set_version_flag("--version",
                       fmt::format("throng {}, model version {}", THRONG_VERSION, kModelVersion));
  app.require_subcommand(1);
  for (const auto& [order, factory] : get_command_factories()) factory(app);
  try {
    app.parse(list_arguments(std::span(arguments, argument_count).subspan(1)));
  } catch (const CLI::ParseError& error) {
    // CLI11 reports an unknown command as a missing one.
    if (dynamic_cast<const CLI::RequiredError*>(&error) != nullptr && app.remaining_size(true) > 0)
      throw InputError("unknown argument '{}'; run with --help for more information", app.remaining(true)[0]);
    return app.exit(error) == 0 ? 0 : kExitBadInput;
  }
  if (std::fflush(stdout) != 0 || std::ferror(stdout) != 0)
    throw_system_error("cannot write standard output");
  return 0;
}

}  // namespace

CommandRegistration::CommandRegistration(int order, CommandFactory factory) {
  get_command_factories().emplace(order, factory);
}

}  // namespace throng

int main(int argument_count, char** arguments) {
  try {
    return throng::run_command(argument_count, arguments);
  } catch (const throng::InputError& error) {
    return throng::report_error(error, throng::kExitBadInput);
  } catch (const throng::UnavailableError& error) {
    return throng::report_error(error, throng::kExitUnavailable);
  } catch (const std::exception& error) {
    return throng::report_error(error, throng::kExitFailure);
  }
}
