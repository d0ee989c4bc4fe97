#pragma once

#include "query/series/time_series.h"

namespace throng {

enum class SeriesFormat : uint8_t { kCsv, kJson };

/// What precedes the rows of `table`.
std::string format_series_head(const SeriesTable& table, SeriesFormat format);

/// Passes the text of the series to `write`, in parts. It throws any error about `request` before the first.
void write_series(RunReader& reader, const SeriesTable& table, const PeriodRequest& request,
                  SeriesFormat format, const std::function<void(std::string_view)>& write);

}  // namespace throng
