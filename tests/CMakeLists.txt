find_package(GTest REQUIRED)
include(GoogleTest)
throng_add_subdirectories(* unit/*)
