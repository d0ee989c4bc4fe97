#pragma once

#include "cli/command.h"

namespace throng {

/// `cluster download` and `cluster upload`.
void add_transfer_commands(CLI::App& cluster);

}  // namespace throng
