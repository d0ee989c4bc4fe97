find_package(hwy REQUIRED)
throng_add_module(model PUBLIC throng_routing PRIVATE hwy::hwy)
