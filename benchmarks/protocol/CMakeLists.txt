add_executable(protocol_benchmark protocol_benchmark.cpp)
find_package(CLI11 REQUIRED)
target_link_libraries(protocol_benchmark PRIVATE throng_simulator CLI11::CLI11)
