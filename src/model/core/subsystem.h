#pragma once

#include <memory>
#include <span>
#include <vector>

#include "base/thread_pool.h"
#include "entity/keyed_sums.h"
#include "model/core/reach.h"
#include "model/core/subsystem_id.h"
#include "world/entity.h"
#include "world/run_definition.h"

namespace throng {

class Router;
struct CongestionTable;
struct StepCall;

/// The inputs of one subsystem's section of a congestion table.
struct SectionEncodeCall {
  uint32_t table_index = 0;
  /// The whole world's sums of the sampled step, sorted by their section key.
  std::span<const KeyedSums::Entry> sums;
  /// The subsystem's section of the previous table; empty for the first table.
  ByteSpan previous_bytes;
  /// CongestionTable::router of the previous table.
  const Router& previous_router;
};

struct SectionLoadCall {
  /// Has `first_tick`, `router` and the sections of the earlier subsystems.
  const CongestionTable& table;
  ByteSpan bytes;
  /// A table whose use predicts which routes to solve in advance. May be null, and never affects results.
  const CongestionTable* recent_table;
  ThreadPool& pool;
};

/// The rules of some classes of entity during one run. An implementation is immutable and thread-safe, and
/// declares `static constexpr SubsystemId kId`. It may also declare the types `Buffers`
/// (StepCall::get_buffers) and `Table` (CongestionTable::get_section).
class Subsystem {
 public:
  virtual ~Subsystem() = default;

  /// How far its entities read and move. The model's reach is the maximum over all subsystems.
  virtual Reach get_reach() const { return {}; }

  /// False only if no entity in `box` can be wide, or can read a wide entity, because of this subsystem.
  virtual bool has_wide_reads(const Box3& /*box*/) const { return false; }

  /// The longest time that its rules may make an agent wait for its turn; extends the stall timeout.
  virtual uint64_t get_max_wait_ticks() const { return 0; }

  /// Appends its entities of tick 0 whose position is in `box`.
  virtual void create_entities(const Box3& /*box*/, std::vector<Entity>& /*entities*/) const {}

  /// The first phase of a step: computes what the second phase of any subsystem reads from its buffers.
  virtual void prepare_step(const StepCall& /*call*/) const {}

  /// The second phase: writes the next state of its owned entities and tallies them, but not their births.
  virtual void step_entities(const StepCall& /*call*/) const {}

  /// Its section of a congestion table. Throws CorruptDataError.
  virtual Bytes encode_section(const SectionEncodeCall& /*call*/) const { return {}; }

  /// The closures that its section `bytes` adds to the run's events. Throws CorruptDataError.
  virtual std::vector<Event> list_section_events(ByteSpan /*bytes*/) const { return {}; }

  /// The `Table` of a section. Throws CorruptDataError.
  virtual std::shared_ptr<const void> load_section(const SectionLoadCall& /*call*/) const { return nullptr; }
};

}  // namespace throng
