# Each *_fuzzer.cpp is a libFuzzer target, which scripts/fuzz builds and runs. Other builds only compile them.
file(GLOB fuzzer_sources CONFIGURE_DEPENDS *_fuzzer.cpp)
set(libraries throng_simulator throng_importer GTest::gmock)
add_compile_definitions(THRONG_SOURCE_DIRECTORY="${PROJECT_SOURCE_DIR}")
add_library(fuzzer_entry OBJECT fuzzer.cpp)
target_link_libraries(fuzzer_entry PUBLIC ${libraries})

if(NOT THRONG_SANITIZERS MATCHES "fuzzer-no-link")
  target_sources(fuzzer_entry PRIVATE ${fuzzer_sources})
  return()
endif()

add_custom_target(fuzzers)
foreach(source ${fuzzer_sources})
  cmake_path(GET source STEM name)
  add_executable(${name} ${source})
  # fuzzer.cpp replaces compute_checksum.
  target_link_libraries(${name} PRIVATE fuzzer_entry -fsanitize=fuzzer
                        -Wl,--wrap=_ZN6throng16compute_checksumESt4spanIKhLm18446744073709551615EE)
  add_dependencies(fuzzers ${name})
endforeach()
