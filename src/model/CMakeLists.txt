throng_add_module(model PUBLIC throng_routing)
