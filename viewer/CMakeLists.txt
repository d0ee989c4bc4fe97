find_program(ESBUILD esbuild REQUIRED)
find_path(THREE_DIRECTORY build/three.module.js PATHS /usr/share/javascript/three REQUIRED)

file(GLOB sources CONFIGURE_DEPENDS src/*.ts)
set(script ${CMAKE_CURRENT_BINARY_DIR}/viewer.js)
set(page ${CMAKE_CURRENT_SOURCE_DIR}/index.html)
add_custom_command(
  OUTPUT ${script}
  COMMAND ${ESBUILD} ${CMAKE_CURRENT_SOURCE_DIR}/src/main.ts --bundle --minify --format=esm --log-level=warning
          --alias:three=${THREE_DIRECTORY}/build/three.module.js --alias:three-examples=${THREE_DIRECTORY}/examples/jsm
          --outfile=${script}
  DEPENDS ${sources})

add_library(throng_viewer STATIC assets.cpp ${script})
target_include_directories(throng_viewer PUBLIC ${PROJECT_SOURCE_DIR})
target_compile_definitions(throng_viewer PRIVATE VIEWER_PAGE_PATH="${page}" VIEWER_SCRIPT_PATH="${script}")
set_source_files_properties(assets.cpp PROPERTIES OBJECT_DEPENDS "${page};${script}")
