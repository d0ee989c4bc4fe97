#include "protocol/node/execution/stepper.h"

#include <algorithm>

#include "partition/peers.h"

namespace throng {
namespace {

/// Bounds how far the regions of a node are apart in time, and so the records that wait in its memory.
constexpr Tick kMaxOpenTickCount = 12;

bool owns_region(const RegionMap& map, NodeId node) {
  return std::ranges::find(map.get_regions(), node, &Region::owner) != map.get_regions().end();
}

}  // namespace

/// The state that compute tasks use. They share it, because they may outlive the stepper.
struct Stepper::Engine {
  Engine(std::shared_ptr<const Model> run_model, ThreadPool& pool, NodeId node, Tick retention_interval_ticks,
         std::function<void()> progress_listener)
      : model(std::move(run_model)),
        shard(*model, pool, node, retention_interval_ticks, std::move(progress_listener)) {}

  std::shared_ptr<const Model> model;
  Shard shard;
};

Stepper::Stepper(const NodeContext& context, Lineage lineage, Generation generation)
    : context_(context),
      lineage_(std::move(lineage)),
      generation_(generation),
      addresses_(context.addresses),
      replicator_(context, lineage_[0], addresses_),
      scheduler_(context.environment) {}

Stepper::~Stepper() {
  if (!engine_ || !engine_->shard.cancel_ticks()) return;
  // The event loop must not wait for the shard's workers.
  scheduler_.run_task(
      Executor::kCompute,
      [engine = engine_] {
        engine->shard.wait_for_progress();
        return true;
      },
      [](auto&) {});
}

void Stepper::start_generation(std::shared_ptr<TableCache> tables, const wire::Start& start) {
  if (model_) return;
  record_trace_event(TraceKind::kGeneration, context_.node, start.tick(), generation_);
  const Generation loaded_generation{start.loaded_generation()};
  const MapCache::Entry* const base =
      start.is_map_relative() ? context_.maps.find_entry(loaded_generation, start.tick()) : nullptr;
  const RegionMapPointer map = base != nullptr ? decode_region_map(view_as_bytes(start.map()), *base->value)
                                               : decode_region_map(view_as_bytes(start.map()));
  const RegionMapPointer loaded_map =
      start.has_loaded_map() ? decode_region_map(view_as_bytes(start.loaded_map()), *map) : map;
  tables_ = std::move(tables);
  model_ = tables_->get_model();
  retention_interval_ticks_ = start.retention_interval_ticks();
  if (!start.addresses().empty()) addresses_.clear();
  add_addresses(start.addresses());
  context_.maps.keep_restored_map(loaded_generation, start.tick());
  tables_->add_map(start.tick(), *map, true);
  add_epoch(Epoch(start.epoch()), start.tick(), map);
  horizon_ = computed_tick_count_ = sent_tick_count_ = begun_tick_count_ = start.tick();
  restored_tick_count_ = start.is_initial() ? 0 : start.tick() + 1;
  if (!epochs_.get_first().value.has_own_regions && !owns_region(*loaded_map, context_.node)) {
    computed_tick_count_ = sent_tick_count_ = ++begun_tick_count_;
    return;
  }
  connect_to_peers(*map, *map);
  if (start.is_initial()) {
    begin_tick(begun_tick_count_++, {.begin = [map](Shard& shard) {
                 shard.begin_initial_tick(map);
                 return true;
               }});
  } else {
    loader_.emplace(context_, lineage_, start, *loaded_map, [this] { continue_computing(); });
    begin_tick(begun_tick_count_++, {.begin = [load_regions = loader_->get_load_function(),
                                               tick = start.tick(), loaded_map, map](Shard& shard) {
                 auto regions = load_regions();
                 if (regions) shard.begin_restored_tick(tick, loaded_map, std::move(*regions), map);
                 return regions.has_value();
               }});
  }
  continue_computing();
}

void Stepper::add_addresses(const google::protobuf::Map<uint32_t, Address>& addresses) {
  for (const auto& [node, address] : addresses) addresses_[NodeId(node)] = address;
}

void Stepper::add_epoch(Epoch epoch, Tick first_tick, RegionMapPointer map) {
  const bool has_own_regions = owns_region(*map, context_.node);
  record_trace_event(TraceKind::kMap, map->get_intervals().round_ticks, first_tick, has_own_regions ? 1 : 0);
  context_.maps.add_entry(generation_, {epoch, first_tick, map});
  epochs_.add_epoch({epoch, first_tick, {std::move(map), has_own_regions}});
}

void Stepper::apply_grant(const wire::Grant& grant) {
  if (!model_) return;
  add_addresses(grant.addresses());
  for (const wire::Grant::Epoch& epoch : grant.epochs()) {
    const RegionMapPointer previous_map = epochs_.get_last().value.map;
    add_epoch(Epoch(epoch.epoch()), epoch.first_tick(),
              decode_region_map(view_as_bytes(epoch.map()), *previous_map));
    tables_->add_map(epoch.first_tick(), *epochs_.get_last().value.map, false);
    connect_to_peers(*previous_map, *epochs_.get_last().value.map);
    connect_to_peers(*epochs_.get_last().value.map, *epochs_.get_last().value.map);
  }
  if (grant.committed_tick_count() > 0) {
    context_.maps.drop_earlier_maps(generation_, grant.committed_tick_count() - 1);
    tables_->drop_earlier_tables(grant.committed_tick_count() - 1);
  }
  horizon_ = std::min(grant.horizon(), model_->get_definition().last_tick);
  continue_computing();
}

void Stepper::connect_to_peers(const RegionMap& source_map, const RegionMap& target_map) {
  Environment& environment = context_.environment;
  const Peers peers =
      find_peers(source_map, target_map, model_->get_reach(), get_exchange_scope(target_map), context_.node);
  for (const NodeId peer : peers.receivers) environment.open_stream(addresses_.at(peer), Channel::kControl);
  std::set<std::pair<NodeId, Channel>> streams;
  for (const Region& region : target_map.get_regions()) {
    if (region.owner == context_.node) streams.emplace(region.replica, Channel::kBulk);
    if (region.replica == context_.node) streams.emplace(region.owner, Channel::kControl);
  }
  for (const auto& [node, channel] : streams) environment.open_stream(addresses_.at(node), channel);
}

TraceLimit Stepper::begin_granted_ticks() {
  while (begun_tick_count_ <= horizon_ && begun_tick_count_ < computed_tick_count_ + kMaxOpenTickCount) {
    const Tick tick = begun_tick_count_;
    const EpochMap previous = epochs_.get_first().value;
    const EpochMap current = epochs_.find_epoch(tick)->value;
    const bool is_idle = !previous.has_own_regions && !current.has_own_regions;
    if (is_idle && (computed_tick_count_ < tick || is_computing_)) return TraceLimit::kNoRegions;
    const CongestionTablePointer table = tables_->find_table(tick - 1);
    if (!is_idle && !table) return TraceLimit::kTable;
    epochs_.drop_earlier_epochs(tick);
    if (is_idle) {
      engine_.reset();
      computed_tick_count_ = sent_tick_count_ = ++begun_tick_count_;
      continue;
    }
    if (!engine_) {
      begin_tick(tick - 1, {.begin = [tick, map = previous.map](Shard& shard) {
                   shard.begin_restored_tick(tick - 1, map, {}, map);
                   return true;
                 }});
    }
    begin_tick(begun_tick_count_++, {current.map, [map = current.map, table](Shard& shard) {
                                       shard.begin_next_tick(map, table);
                                       return true;
                                     }});
  }
  if (!engine_) return TraceLimit::kNoRegions;
  return begun_tick_count_ > horizon_ ? TraceLimit::kHorizon : TraceLimit::kOpenTickCount;
}

void Stepper::begin_tick(Tick tick, TickStart start) {
  if (!engine_) {
    Environment& environment = context_.environment;
    engine_ = std::make_shared<Engine>(
        model_, environment.get_compute_pool(), context_.node, retention_interval_ticks_,
        environment.make_notifier(scheduler_.guard_callback([this] { take_shard_progress(); })));
    reset_busy_time();
  }
  frame_headers_.push_back({lineage_[0], generation_, epochs_.get_first().epoch, tick});
  tick_starts_.push_back(std::move(start));
}

void Stepper::continue_computing() {
  if (!model_ || has_failed_ || (loader_ && loader_->is_fetching())) return;
  if (loader_ && !loader_->get_failed_holders().empty()) {
    for (const NodeId holder : loader_->get_failed_holders()) events_.add_unreachable_holders(holder);
    return report_failure("", true);
  }
  loader_.reset();
  const TraceLimit limit = begin_granted_ticks();
  if (std::exchange(traced_limit_, {begun_tick_count_, limit}) != std::pair(begun_tick_count_, limit))
    record_trace_event(TraceKind::kOpenLimit, static_cast<uint16_t>(limit), begun_tick_count_);
  if (!engine_) return;
  early_messages_.deliver_messages(
      begun_tick_count_, [this](PeerMessage message) { engine_->shard.add_message(std::move(message)); });
  if (is_computing_) return;
  const bool has_workers = context_.environment.get_compute_pool().has_workers();
  if (has_workers) open_planned_ticks();
  if (!has_failed_ && (!tick_starts_.empty() || (!has_workers && engine_->shard.is_active())))
    start_compute_task();
}

void Stepper::open_planned_ticks() try {
  Shard& shard = engine_->shard;
  for (; !tick_starts_.empty() && shard.has_next_plan(tick_starts_.front().map); tick_starts_.pop_front())
    tick_starts_.front().begin(shard);
} catch (const std::exception& error) {
  report_failure(error.what(), false);
}

void Stepper::start_compute_task() {
  is_computing_ = true;
  const bool has_workers = context_.environment.get_compute_pool().has_workers();
  scheduler_.run_task(
      Executor::kCompute,
      [engine = engine_, starts = std::exchange(tick_starts_, {}), has_workers] {
        const bool is_load_failed =
            !std::ranges::all_of(starts, [&](const TickStart& start) { return start.begin(engine->shard); });
        if (!is_load_failed && !has_workers) engine->shard.wait_for_progress();
        return is_load_failed;
      },
      [this, has_workers](TaskResult<bool>& is_load_failed) {
        is_computing_ = false;
        if (!is_load_failed.error.empty() || is_load_failed.value)
          return report_failure(is_load_failed.error, is_load_failed.value);
        if (!has_workers) busy_time_ += is_load_failed.duration;
        take_shard_progress();
      });
}

void Stepper::take_shard_progress() try {
  if (!engine_ || has_failed_) return;
  ShardProgress progress = engine_->shard.take_progress();
  for (const PeerMessage& message : progress.outgoing) send_message(message);
  sent_tick_count_ = std::max(sent_tick_count_, progress.sent_tick_count);
  for (ShardOutput& output : progress.outputs) finish_tick(output);
  continue_computing();
} catch (const std::exception& error) {
  report_failure(error.what(), false);
}

void Stepper::handle_table_load(const std::string& error) {
  error.empty() ? continue_computing() : report_failure(error, false);
}

void Stepper::report_failure(const std::string& error, bool is_load_failed) {
  has_failed_ = true;
  events_.set_error(error);
  events_.set_is_load_failed(is_load_failed);
  context_.request_heartbeat();
}

void Stepper::send_message(const PeerMessage& message) {
  wire::Envelope envelope;
  envelope.mutable_peer_entities()->set_generation(generation_);
  envelope.mutable_peer_entities()->set_tick(message.tick);
  envelope.mutable_peer_entities()->set_node(context_.node);
  record_trace_event(TraceKind::kSend, message.peer, message.tick, message.payload->size());
  sent_bytes_[message.tick] += message.payload->size();
  context_.messenger.send_envelope(addresses_.at(message.peer), Channel::kControl, std::move(envelope),
                                   message.payload);
}

void Stepper::reset_busy_time() {
  busy_time_ = {};
  take_shared_cpu_time();
}

Duration Stepper::take_shared_cpu_time() {
  ThreadPool& pool = context_.environment.get_compute_pool();
  if (!pool.has_workers() || pool.get_thread_count() >= get_core_count()) return {};
  const auto time = std::chrono::duration_cast<Duration>(pool.get_worker_cpu_time());
  return (time - std::exchange(worker_cpu_time_, time)) / static_cast<int64_t>(pool.get_thread_count());
}

void Stepper::finish_tick(ShardOutput& output) {
  const Tick tick = output.tick;
  EncodedTick encoded = encode_tick(frame_headers_.front(), output);
  frame_headers_.pop_front();
  // The empty tick from which a node continues after an idle period.
  if (tick < computed_tick_count_) return;
  computed_tick_count_ = tick + 1;
  record_trace_event(TraceKind::kTickEnd, 0, tick, output.state.entity_count);
  sent_bytes_.erase(sent_bytes_.begin(), sent_bytes_.lower_bound(tick - std::min(tick, kMaxRoundTicks - 1)));
  busy_time_ += std::chrono::duration_cast<Duration>(output.worker_time);
  // Creating or loading a tick is not representative of the node's speed.
  if (tick == 0 || tick < restored_tick_count_) reset_busy_time();
  if (std::optional<LoadReport>& report = output.load) {
    report->busy_time_us = std::exchange(busy_time_, {}).count();
    report->shared_cpu_time_us = take_shared_cpu_time().count();
    encoded.load_report = encode_load_report(*report);
  }
  if (tick >= restored_tick_count_) replicator_.add_tick(tick, std::move(encoded), tick == horizon_);
}

void Stepper::receive_entities(const wire::PeerEntities& header, const SharedBytes& payload) {
  if (header.generation() != generation_) return;
  record_trace_event(TraceKind::kReceive, header.node(), header.tick(), payload ? payload->size() : 0);
  early_messages_.add_message({header.tick(), NodeId(header.node()), payload});
  continue_computing();
}

void Stepper::handle_connection_loss(const Address& address) {
  for (const auto& [node, node_address] : addresses_) {
    if (node_address != address) continue;
    events_.add_disconnected_peers(node);
    context_.request_heartbeat();
  }
}

void Stepper::take_progress(wire::Progress& progress) {
  progress = std::exchange(events_, {});
  progress.set_generation(generation_);
  progress.set_sent_tick_count(sent_tick_count_);
  progress.set_computed_tick_count(computed_tick_count_);
  for (const auto& [tick, byte_count] : sent_bytes_)
    progress.set_pending_bytes(std::max(progress.pending_bytes(), byte_count));
  if (tables_) progress.set_missing_table_index(tables_->find_missing_index(begun_tick_count_ - 1));
  replicator_.take_progress(progress);
  if (!engine_ || sent_tick_count_ <= computed_tick_count_) return;
  for (const NodeId sender : engine_->shard.list_awaited_senders(computed_tick_count_))
    progress.add_awaited_senders(sender);
}

}  // namespace throng
