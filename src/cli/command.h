#pragma once

#include <CLI/CLI.hpp>

namespace throng {

/// Adds subcommands, with their options and callbacks, to `app`. A callback reports failure by throwing.
using CommandFactory = void (*)(CLI::App& app);

/// A namespace-scope instance registers the subcommands of one source file; `--help` lists them by `order`.
struct CommandRegistration {
  CommandRegistration(int order, CommandFactory factory);
};

}  // namespace throng
