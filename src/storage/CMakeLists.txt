throng_add_module(storage PUBLIC throng_model)
