#include <jemalloc/jemalloc.h>

// Regions move between threads, so an arena per thread would keep each thread's peak. Moving regions needs
// several times their size for one tick, which a background thread soon returns to the system
// (journal/committed-step.md). A thin crowd reads routes and cells all over the heap, so huge pages save many
// misses of the TLB (journal/whole-run-step.md).
const char* malloc_conf =
    "thp:always,narenas:2,dirty_decay_ms:2000,background_thread:true,max_background_threads:1";
