find_package(nlohmann_json REQUIRED)
pkg_check_modules(GEOS REQUIRED IMPORTED_TARGET geos)
pkg_check_modules(GEOGRAPHICLIB REQUIRED IMPORTED_TARGET geographiclib)
pkg_check_modules(YAML REQUIRED IMPORTED_TARGET yaml-0.1)
throng_add_module(scenario PUBLIC throng_spatial
                  PRIVATE nlohmann_json::nlohmann_json PkgConfig::GEOS PkgConfig::GEOGRAPHICLIB PkgConfig::YAML)
