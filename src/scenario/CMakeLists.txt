pkg_check_modules(GEOS REQUIRED IMPORTED_TARGET geos)
pkg_check_modules(PROJ REQUIRED IMPORTED_TARGET proj)
throng_add_module(scenario PUBLIC throng_spatial PRIVATE PkgConfig::GEOS PkgConfig::PROJ)
