# compression.cpp uses an experimental parameter, which zstd.h allows only with static linking.
find_library(ZSTD_STATIC_LIBRARY libzstd.a REQUIRED)
find_package(hwy REQUIRED)
find_package(nlohmann_json REQUIRED)
throng_add_module(storage PUBLIC throng_entity PRIVATE hwy::hwy ${ZSTD_STATIC_LIBRARY} nlohmann_json::nlohmann_json PROTO history)
