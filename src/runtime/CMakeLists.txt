find_package(Boost REQUIRED)
find_package(OpenSSL REQUIRED)
find_package(nlohmann_json REQUIRED)
find_package(prometheus-cpp REQUIRED)
pkg_check_modules(HTTPLIB REQUIRED IMPORTED_TARGET GLOBAL cpp-httplib)
throng_add_module(runtime PUBLIC throng_protocol throng_query PkgConfig::HTTPLIB OpenSSL::SSL
                  nlohmann_json::nlohmann_json PRIVATE Boost::headers prometheus-cpp::core)
# Asio 1.22 does not detect the C++20 coroutines of Clang.
target_compile_definitions(throng_runtime PUBLIC ASIO_HAS_CO_AWAIT=1 ASIO_HAS_STD_COROUTINE=1)

# Under Clang, Asio 1.22 detects aligned_alloc or not depending on include order, and files that disagree mismatch
# allocation and deallocation.
target_compile_definitions(throng_runtime PUBLIC ASIO_HAS_STD_ALIGNED_ALLOC=1)
