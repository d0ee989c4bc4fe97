# The .deb has the component `throng` and depends on Debian's libraries and etcd. The archive and `cmake --install`
# add the component `dependencies`, which makes the directory relocatable.
install(TARGETS throng throng-daemon COMPONENT throng)
install(PROGRAMS throng-demo TYPE BIN COMPONENT throng)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/examples DESTINATION share/throng COMPONENT throng)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/docs/ DESTINATION share/doc/throng COMPONENT throng)
install(FILES ${PROJECT_SOURCE_DIR}/README.md ${PROJECT_SOURCE_DIR}/CHANGELOG.md DESTINATION share/doc/throng COMPONENT throng)
install(DIRECTORY systemd/ DESTINATION lib/systemd/system COMPONENT throng)
install(FILES throng.env DESTINATION share/throng COMPONENT throng)

# The programs contain code of these libraries, from their headers or their static archives.
foreach(package libasio-dev libboost1.74-dev libcli11-dev libjs-three libosmium2-dev libprotozero-dev libxxhash-dev
                nlohmann-json3-dev libfmt-dev libhwy-dev libspdlog-dev libzstd-dev)
  file(REAL_PATH /usr/share/doc/${package}/copyright notice)
  install(FILES ${notice} DESTINATION share/doc/throng/notices RENAME ${package}.txt COMPONENT throng)
endforeach()

find_program(ETCD etcd REQUIRED)
install(PROGRAMS ${ETCD} TYPE BIN COMPONENT dependencies)
install(CODE [[
  file(GET_RUNTIME_DEPENDENCIES RESOLVED_DEPENDENCIES_VAR libraries
       EXECUTABLES "$<TARGET_FILE:throng>" "$<TARGET_FILE:throng-daemon>"
       PRE_EXCLUDE_REGEXES "^(libc|libm|libmvec|libdl|librt|libpthread|libresolv|ld-linux.*)\\.so")
  file(INSTALL ${libraries} DESTINATION "${CMAKE_INSTALL_PREFIX}/lib" FOLLOW_SYMLINK_CHAIN)
  set(packages etcd-server)
  foreach(library ${libraries})
    # With a merged /usr, dpkg knows a library under only one of its paths.
    get_filename_component(name ${library} NAME)
    execute_process(COMMAND dpkg-query --search */${name} OUTPUT_VARIABLE owner COMMAND_ERROR_IS_FATAL ANY)
    string(REGEX MATCH "^[^:,]+" package "${owner}")
    list(APPEND packages ${package})
  endforeach()
  foreach(package ${packages})
    file(REAL_PATH /usr/share/doc/${package}/copyright notice)
    file(INSTALL ${notice} DESTINATION "${CMAKE_INSTALL_PREFIX}/share/doc/throng/notices" RENAME ${package}.txt)
  endforeach()
  file(INSTALL /usr/share/common-licenses DESTINATION "${CMAKE_INSTALL_PREFIX}/share/doc/throng/notices")
]] COMPONENT dependencies)

set(CPACK_GENERATOR DEB TGZ)
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "Reproducible evacuation simulation on a cluster")
set(CPACK_PACKAGE_CONTACT "Throng maintainers")
set(CPACK_STRIP_FILES ON)
set(CPACK_THREADS 0)
set(CPACK_PROJECT_CONFIG_FILE ${CMAKE_CURRENT_SOURCE_DIR}/generator_options.cmake)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION science)
set(CPACK_DEBIAN_PACKAGE_DEPENDS etcd-server)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
include(CPack)
