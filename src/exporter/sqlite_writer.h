#pragma once

#include <sqlite3.h>

#include <filesystem>
#include <memory>
#include <string_view>
#include <variant>

#include "base/bytes.h"

namespace throng {

/// Fills a new SQLite file in one transaction. The file has a temporary name, so it needs no journal. Methods
/// throw Error.
class SqliteWriter {
 public:
  using Statement = std::unique_ptr<sqlite3_stmt, decltype(&sqlite3_finalize)>;

  explicit SqliteWriter(const std::filesystem::path& path);

  /// `sql` may have several statements.
  void run_script(const std::string& sql) const;
  void commit_transaction() const { run_script("COMMIT"); }

  /// It must be destroyed before this object.
  Statement prepare_statement(const std::string& sql) const;

  /// `index` counts from 1. Text and bytes must stay valid until the statement has run.
  template <typename Value>
  void bind_value(const Statement& statement, int index, const Value& value) const {
    if constexpr (std::is_same_v<Value, std::monostate>) {
      check_status(sqlite3_bind_null(statement.get(), index));
    } else if constexpr (std::is_integral_v<Value>) {
      check_status(sqlite3_bind_int64(statement.get(), index, value));
    } else if constexpr (std::is_floating_point_v<Value>) {
      check_status(sqlite3_bind_double(statement.get(), index, value));
    } else if constexpr (std::is_same_v<Value, Bytes>) {
      check_status(sqlite3_bind_blob64(statement.get(), index, value.data(), value.size(), SQLITE_STATIC));
    } else {
      check_status(sqlite3_bind_text64(statement.get(), index, value.data(), value.size(), SQLITE_STATIC,
                                       SQLITE_UTF8));
    }
  }

  /// Binds `values` to the first parameters, and runs the statement.
  template <typename... Values>
  void run_statement(const Statement& statement, const Values&... values) const {
    [[maybe_unused]] int index = 0;
    (bind_value(statement, ++index, values), ...);
    check_status(sqlite3_step(statement.get()));
    check_status(sqlite3_reset(statement.get()));
  }

 private:
  void check_status(int status) const;

  std::unique_ptr<sqlite3, decltype(&sqlite3_close)> database_{nullptr, sqlite3_close};
};

}  // namespace throng
