#pragma once

#include <string>
#include <vector>

namespace throng {

/// etcd refuses puts from a NOSPACE alarm on, also after a restart, and raises it again if the cause remains.
/// `urls` are the client URLs of a local cluster's members, which need no credentials.
void clear_space_alarms(const std::vector<std::string>& urls);

}  // namespace throng
