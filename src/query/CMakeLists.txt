find_package(nlohmann_json REQUIRED)
throng_add_module(query PUBLIC throng_model throng_reference throng_storage nlohmann_json::nlohmann_json)

# These files decide what a run directory's cache holds.
throng_add_source_hash(query kCacheVersion storage/* query/* report/density_accumulator.* report/density_sample.*
                       report/density_summary.* report/floor_area.*
                       report/walkable_coverage.*)
