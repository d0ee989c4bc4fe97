add_executable(print_digest print_digest.cpp)
target_include_directories(print_digest PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(print_digest PRIVATE throng_model)
