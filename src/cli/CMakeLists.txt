find_package(CLI11 REQUIRED)
file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_executable(throng ${sources})
target_link_libraries(throng PRIVATE throng_compiler throng_reference throng_runtime throng_importer CLI11::CLI11)
