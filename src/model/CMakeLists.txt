find_package(hwy REQUIRED)
throng_add_module(model PUBLIC throng_routing PRIVATE hwy::hwy)

# The states of a run depend on its definition and on these files only.
set(source_directory ${PROJECT_SOURCE_DIR}/src)
file(GLOB_RECURSE rule_sources CONFIGURE_DEPENDS
     ${source_directory}/base/hash.* ${source_directory}/base/types.h ${source_directory}/spatial/*
     ${source_directory}/world/* ${source_directory}/routing/* ${source_directory}/model/*)
list(FILTER rule_sources INCLUDE REGEX "\\.(cpp|h)$")
set(version_script ${PROJECT_SOURCE_DIR}/cmake/write_model_version.cmake)
add_custom_command(
  OUTPUT model_version.cpp
  COMMAND ${CMAKE_COMMAND} "-DSOURCES=${rule_sources}" -DOUTPUT=model_version.cpp -P ${version_script}
  DEPENDS ${rule_sources} ${version_script}
  VERBATIM)
target_sources(throng_model PRIVATE ${CMAKE_CURRENT_BINARY_DIR}/model_version.cpp)
