#pragma once

#include <string>
#include <vector>

// Faults that all members of a local cluster share. `urls` are their client URLs, which need no credentials.

namespace throng {

/// etcd refuses puts from a NOSPACE alarm on, also after a restart, and raises it again if the cause remains.
void clear_space_alarms(const std::vector<std::string>& urls);

/// Whether some value fails its checksum on all members, or will, because a majority has the same damaged
/// value and the monitors replace the other members.
bool is_value_damaged_on_all_members(const std::vector<std::string>& urls);

}  // namespace throng
