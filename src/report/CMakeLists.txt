find_package(Boost REQUIRED)
throng_add_module(report PUBLIC throng_query throng_reference throng_scenario PRIVATE Boost::headers)
