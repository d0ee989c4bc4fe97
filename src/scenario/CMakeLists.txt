find_package(nlohmann_json REQUIRED)
find_package(SQLite3 REQUIRED)
pkg_check_modules(GEOS REQUIRED IMPORTED_TARGET geos)
pkg_check_modules(GEOGRAPHICLIB REQUIRED IMPORTED_TARGET geographiclib)
pkg_check_modules(SHAPELIB REQUIRED IMPORTED_TARGET shapelib)
pkg_check_modules(TIFF REQUIRED IMPORTED_TARGET libtiff-4)
pkg_check_modules(YAML REQUIRED IMPORTED_TARGET yaml-0.1)
throng_add_module(scenario PUBLIC throng_spatial
                  PRIVATE nlohmann_json::nlohmann_json SQLite::SQLite3 PkgConfig::GEOS PkgConfig::GEOGRAPHICLIB
                          PkgConfig::SHAPELIB PkgConfig::TIFF PkgConfig::YAML)
