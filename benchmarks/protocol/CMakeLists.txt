find_package(CLI11 REQUIRED)
foreach(name loss_benchmark protocol_benchmark)
  add_executable(${name} ${name}.cpp)
  target_link_libraries(${name} PRIVATE throng_simulator CLI11::CLI11)
endforeach()

add_executable(audit_benchmark audit_benchmark.cpp)
target_link_libraries(audit_benchmark PRIVATE throng_protocol)
