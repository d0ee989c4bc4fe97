# Fuzz targets need Clang and a build of their own, with -DTHRONG_SANITIZERS=fuzzer-no-link,address,undefined.
if(THRONG_SANITIZERS MATCHES "fuzzer-no-link")
  add_executable(scenario_fuzzer scenario_fuzzer.cpp)
  target_link_libraries(scenario_fuzzer PRIVATE throng_importer -fsanitize=fuzzer)
endif()
