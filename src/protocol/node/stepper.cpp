#include "protocol/node/stepper.h"

#include <algorithm>

#include "partition/peers.h"
#include "storage/chain.h"
#include "storage/history_codec.h"

namespace throng {
namespace {

bool owns_region(const RegionMap& map, NodeId node) {
  return std::ranges::find(map.get_regions(), node, &Region::owner) != map.get_regions().end();
}

/// Decodes the regions that `loaded_map` assigns to `node`; absent if one has no readable chain.
std::optional<std::vector<LoadedRegion>> load_regions(RecordStores& stores, const Lineage& lineage,
                                                      Generation generation, Tick tick,
                                                      const RegionMap& loaded_map, NodeId node,
                                                      ThreadPool& pool) {
  std::vector<uint64_t> keys;
  for (const Region& region : loaded_map.get_regions()) {
    if (region.owner == node) keys.push_back(region.key);
  }
  const auto chains = stores.read_chains(lineage, generation, tick, keys);
  if (std::ranges::any_of(chains, [](const auto& chain) { return chain.empty(); })) return std::nullopt;
  std::vector<LoadedRegion> regions(keys.size());
  pool.run_loop(keys.size(),
                [&](size_t index, size_t) { regions[index] = {keys[index], decode_chain(chains[index])}; });
  return regions;
}

}  // namespace

/// The state that compute tasks use. They share it, because they may outlive the stepper.
struct Stepper::Engine {
  Engine(std::shared_ptr<const Model> run_model, ThreadPool& pool, NodeId node, Tick retention_interval_ticks)
      : model(std::move(run_model)), shard(*model, pool, node, retention_interval_ticks) {}

  EncodedTick finish_tick(std::span<const PeerMessage> incoming, const FrameHeader& header,
                          std::optional<Duration> busy_time) {
    const ShardOutput output = shard.finish_tick(incoming);
    EncodedTick encoded;
    uint64_t stored_bytes = 0;
    for (const ReplicaRecords& frame : output.frames) {
      encoded.frames.emplace_back(frame.replica, share_bytes(encode_frame(header, frame.records)));
      stored_bytes += encoded.frames.back().second->size();
    }
    write_summary({header.tick, header.generation, output.state, output.tally, output.candidate_count,
                   output.ghost_count, output.ghost_bytes, stored_bytes},
                  *encoded.report.mutable_summary());
    encoded.report.set_region_count(output.region_count);
    encoded.report.set_region_key_hash(output.region_key_hash);
    if (busy_time) {
      LoadReport report = shard.take_load_report(busy_time->count());
      report.entity_count = output.state.entity_count;
      report.received_ghost_count = output.received_ghost_count;
      report.peer_count = incoming.size();
      const Bytes load = encode_load_report(report);
      encoded.report.set_load_report(load.data(), load.size());
    }
    return encoded;
  }

