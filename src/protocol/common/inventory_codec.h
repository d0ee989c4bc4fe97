#pragma once

#include "proto/protocol.pb.h"
#include "storage/batch_set.h"
#include "storage/history.h"
#include "storage/span_index.h"

// The wire forms of what a node stores: record spans and history batches.

namespace throng {

void append_span(wire::Spans& spans, const RecordSpan& span);

/// Encodes the retained ticks of a chain as repetitions. Nothing may be appended to the result.
wire::Spans compress_spans(std::span<const RecordSpan> spans);

/// Joins consecutive spans of a chain if all ticks between them are thinned, so that a region's retained
/// ticks are one span. The result says nothing about the records of thinned ticks.
std::vector<RecordSpan> join_retained_spans(std::span<const RecordSpan> spans, const Retention& retention);

/// Throws CorruptDataError.
std::vector<RecordSpan> parse_spans(const wire::Spans& spans);

wire::BatchKeys encode_batch_set(const BatchSet& keys);

BatchSet parse_batch_set(const wire::BatchKeys& keys);

/// The history batches that count as the node's copies: those in its own directory.
BatchSet parse_own_batches(const wire::Inventory& inventory);

/// Verifies history batches in transit, since their receiver does not decode the summaries.
uint64_t sum_checksums(const google::protobuf::RepeatedPtrField<std::string>& batches);

}  // namespace throng
