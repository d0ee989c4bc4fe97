find_package(CLI11 REQUIRED)
add_executable(city_benchmark city_benchmark.cpp)
target_link_libraries(city_benchmark PRIVATE throng_compiler throng_reference CLI11::CLI11)
