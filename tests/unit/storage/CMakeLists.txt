throng_add_test(storage throng_storage)
# compression_test.cpp gives zstd an allocator that fails on demand.
target_link_options(storage_test PRIVATE LINKER:--wrap=ZSTD_createCCtx,--wrap=ZSTD_createDCtx)
