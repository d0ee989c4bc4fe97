#pragma once

#include "proto/history.pb.h"
#include "storage/history.h"

// For messages that embed a TickSummary, such as a node's partial sums for a tick.

namespace throng {

void write_summary(const TickSummary& summary, stored::TickSummary& message);

/// Throws CorruptDataError.
TickSummary read_summary(const stored::TickSummary& message);

}  // namespace throng
