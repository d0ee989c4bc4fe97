find_program(ESBUILD esbuild REQUIRED)
find_path(THREE_DIRECTORY build/three.module.js PATHS /usr/share/javascript/three REQUIRED)

file(GLOB_RECURSE sources CONFIGURE_DEPENDS src/*.ts)
add_library(throng_viewer STATIC assets.cpp)
target_include_directories(throng_viewer PUBLIC ${PROJECT_SOURCE_DIR})

# Embeds the HTML file <page>, and the bundle of <entry_point> as <name>.js.
function(throng_embed_page name page entry_point)
  set(script ${CMAKE_CURRENT_BINARY_DIR}/${name}.js)
  cmake_path(ABSOLUTE_PATH page)
  add_custom_command(
    OUTPUT ${script}
    COMMAND ${ESBUILD} ${CMAKE_CURRENT_SOURCE_DIR}/${entry_point} --bundle --minify --format=esm --log-level=warning
            --alias:three=${THREE_DIRECTORY}/build/three.module.js --alias:three-examples=${THREE_DIRECTORY}/examples/jsm
            --outfile=${script}
    DEPENDS ${sources})
  string(TOUPPER ${name} prefix)
  target_sources(throng_viewer PRIVATE ${script})
  target_compile_definitions(throng_viewer PRIVATE ${prefix}_PAGE_PATH="${page}" ${prefix}_SCRIPT_PATH="${script}")
  set_property(SOURCE assets.cpp APPEND PROPERTY OBJECT_DEPENDS ${page} ${script})
endfunction()

throng_embed_page(viewer index.html src/main.ts)
throng_embed_page(console console.html src/console/main.ts)
