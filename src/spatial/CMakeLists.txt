throng_add_module(spatial PUBLIC throng_base)
