# The .deb has the component `throng` and depends on Debian's libraries and etcd. The archive and `cmake --install`
# add the component `dependencies`, which makes the directory relocatable.
install(TARGETS throng throng-daemon COMPONENT throng)
install(PROGRAMS throng-demo TYPE BIN COMPONENT throng)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/examples DESTINATION share/throng COMPONENT throng)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/docs/ DESTINATION share/doc/throng COMPONENT throng)
install(FILES ${PROJECT_SOURCE_DIR}/README.md ${PROJECT_SOURCE_DIR}/CHANGELOG.md DESTINATION share/doc/throng COMPONENT throng)
install(DIRECTORY systemd/ DESTINATION lib/systemd/system COMPONENT throng)
install(FILES throng.env DESTINATION share/throng COMPONENT throng)

find_program(ETCD etcd REQUIRED)
install(PROGRAMS ${ETCD} TYPE BIN COMPONENT dependencies)
install(CODE [[
  file(GET_RUNTIME_DEPENDENCIES RESOLVED_DEPENDENCIES_VAR libraries
       EXECUTABLES "$<TARGET_FILE:throng>" "$<TARGET_FILE:throng-daemon>"
       PRE_EXCLUDE_REGEXES "^(libc|libm|libmvec|libdl|librt|libpthread|libresolv|ld-linux.*)\\.so")
  file(INSTALL ${libraries} DESTINATION "${CMAKE_INSTALL_PREFIX}/lib" FOLLOW_SYMLINK_CHAIN)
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
