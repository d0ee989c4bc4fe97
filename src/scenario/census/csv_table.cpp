#include "scenario/census/csv_table.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "scenario/text.h"
#include "scenario/yaml_document.h"

namespace throng {
namespace {

/// Titles and notes may precede the header.
constexpr uint32_t kMaxHeaderLine = 100;
constexpr std::string_view kTotalLabels[] = {"total",  "totals", "grand total", "sum",
                                             "totale", "summe",  "gesamt"};
constexpr size_t kMaxListedColumnCount = 30;

/// Splits text into rows and fields by RFC 4180, and trims each field.
class CsvScanner {
 public:
  CsvScanner(std::string_view text, char delimiter, uint32_t line)
      : text_(text), delimiter_(delimiter), line_(line) {}

  bool is_at_end() const { return text_.empty(); }
  uint32_t get_line() const { return line_; }

  /// Throws LineError for a quote that is never closed.
  void read_row(std::vector<std::string>& fields) {
    fields.clear();
    for (char end = delimiter_; end == delimiter_;) {
      std::string field;
      while (text_.starts_with(' ')) text_.remove_prefix(1);
      if (text_.starts_with('"')) read_quoted_text(field);
      const size_t size =
          std::ranges::find_if(text_,
                               [&](char character) { return character == delimiter_ || character == '\n'; }) -
          text_.begin();
      field += text_.substr(0, size);
      fields.emplace_back(trim_text(field));
      end = size < text_.size() ? text_[size] : '\n';
      text_.remove_prefix(std::min(size + 1, text_.size()));
    }
    ++line_;
  }

 private:
  void read_quoted_text(std::string& field) {
    for (;; field += '"') {
      const size_t end = text_.find('"', 1);
      if (end == std::string_view::npos) throw LineError(line_, "a quote is never closed");
      field += text_.substr(1, end - 1);
      text_.remove_prefix(end + 1);
      if (!text_.starts_with('"')) break;
    }
    line_ += std::ranges::count(field, '\n');
  }

  std::string_view text_;
  char delimiter_;
  uint32_t line_;
};

/// A candidate for the header.
struct CsvHeader {
  size_t offset = 0;
  uint32_t line = 1;
  char delimiter = ',';
  std::vector<std::string> names;
  /// By requested column: an index of `names`, or their count.
  std::vector<size_t> indices;

  size_t count_matches() const { return indices.size() - std::ranges::count(indices, names.size()); }
};

void match_columns(const std::vector<std::vector<std::string>>& columns, CsvHeader& header) {
  for (const std::vector<std::string>& names : columns) {
    const auto is_named = [&](const std::string& field) {
      return std::ranges::count(names, convert_to_lower_case(field), convert_to_lower_case) > 0;
    };
    auto match = std::ranges::find(header.names, names.front());
    if (match == header.names.end()) match = std::ranges::find_if(header.names, is_named);
    header.indices.push_back(match - header.names.begin());
  }
}

CsvHeader find_csv_header(std::string_view text, const std::vector<std::vector<std::string>>& columns) {
  CsvHeader best;
  uint32_t line = 1;
  for (size_t offset = 0; offset < text.size() && line <= kMaxHeaderLine; ++line) {
    const std::string_view row = text.substr(offset, text.find('\n', offset) - offset);
    for (const char delimiter : {',', ';', '\t', '|'}) {
      CsvHeader header = {offset, line, delimiter};
      // The name of a column may contain a line break.
      const bool has_open_quote = std::ranges::count(row, '"') % 2 != 0;
      try {
        CsvScanner(has_open_quote ? text.substr(offset) : row, delimiter, line).read_row(header.names);
      } catch (const LineError&) {
        continue;
      }
      match_columns(columns, header);
      if (header.count_matches() == columns.size()) return header;
      if (std::pair(header.count_matches(), header.names.size()) >
          std::pair(best.count_matches(), best.names.size()))
        best = std::move(header);
    }
    offset += row.size() + 1;
  }
  if (best.names.empty()) throw LineError(1, "the file is empty");
  const size_t missing = std::ranges::find(best.indices, best.names.size()) - best.indices.begin();
  best.names.resize(std::min(best.names.size(), kMaxListedColumnCount));
  std::ranges::transform(best.names, best.names.begin(), quote_text);
  throw LineError(best.line, "no column is named '{}'; the columns are {}",
                  fmt::join(columns[missing], "' or '"), fmt::join(best.names, ", "));
}

}  // namespace

std::vector<CsvRow> read_csv_columns(std::string_view text,
                                     const std::vector<std::vector<std::string>>& columns,
                                     size_t max_row_count) {
  const CsvHeader header = find_csv_header(text, columns);
  for (const size_t index : header.indices) {
    if (std::ranges::count(header.names, header.names[index]) > 1)
      throw LineError(header.line, "several columns are named {}", quote_text(header.names[index]));
  }
  CsvScanner scanner(text.substr(header.offset), header.delimiter, header.line);
  std::vector<std::string> fields;
  scanner.read_row(fields);
  std::vector<CsvRow> rows;
  while (!scanner.is_at_end()) {
    CsvRow row = {scanner.get_line()};
    scanner.read_row(fields);
    while (!fields.empty() && fields.back().empty()) fields.pop_back();
    if (fields.empty() || fields[0].starts_with("# ")) continue;
    if (fields.size() > header.names.size()) {
      throw LineError(row.line,
                      "the row has {} fields, and the header has {}; quote a value that contains '{}'",
                      fields.size(), header.names.size(), header.delimiter);
    }
    fields.resize(header.names.size());
    // Files that were concatenated repeat the header.
    if (fields == header.names) continue;
    if (rows.size() == max_row_count)
      throw LineError(row.line, "the rows exceed the limit of {}", max_row_count);
    for (const size_t index : header.indices) row.values.push_back(fields[index]);
    row.is_total = std::ranges::count(kTotalLabels, convert_to_lower_case(fields[0])) > 0;
    rows.push_back(std::move(row));
  }
  return rows;
}

}  // namespace throng
