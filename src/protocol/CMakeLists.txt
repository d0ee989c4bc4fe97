throng_add_module(protocol PUBLIC throng_shard throng_storage PROTO protocol)
