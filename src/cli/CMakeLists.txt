find_package(CLI11 REQUIRED)
file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_executable(throng ${sources})
target_link_libraries(throng PRIVATE throng_compiler throng_reference throng_runtime throng_importer throng_report throng_exporter
                                     throng_viewer CLI11::CLI11)

# The daemons are a second executable, so that a thousand node processes load no GIS library.
file(GLOB daemon_sources CONFIGURE_DEPENDS daemon/*.cpp)
add_executable(throng-daemon main.cpp number_options.cpp ${daemon_sources})
target_link_libraries(throng-daemon PRIVATE throng_runtime CLI11::CLI11)
target_link_options(throng-daemon PRIVATE LINKER:--as-needed)
# Sanitizers bring their own allocator.
if(NOT THRONG_SANITIZERS)
  pkg_check_modules(jemalloc REQUIRED IMPORTED_TARGET jemalloc)
  target_link_libraries(throng-daemon PRIVATE PkgConfig::jemalloc)
endif()
add_dependencies(throng throng-daemon)

# A bundle (packaging/) has its libraries in ../lib. DT_RPATH applies to their dependencies too.
foreach(executable throng throng-daemon)
  target_link_options(${executable} PRIVATE LINKER:--disable-new-dtags)
  # CMake would otherwise pad the build's RPATH with empty entries, which name the current directory.
  set_target_properties(${executable} PROPERTIES INSTALL_RPATH "$ORIGIN/../lib" BUILD_WITH_INSTALL_RPATH ON)
endforeach()

set_source_files_properties(main.cpp PROPERTIES COMPILE_DEFINITIONS THRONG_VERSION="${PROJECT_VERSION}")
