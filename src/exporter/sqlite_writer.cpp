#include "exporter/sqlite_writer.h"

#include "base/error.h"

namespace throng {

SqliteWriter::SqliteWriter(const std::filesystem::path& path) {
  sqlite3* database = nullptr;
  // SQLite takes a relative path that starts with "file:" for a URI.
  const int status =
      sqlite3_open_v2(std::filesystem::absolute(path).c_str(), &database,
                      SQLITE_OPEN_READWRITE | SQLITE_OPEN_CREATE | SQLITE_OPEN_NOMUTEX, nullptr);
  database_.reset(database);
  check_status(status);
  run_script("PRAGMA journal_mode = OFF; BEGIN");
}

void SqliteWriter::run_script(const std::string& sql) const {
  check_status(sqlite3_exec(database_.get(), sql.c_str(), nullptr, nullptr, nullptr));
}

SqliteWriter::Statement SqliteWriter::prepare_statement(const std::string& sql) const {
  sqlite3_stmt* statement = nullptr;
  check_status(sqlite3_prepare_v2(database_.get(), sql.c_str(), -1, &statement, nullptr));
  return {statement, sqlite3_finalize};
}

void SqliteWriter::check_status(int status) const {
  if (status != SQLITE_OK && status != SQLITE_DONE)
    throw Error("cannot write the SQLite file: {}", sqlite3_errmsg(database_.get()));
}

}  // namespace throng
