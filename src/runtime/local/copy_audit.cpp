#include "runtime/local/copy_audit.h"

#include "protocol/coordinator/archive/record_audit.h"
#include "protocol/node/store/record_scrubber.h"
#include "storage/run_directory.h"
#include "storage/segment_store.h"

namespace throng {

uint64_t count_missing_copies(const std::filesystem::path& run_directory) {
  FileSystem& file_system = get_system_file_system();
  const RunManifest manifest = read_run_manifest(run_directory);
  std::map<NodeId, std::vector<RecordSpan>> inventories;
  AuditInputs inputs;
  std::vector<SharedBytes> batches;
  std::map<BatchKey, int> batch_copy_counts;
  for (const std::string& name : file_system.list_directory(get_nodes_directory(run_directory))) {
    const auto node = static_cast<NodeId>(inputs.nodes.size());
    inputs.nodes[node] = {.host = name, .domain = name};
    const auto open_store = [&](uint64_t run) {
      SegmentStore store(file_system, get_segment_directory(get_nodes_directory(run_directory) / name, run),
                         run);
      verify_records(store);
      std::ranges::copy(store.list_spans(), std::back_inserter(inventories[node]));
      return store;
    };
    for (const Ancestor& ancestor : manifest.ancestors) open_store(ancestor.run);
    for (SharedBytes& batch : open_store(manifest.run).read_history()) {
      if (++batch_copy_counts[parse_batch_key(*batch)] == 1) batches.push_back(std::move(batch));
    }
  }
  const SharedHistory shared(assemble_history(batches));
  const History& history = shared.get_history();
  const Audit audit = audit_records(shared, history.get_committed_tick_count(), history.get_retention(),
                                    RecordCatalog(inventories), inputs);
  return audit.under_replicated_count +
         std::ranges::count_if(batch_copy_counts, [](const auto& entry) { return entry.second < 2; });
}

}  // namespace throng
