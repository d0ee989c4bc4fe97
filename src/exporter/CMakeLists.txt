find_package(SQLite3 REQUIRED)
throng_add_module(exporter PUBLIC throng_query throng_scenario PRIVATE throng_report SQLite::SQLite3)
