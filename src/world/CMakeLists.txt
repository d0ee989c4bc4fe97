throng_add_module(world PUBLIC throng_spatial)
