find_library(METIS_LIBRARY metis REQUIRED)
throng_add_module(compiler PUBLIC throng_scenario throng_routing PRIVATE ${METIS_LIBRARY})
