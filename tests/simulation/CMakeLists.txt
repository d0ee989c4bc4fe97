file(GLOB simulator_sources CONFIGURE_DEPENDS simulator/*.cpp)
add_library(throng_simulator STATIC ${simulator_sources})
throng_group_sources(throng_simulator ${simulator_sources})
target_include_directories(throng_simulator PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(throng_simulator PUBLIC throng_protocol throng_reference throng_compiler)

throng_add_test(simulation throng_simulator throng_query)

find_package(CLI11 REQUIRED)
add_executable(simulate tool/simulate.cpp)
target_link_libraries(simulate PRIVATE throng_simulator CLI11::CLI11)
