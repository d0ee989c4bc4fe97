throng_add_module(protocol PUBLIC throng_shard)
