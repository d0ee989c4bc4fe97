find_package(OpenSSL REQUIRED)
find_package(nlohmann_json REQUIRED)
find_package(prometheus-cpp REQUIRED)
pkg_check_modules(HTTPLIB REQUIRED IMPORTED_TARGET GLOBAL cpp-httplib)
throng_add_module(runtime PUBLIC throng_protocol throng_query PkgConfig::HTTPLIB OpenSSL::SSL
                  nlohmann_json::nlohmann_json PRIVATE prometheus-cpp::core)
