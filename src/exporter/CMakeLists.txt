find_package(SQLite3 REQUIRED)
throng_add_module(exporter PUBLIC throng_query throng_scenario PRIVATE SQLite::SQLite3)
