# With THRONG_UNITY_BUILD, compiles the sources of each directory of <target> as one file. So the file-local names of a
# directory must differ. A file that Highway includes once per SIMD target stays by itself.
function(throng_group_sources target)
  if(NOT THRONG_UNITY_BUILD)
    return()
  endif()
  set_target_properties(${target} PROPERTIES UNITY_BUILD ON UNITY_BUILD_MODE GROUP)
  foreach(source ${ARGN})
    file(STRINGS ${source} simd_lines REGEX "HWY_TARGET_INCLUDE")
    if(NOT simd_lines)
      cmake_path(GET source PARENT_PATH directory)
      cmake_path(RELATIVE_PATH directory BASE_DIRECTORY ${PROJECT_SOURCE_DIR})
      string(MAKE_C_IDENTIFIER ${directory} group)
      set_source_files_properties(${source} PROPERTIES UNITY_GROUP ${group})
    endif()
  endforeach()
endfunction()

# The headers that protoc generates, which clang-tidy needs.
add_custom_target(generated_headers)

# Defines the library throng_<name> from the sources under the current directory and the listed files of proto/.
function(throng_add_module name)
  cmake_parse_arguments(ARG "" "" "PUBLIC;PRIVATE;PROTO" ${ARGN})
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp *.h)
  add_library(throng_${name} STATIC ${sources})
  set_target_properties(throng_${name} PROPERTIES LINKER_LANGUAGE CXX)
  throng_group_sources(throng_${name} ${sources})
  target_include_directories(throng_${name} PUBLIC ${PROJECT_SOURCE_DIR}/src)
  target_link_libraries(throng_${name} PUBLIC ${ARG_PUBLIC} PRIVATE ${ARG_PRIVATE})
  foreach(schema ${ARG_PROTO})
    set(generated ${PROJECT_BINARY_DIR}/generated/proto/${schema}.pb)
    add_custom_command(
      OUTPUT ${generated}.cc ${generated}.h
      COMMAND ${CMAKE_COMMAND} -E make_directory ${PROJECT_BINARY_DIR}/generated
      COMMAND protobuf::protoc -I${PROJECT_SOURCE_DIR} --cpp_out=${PROJECT_BINARY_DIR}/generated
              ${PROJECT_SOURCE_DIR}/proto/${schema}.proto
      DEPENDS ${PROJECT_SOURCE_DIR}/proto/${schema}.proto)
    target_sources(throng_${name} PRIVATE ${generated}.cc ${generated}.h)
    add_custom_target(generate_${schema} DEPENDS ${generated}.h)
    add_dependencies(generated_headers generate_${schema})
    target_include_directories(throng_${name} SYSTEM PUBLIC ${PROJECT_BINARY_DIR}/generated)
    target_link_libraries(throng_${name} PUBLIC protobuf::libprotobuf)
  endforeach()
endfunction()

# Appends to <output> a pattern for the files of <module> and of each module that it links, directly or not.
function(throng_list_linked_modules module output)
  list(APPEND ${output} ${module}/*)
  get_target_property(libraries throng_${module} LINK_LIBRARIES)
  foreach(library ${libraries})
    if(library MATCHES "^throng_(.+)")
      throng_list_linked_modules(${CMAKE_MATCH_1} ${output})
    endif()
  endforeach()
  list(REMOVE_DUPLICATES ${output})
  set(${output} ${${output}} PARENT_SCOPE)
endfunction()

# Adds the constant <name> to a module: a hash of the source files that match the patterns, relative to src/.
function(throng_add_source_hash module name)
  list(TRANSFORM ARGN PREPEND ${PROJECT_SOURCE_DIR}/src/ OUTPUT_VARIABLE patterns)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS ${patterns})
  list(FILTER sources INCLUDE REGEX "\\.(cpp|h|proto)$")
  set(script ${PROJECT_SOURCE_DIR}/cmake/write_source_hash.cmake)
  set(output ${CMAKE_CURRENT_BINARY_DIR}/${name}.cpp)
  add_custom_command(
    OUTPUT ${output}
    COMMAND ${CMAKE_COMMAND} -DNAME=${name} "-DSOURCES=${sources}" -DOUTPUT=${output} -P ${script}
    DEPENDS ${sources} ${script}
    VERBATIM)
  target_sources(throng_${module} PRIVATE ${output})
endfunction()

# Defines the GoogleTest executable <name>_test from the sources in the current directory.
function(throng_add_test name)
  file(GLOB sources CONFIGURE_DEPENDS *.cpp)
  add_executable(${name}_test ${sources})
  target_include_directories(${name}_test PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_compile_definitions(${name}_test PRIVATE THRONG_SOURCE_DIRECTORY="${PROJECT_SOURCE_DIR}")
  target_link_libraries(${name}_test PRIVATE ${ARGN} throng_validation GTest::gmock GTest::gtest_main)
  if(THRONG_UNITY_BUILD)
    # Tests repeat the names of their helpers, so they share precompiled headers instead.
    target_precompile_headers(${name}_test PRIVATE ${PROJECT_SOURCE_DIR}/tests/support/precompiled.h)
  endif()
  gtest_discover_tests(${name}_test TEST_PREFIX ${name}. DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60)
endfunction()

# Adds every directory that matches the patterns and has a CMakeLists.txt.
function(throng_add_subdirectories)
  foreach(pattern ${ARGN})
    file(GLOB list_files CONFIGURE_DEPENDS ${pattern}/CMakeLists.txt)
    foreach(list_file ${list_files})
      cmake_path(GET list_file PARENT_PATH directory)
      add_subdirectory(${directory})
    endforeach()
  endforeach()
endfunction()
