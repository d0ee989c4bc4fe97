pkg_check_modules(GEOS REQUIRED IMPORTED_TARGET geos)
pkg_check_modules(PROJ REQUIRED IMPORTED_TARGET proj)
pkg_check_modules(YAML REQUIRED IMPORTED_TARGET yaml-0.1)
throng_add_module(scenario PUBLIC throng_spatial PRIVATE PkgConfig::GEOS PkgConfig::PROJ PkgConfig::YAML)
