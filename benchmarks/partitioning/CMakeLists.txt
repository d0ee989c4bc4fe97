find_package(CLI11 REQUIRED)
add_executable(partitioning_benchmark partitioning_benchmark.cpp)
target_include_directories(partitioning_benchmark PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(partitioning_benchmark PRIVATE throng_shard throng_compiler throng_validation CLI11::CLI11)

add_executable(planner_benchmark planner_benchmark.cpp map_load.cpp position_trace.cpp)
target_include_directories(planner_benchmark PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(planner_benchmark PRIVATE throng_partition throng_reference throng_compiler
                                                throng_validation CLI11::CLI11)
