#pragma once

#include <filesystem>

namespace throng {

/// Enables tracing, and starts a thread that appends the events and the processor times to a new file in
/// `directory` four times per second. The calling thread counts as the event loop, and lasts as long as the
/// process. Throws Error if the file cannot be created; a later failure only ends the trace.
void start_trace_writer(const std::filesystem::path& directory);

}  // namespace throng
