throng_add_module(routing PUBLIC throng_world)
