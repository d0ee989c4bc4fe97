#pragma once

#include "runtime/http/coordinator_proxy.h"
#include "runtime/http/http_message.h"
#include "storage/run_directory.h"

namespace throng {

/// Throws ForbiddenError unless `client` is an administrator or owns `run`.
inline void check_run_owner(const CoordinatorProxy& proxy, const ClientIdentity& client, RunId run) {
  if (client.role == Role::kAdministrator) return;
  // The status has the labels once the definition is loaded.
  proxy.read_definition(run);
  const ClusterStatus status = proxy.get_status();
  const auto entry = std::ranges::find(status.runs, run, &RunStatus::run);
  if (entry == status.runs.end())
    throw UnavailableError("the owner of run {} is not known yet", format_run_id(run));
  if (entry->labels.owner == client.user_name) return;
  throw ForbiddenError("the owner of run {} is '{}', and the certificate is that of '{}'", format_run_id(run),
                       entry->labels.owner, client.user_name);
}

}  // namespace throng
