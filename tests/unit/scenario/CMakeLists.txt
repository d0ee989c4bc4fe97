find_package(nlohmann_json REQUIRED)
throng_add_test(scenario throng_scenario nlohmann_json::nlohmann_json)
