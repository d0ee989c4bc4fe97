find_package(hwy REQUIRED)
throng_add_module(model PUBLIC throng_routing PRIVATE hwy::hwy)

# The states of a run depend on its definition and on these files only.
throng_add_source_hash(model kModelVersion base/hash.* base/types.h spatial/* world/* routing/* model/*)
