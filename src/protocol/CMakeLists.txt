throng_add_module(protocol PUBLIC throng_shard throng_storage throng_validation PROTO cost_slices refill run_list protocol)

# These files decide what the processes of a cluster send each other, and what it means.
throng_add_source_hash(protocol kWireVersion ../proto/* storage/* partition/* shard/* protocol/*)
