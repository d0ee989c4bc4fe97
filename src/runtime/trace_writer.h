#pragma once

namespace throng {

/// If THRONG_TRACE_DIR is set, enables tracing, and starts a thread that appends the events and the processor
/// times to a new file in that directory four times per second. The calling thread counts as the event loop,
/// and lasts as long as the process. Throws Error if the file cannot be created; a later failure only ends
/// the trace.
void start_trace_writer();

}  // namespace throng
