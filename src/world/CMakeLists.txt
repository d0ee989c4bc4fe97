find_package(nlohmann_json REQUIRED)
throng_add_module(world PUBLIC throng_spatial PRIVATE nlohmann_json::nlohmann_json)
