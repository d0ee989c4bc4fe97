#pragma once

#include "query/run_transfer.h"

namespace throng {

/// Writes the run at `url`, which has ended, to the run directory `directory`, or continues an interrupted
/// download there. Waits for ticks that are unavailable. Throws InputError and UnavailableError.
void download_run(const std::string& url, const std::filesystem::path& directory,
                  const TransferObserver& observe_progress);

}  // namespace throng
