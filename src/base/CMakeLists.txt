find_package(fmt REQUIRED)
find_package(OpenSSL REQUIRED)
find_package(spdlog REQUIRED)
throng_add_module(base PUBLIC fmt::fmt spdlog::spdlog Threads::Threads PRIVATE OpenSSL::Crypto)
