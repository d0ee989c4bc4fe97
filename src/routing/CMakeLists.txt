find_package(hwy REQUIRED)
throng_add_module(routing PUBLIC throng_entity throng_world PRIVATE hwy::hwy)