  std::shared_ptr<const Model> model;
  Shard shard;
  /// A task has thrown, so that the shard is unusable.
  bool has_failed = false;
};

Stepper::Stepper(const NodeContext& context, Lineage lineage, Generation generation)
    : context_(context),
      lineage_(std::move(lineage)),
      generation_(generation),
      addresses_(context.addresses),
      replicator_(context, lineage_[0], addresses_),
      scheduler_(context.environment) {}

Stepper::~Stepper() = default;

void Stepper::start_generation(std::shared_ptr<const Model> model, const wire::Start& start) {
  if (model_) return;
  const MapCache::Entry* const base =
      start.is_map_relative() ? context_.maps.find_entry(start.loaded_generation(), start.tick()) : nullptr;
  const RegionMapPointer map = base != nullptr ? decode_region_map(view_as_bytes(start.map()), *base->map)
                                               : decode_region_map(view_as_bytes(start.map()));
  const RegionMapPointer loaded_map =
      start.has_loaded_map() ? decode_region_map(view_as_bytes(start.loaded_map()), *map) : map;
  model_ = std::move(model);
  retention_interval_ticks_ = start.retention_interval_ticks();
  if (!start.addresses().empty()) addresses_ = {start.addresses().begin(), start.addresses().end()};
  context_.maps.keep_restored_map(start.loaded_generation(), start.tick());
  add_epoch(start.epoch(), start.tick(), map);
  horizon_ = computed_tick_count_ = sent_tick_count_ = begun_tick_count_ = start.tick();
  restored_tick_count_ = start.is_initial() ? 0 : start.tick() + 1;
  if (!epochs_.front().has_own_regions && !owns_region(*loaded_map, context_.node)) {
    computed_tick_count_ = sent_tick_count_ = ++begun_tick_count_;
    return;
  }
  connect_to_peers(*map, *map);
  if (start.is_initial()) return begin_tick([map](Shard& shard) { return shard.begin_initial_tick(map); });
  begin_tick([stores = context_.stores, lineage = lineage_, generation = start.loaded_generation(),
              tick = start.tick(), loaded_map, map, node = context_.node,
              &pool = context_.environment.get_compute_pool()](Shard& shard) -> std::optional<Exchange> {
    auto regions = load_regions(*stores, lineage, generation, tick, *loaded_map, node, pool);
    if (!regions) return std::nullopt;
    return shard.begin_restored_tick(tick, *loaded_map, std::move(*regions), map);
  });
}

void Stepper::add_epoch(Epoch epoch, Tick first_tick, RegionMapPointer map) {
  const bool has_own_regions = owns_region(*map, context_.node);
  context_.maps.add_entry({generation_, epoch, first_tick, map});
  epochs_.push_back({epoch, first_tick, std::move(map), has_own_regions});
}

void Stepper::apply_grant(const wire::Grant& grant) {
  if (!model_) return;
  for (const auto& [node, address] : grant.addresses()) addresses_[node] = address;
  for (const wire::Grant::Epoch& epoch : grant.epochs()) {
    const RegionMapPointer previous_map = epochs_.back().map;
    add_epoch(epoch.epoch(), epoch.first_tick(),
              decode_region_map(view_as_bytes(epoch.map()), *previous_map));
    connect_to_peers(*previous_map, *epochs_.back().map);
    connect_to_peers(*epochs_.back().map, *epochs_.back().map);
  }
  if (grant.committed_tick_count() > 0)
    context_.maps.drop_earlier_maps(generation_, grant.committed_tick_count() - 1);
  horizon_ = std::min(grant.horizon(), model_->get_definition().last_tick);
  begin_next_tick();
}

void Stepper::connect_to_peers(const RegionMap& source_map, const RegionMap& target_map) {
  Environment& environment = context_.environment;
  for (const NodeId peer : find_peers(source_map, target_map, model_->get_reach(), context_.node).receivers) {
    environment.open_stream(addresses_.at(peer), Channel::kControl);
  }
  std::set<std::pair<NodeId, Channel>> streams;
  for (const Region& region : target_map.get_regions()) {
    if (region.owner == context_.node) streams.emplace(region.replica, Channel::kBulk);
    if (region.replica == context_.node) streams.emplace(region.owner, Channel::kControl);
  }
  for (const auto& [node, channel] : streams) environment.open_stream(addresses_.at(node), channel);
}

template <typename Task, typename Completion>
void Stepper::queue_task(Task task, Completion completion) {
  scheduler_.run_task(
      Executor::kCompute,
      [engine = engine_, task = std::move(task)] {
        THRONG_CHECK(!std::exchange(engine->has_failed, true));
        auto result = task(*engine);
        engine->has_failed = false;
        return result;
      },
      [this, completion = std::move(completion)](auto& result) {
        busy_time_ += result.duration;
        if (result.error.empty()) return completion(result.value);
        if (events_.error().empty()) events_.set_error(result.error);
        context_.request_heartbeat();
      });
}

void Stepper::begin_next_tick() {
  while (!is_tick_open_ && begun_tick_count_ <= horizon_) {
    const Tick tick = begun_tick_count_;
    const EpochMap previous = epochs_.front();
    const bool starts_epoch = epochs_.size() > 1 && epochs_[1].first_tick == tick;
    const bool is_idle = !previous.has_own_regions && !epochs_[starts_epoch ? 1 : 0].has_own_regions;
    if (is_idle && computed_tick_count_ < tick) return;
    if (starts_epoch) epochs_.pop_front();
    if (is_idle) {
      engine_.reset();
      computed_tick_count_ = sent_tick_count_ = ++begun_tick_count_;
      continue;
    }
    begin_tick(
        [is_resuming = !engine_, tick, previous_map = previous.map, map = epochs_.front().map](Shard& shard) {
          if (is_resuming) {
            shard.begin_restored_tick(tick - 1, *previous_map, {}, previous_map);
            shard.finish_tick({});
          }
          return shard.begin_next_tick(map);
        });
    queue_task(
        [](Engine& engine) {
          engine.shard.step_interior_regions();
          return true;
        },
        [](bool) {});
  }
}

void Stepper::begin_tick(std::function<std::optional<Exchange>(Shard&)> begin) {
  is_tick_open_ = true;
  ++begun_tick_count_;
  if (!engine_) {
    engine_ = std::make_shared<Engine>(model_, context_.environment.get_compute_pool(), context_.node,
                                       retention_interval_ticks_);
    busy_time_ = {};
  }
  queue_task([begin = std::move(begin)](Engine& engine) { return begin(engine.shard); },
             [this](std::optional<Exchange>& exchange) {
               if (exchange) return send_exchange(*exchange);
               events_.set_is_load_failed(true);
               context_.request_heartbeat();
             });
}

void Stepper::send_exchange(Exchange& exchange) {
  exchange_bytes_ = 0;
  for (PeerMessage& message : exchange.outgoing) {
    wire::Envelope envelope;
    envelope.mutable_peer_entities()->set_generation(generation_);
    envelope.mutable_peer_entities()->set_tick(exchange.tick);
    envelope.mutable_peer_entities()->set_node(context_.node);
    exchange_bytes_ += message.payload.size();
    context_.messenger.send_envelope(addresses_.at(message.peer), Channel::kControl, std::move(envelope),
                                     share_bytes(std::move(message.payload)));
  }
  sent_tick_count_ = exchange.tick + 1;
  senders_ = std::move(exchange.senders);
  finish_tick_if_ready();
}

void Stepper::receive_entities(const wire::PeerEntities& header, const SharedBytes& payload) {
  if (header.generation() != generation_) return;
  received_entities_.try_emplace({header.tick(), header.node()}, payload);
  finish_tick_if_ready();
}

void Stepper::finish_tick_if_ready() {
  const Tick tick = computed_tick_count_;
  const auto has_arrived = [&](NodeId sender) { return received_entities_.contains({tick, sender}); };
  if (!senders_ || !std::ranges::all_of(*senders_, has_arrived)) return;
  std::vector<PeerMessage> incoming;
  for (const NodeId sender : *senders_) {
    incoming.push_back({sender, *received_entities_.extract({tick, sender}).mapped()});
  }
  senders_.reset();
  // Creating or loading a tick is not representative of the node's speed.
  if (tick == 0 || tick < restored_tick_count_) busy_time_ = {};
  std::optional<Duration> busy_time;
  if (tick % kLoadReportIntervalTicks == 0) busy_time = std::exchange(busy_time_, {});
  queue_task([incoming = std::move(incoming), busy_time,
              header = FrameHeader{lineage_[0], generation_, epochs_.front().epoch, tick}](
                 Engine& engine) { return engine.finish_tick(incoming, header, busy_time); },
             [this, tick](EncodedTick& encoded) {
               computed_tick_count_ = tick + 1;
               if (tick >= restored_tick_count_)
                 replicator_.add_tick(tick, std::move(encoded), tick == horizon_);
               begin_next_tick();
             });
  is_tick_open_ = false;
  begin_next_tick();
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
  progress.set_pending_bytes(exchange_bytes_);
  replicator_.take_progress(progress);
  if (!senders_) return;
  for (const NodeId sender : *senders_) {
    if (!received_entities_.contains({computed_tick_count_, sender})) progress.add_awaited_senders(sender);
  }
}

}  // namespace throng
