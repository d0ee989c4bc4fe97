find_package(nlohmann_json REQUIRED)
throng_add_module(importer PUBLIC throng_scenario PRIVATE nlohmann_json::nlohmann_json)
