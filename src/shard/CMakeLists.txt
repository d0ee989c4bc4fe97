find_package(hwy REQUIRED)
throng_add_module(shard PUBLIC throng_partition throng_storage PRIVATE hwy::hwy)
