throng_add_module(query PUBLIC throng_storage)
