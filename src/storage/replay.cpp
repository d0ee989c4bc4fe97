#include "storage/replay.h"

namespace throng {

void encode_step_inputs(const Box3& bounds, std::span<const Entity> ghosts, EntityStreamEncoder& ghost_stream,
                        Bytes& output) {
  append_value(output, bounds);
  ghost_stream.encode_set(ghosts, output);
}

void replay_step(const Model& model, Tick tick, ByteSpan payload, std::vector<Entity>& ghosts,
                 std::vector<Entity>& entities) {
  thread_local StepWorkspace workspace;
  thread_local StepOutput output;
  ByteReader reader(payload);
  const auto bounds = reader.read_value<Box3>();
  apply_delta(reader, ghosts);
  if (!entities.empty()) {
    model.step_entities(tick - 1, entities, ghosts, workspace, output);
    entities.swap(output.next);
    remove_entities(entities, output.removed_indices);
    std::erase_if(entities, [&](const Entity& entity) { return !bounds.contains(entity.position); });
  }
  decode_snapshot(reader, entities);
}

}  // namespace throng
