throng_add_test(scratch throng_shard throng_compiler)
# allocation_failure.cpp intercepts operator new. Unlike a replacement, that keeps the sanitizers' allocators.
target_link_options(scratch_test PRIVATE "LINKER:--wrap=_Znwm" "LINKER:--wrap=_ZnwmSt11align_val_t")
