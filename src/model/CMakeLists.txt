find_package(hwy REQUIRED)
throng_add_module(model PUBLIC throng_entity throng_routing PRIVATE hwy::hwy)

# The states of a run depend on its definition and on the code that the model links.
throng_list_linked_modules(model model_patterns)
throng_add_source_hash(model kModelVersion ${model_patterns})
