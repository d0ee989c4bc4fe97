cmake_minimum_required(VERSION 3.25)
project(throng VERSION 0.2.0 LANGUAGES C CXX)

option(THRONG_BUILD_TESTS "Build the tests and benchmarks" ON)
option(THRONG_UNITY_BUILD "Compile each source directory as one file: faster, but it hides missing includes" OFF)
set(THRONG_SANITIZERS "" CACHE STRING "Value of -fsanitize=, such as address,undefined or thread")

if(NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE Release CACHE STRING "Build type" FORCE)
endif()
set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_CXX_SCAN_FOR_MODULES OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})

find_program(CCACHE_PROGRAM ccache)
if(CCACHE_PROGRAM)
  set(CMAKE_CXX_COMPILER_LAUNCHER ${CCACHE_PROGRAM})
endif()

# Bit-identical results on every processor require -ffp-contract=off (journal/arithmetic.md).
add_compile_options(-ffp-contract=off -fno-math-errno -Wall -Wextra -Wno-missing-field-initializers)
# GCC 12 reports false positives inside std::vector::insert and libosmium.
add_compile_options($<$<CXX_COMPILER_ID:GNU>:-Wno-stringop-overflow> $<$<CXX_COMPILER_ID:GNU>:-Wno-array-bounds>
                    $<$<CXX_COMPILER_ID:GNU>:-Wno-restrict> $<$<CXX_COMPILER_ID:GNU>:-Wno-stringop-overread>)
if(THRONG_SANITIZERS)
  add_compile_options(-fsanitize=${THRONG_SANITIZERS} -fno-sanitize-recover=all -fno-omit-frame-pointer -g1)
  add_link_options(-fsanitize=${THRONG_SANITIZERS})
endif()

find_package(PkgConfig REQUIRED)
find_package(Threads REQUIRED)
find_package(Protobuf REQUIRED)
include(cmake/targets.cmake)

# Each module depends only on modules before it in this list (docs/architecture.md).
foreach(module base spatial scenario world entity routing validation compiler model storage reference partition
               shard protocol query report exporter runtime importer cli)
  add_subdirectory(src/${module})
endforeach()

add_subdirectory(viewer)
add_subdirectory(packaging)

if(THRONG_BUILD_TESTS)
  enable_testing()
  add_subdirectory(tests)
  add_subdirectory(benchmarks)
  add_subdirectory(verification)
endif()
