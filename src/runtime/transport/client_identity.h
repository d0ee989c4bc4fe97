#pragma once

#include <cstdint>
#include <string>

namespace throng {

/// What a client may do through the HTTP API. Each role includes the earlier ones.
enum class Role : uint8_t {
  kReader,
  /// Submits runs, and cancels and deletes those that it owns.
  kUser,
  kAdministrator,
};

struct ClientIdentity {
  Role role = Role::kAdministrator;
  /// Empty for an administrator.
  std::string user_name;
};

}  // namespace throng
