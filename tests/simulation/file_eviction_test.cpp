#include "base/stream_hasher.h"
#include "protocol/common/file_cache.h"
#include "simulation/cluster_fixture.h"

namespace throng {
namespace {

/// A process with only a file cache.
struct FileCacheMachine final : Machine {
  explicit FileCacheMachine(SimulatedProcess& process)
      : messenger(process, process.get_address()), cache(process, messenger, {"/worlds"}) {}

  void handle_message(Message message) override {
    if (const auto envelope = messenger.receive_message(message)) cache.serve_chunk(*envelope);
  }
  void handle_connection_loss(const Address& address) override { messenger.fail_calls(address); }

  Messenger messenger;
  FileCache cache;
};

FileCache& start_cache_process(SimulatedSystem& system, const Address& address, SimulatedDisk& disk) {
  const auto process = std::make_shared<SimulatedProcess>(system, address, disk);
  system.processes[address] = process;
  auto machine = std::make_unique<FileCacheMachine>(*process);
  FileCache& cache = machine->cache;
  process->machine = std::move(machine);
  return cache;
}

SIMULATION_TEST(FileEvictionTest, AnEvictionAppliesToALoadInProgressButNotToLaterOnes) {
  SimulatedDisk source_disk;
  SimulatedDisk target_disk;
  TestCluster cluster({2, 2, 1});
  const Bytes bytes(10'000, 7);
  const Hash128 hash = compute_file_hash(bytes);
  const std::filesystem::path path = get_cached_world_path("/worlds", hash);
  source_disk.replace_file(path, bytes);
  start_cache_process(cluster.get_system(), "source", source_disk);
  FileCache& cache = start_cache_process(cluster.get_system(), "target", target_disk);
  for (const bool is_evicted : {true, false}) {
    bool is_loaded = false;
    cache.load_file(hash, {"source"}, false,
                    [&](const FileCache::FileResult& file) { is_loaded = file.value != nullptr; });
    if (is_evicted) cache.evict_file(hash);
    cluster.run_for(std::chrono::seconds(1));
    EXPECT_TRUE(is_loaded);
    EXPECT_EQ(target_disk.has_path(path), !is_evicted);
  }
}

}  // namespace
}  // namespace throng
