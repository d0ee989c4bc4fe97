#include "protocol/node/slices/slice_requester.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "protocol/node/slices/slice_server.h"
#include "protocol/node/slices/solver_assignment.h"

namespace throng {
namespace {

using namespace std::chrono_literals;

/// Serving this many nodes takes about as long as one search of a large world.
constexpr uint32_t kMaxRequestersPerSolver = 128;
/// A step waits for slices this long, plus a few times as long as their searches would take.
constexpr Duration kMinSliceWait = 1s;
constexpr double kWaitSecondsPerAnchor = 0.5e-6;
constexpr Duration kWaitCheckInterval = 100ms;

wire::SliceItems describe_slice_items(std::span<const SliceItem> items) {
  wire::SliceItems message;
  std::map<const PatchList*, uint32_t> list_indices;
  const auto add_list = [&](const PatchListPointer& patches) {
    const auto [entry, is_new] = list_indices.try_emplace(patches.get(), list_indices.size());
    if (is_new) {
      Bytes bytes;
      append_patch_list(bytes, *patches);
      message.add_patch_lists(bytes.data(), bytes.size());
    }
    return entry->second;
  };
  for (const SliceItem& item : items) {
    wire::SliceItems::Item& described = *message.add_items();
    described.set_field(item.field);
    described.set_patch_list(add_list(item.patches));
    described.set_covered_patch_list(add_list(item.covered_patches));
    described.set_is_unbounded(item.is_unbounded);
  }
  return message;
}

}  // namespace

SliceRequester::SliceRequester(const NodeContext& context, const Model& model, std::function<void()> listener)
    : context_(context),
      model_(model),
      router_(*model.get_initial_table()->router),
      definition_checksum_(compute_definition_checksum(model.get_definition())),
      listener_(std::move(listener)),
      planner_(router_.get_field_context().patch_index, model.get_reach(), context.node),
      logged_miss_count_(router_.get_field_context().miss_count),
      wait_checks_(context.environment, kWaitCheckInterval, [this] { check_wait(); }),
      scheduler_(context.environment) {}

void SliceRequester::add_map(Tick first_tick, const RegionMap& map, bool is_first) {
  if (is_first) {
    map_owners_.clear();
    planner_.drop_earlier_shares(kNoTick);
  }
  planner_.add_map(first_tick, map);
  std::set<NodeId> owners;
  for (const Region& region : map.get_regions()) owners.insert(owners.end(), region.owner);
  map_owners_[first_tick].assign(owners.begin(), owners.end());
  update_solvers();
  request_missing_slices();
}

void SliceRequester::set_tables(SlicedTables tables) {
  tables_ = std::move(tables);
  cancel_calls([this](const Call& call) {
    const auto entry = tables_.find(call.table->table->first_tick);
    return entry == tables_.end() || entry->second != call.table;
  });
  planner_.drop_expired_entries();
  log_misses();
  request_missing_slices();
}

void SliceRequester::log_misses() {
  const FieldContext& fields = router_.get_field_context();
  const uint64_t miss_count = fields.miss_count;
  if (miss_count == logged_miss_count_) return;
  spdlog::info("{} more route searches ran for lack of a cost slice; {} of this node's {} so far",
               miss_count - std::exchange(logged_miss_count_, miss_count), miss_count,
               fields.search_count.load());
}

void SliceRequester::drop_earlier_maps(Tick tick) {
  planner_.drop_earlier_shares(tick);
  const size_t map_count = map_owners_.size();
  while (map_owners_.size() > 1 && std::next(map_owners_.begin())->first <= tick)
    map_owners_.erase(map_owners_.begin());
  if (map_owners_.size() == map_count) return;
  update_solvers();
  request_missing_slices();
}

void SliceRequester::update_solvers() {
  std::vector<NodeId> solvers = map_owners_.begin()->second;
  for (const auto& [first_tick, owners] : map_owners_)
    std::erase_if(solvers, [&](NodeId node) { return !std::ranges::binary_search(owners, node); });
  if (solvers.empty()) solvers = {context_.node};
  if (solvers == solvers_) return;
  solvers_ = std::move(solvers);
  std::vector<uint32_t> replica_counts;
  for (const UsualDestination& destination : router_.get_destinations()) {
    const uint64_t requester_count =
        estimate_area_count(model_.get_world(), destination.area, solvers_.size());
    replica_counts.push_back(1 + requester_count / (kMaxRequestersPerSolver + 1));
  }
  assignment_ = assign_solvers(solvers_, replica_counts, context_.node);
  const auto has_left = [this](NodeId node) { return !std::ranges::binary_search(solvers_, node); };
  std::erase_if(overdue_solvers_, has_left);
  cancel_calls([&](const Call& call) { return has_left(call.solver); });
}

void SliceRequester::cancel_calls(const std::function<bool(const Call&)>& predicate) {
  const size_t cancelled_count = std::erase_if(calls_, [&](const auto& entry) {
    const Call& call = entry.second;
    if (!predicate(call)) return false;
    planner_.restore_items(*call.table, call.items);
    return true;
  });
  if (cancelled_count > 0) scheduler_.defer_call(listener_);
}

void SliceRequester::request_missing_slices() {
  for (const auto& [first_tick, table] : tables_) {
    std::map<NodeId, std::vector<SliceItem>> solver_items;
    for (SliceItem& item : planner_.take_missing_items(table))
      solver_items[assignment_[table->fields[item.field].destination]].push_back(std::move(item));
    for (auto& [solver, items] : solver_items) {
      const Tick read_tick = std::ranges::min(items, {}, &SliceItem::first_tick).first_tick;
      const Call& call = calls_[++call_count_] = {solver, table, std::move(items), read_tick};
      solver == context_.node ? solve_own_items(call_count_, call) : send_call(call_count_, call);
    }
  }
}

void SliceRequester::send_call(uint64_t number, const Call& call) {
  wire::Envelope envelope;
  wire::SliceRequest& request = *envelope.mutable_slice_request();
  request.set_definition_checksum(definition_checksum_);
  request.set_table_checksum(call.table->checksum);
  request.set_table_first_tick(call.table->table->first_tick);
  const auto address = context_.addresses.find(call.solver);
  if (address == context_.addresses.end())
    return scheduler_.defer_call([this, number] { finish_call(number, "its address is unknown"); });
  context_.messenger.start_call(
      address->second, Channel::kBulk, std::move(envelope),
      share_bytes(serialize_message(describe_slice_items(call.items))), kSliceCallTimeout,
      scheduler_.guard_callback([this, number](const Reply& reply) { add_slices(number, reply); }));
}

void SliceRequester::solve_own_items(uint64_t number, const Call& call) {
  scheduler_.run_task(
      Executor::kSearches,
      [call, &environment = context_.environment] {
        environment.get_executor_pool(Executor::kSearches)
            .run_loop(call.items.size(), [&](size_t index, size_t) {
              call.table->fields[call.items[index].field].costs->solve_area();
            });
        return true;
      },
      [this, number](const TaskResult<bool>& result) { finish_call(number, result.error); });
}

void SliceRequester::add_slices(uint64_t number, const Reply& reply) {
  if (reply.is_failed()) return finish_call(number, reply.response.error());
  const auto entry = calls_.find(number);
  if (entry == calls_.end()) return;
  entry->second.is_answered = true;
  scheduler_.run_task(
      Executor::kTables,
      [call = entry->second, payload = reply.payload] {
        const auto slices = parse_message<wire::Slices>(*payload);
        if (slices.slices_size() != std::ssize(call.items))
          throw CorruptDataError("it sent {} slices instead of {}", slices.slices_size(), call.items.size());
        auto slice = slices.slices().begin();
        for (const SliceItem& item : call.items)
          call.table->fields[item.field].costs->add_encoded_slice(view_as_bytes(*slice++));
        return true;
      },
      [this, number](const TaskResult<bool>& result) { finish_call(number, result.error); });
}

void SliceRequester::finish_call(uint64_t number, const std::string& error) {
  const auto entry = calls_.extract(number);
  if (!entry) return;
  const Call& call = entry.mapped();
  if (error.empty()) {
    overdue_solvers_.erase(call.solver);
  } else {
    spdlog::debug("node {} sent no cost slices for tick {}: {}", call.solver, call.first_tick, error);
    // The next table or map requests them again.
    planner_.restore_items(*call.table, call.items);
  }
  listener_();
}

bool SliceRequester::is_awaited(const Call& call, Tick tick) const {
  return call.first_tick <= tick && !overdue_solvers_.contains(call.solver);
}

bool SliceRequester::is_ready(Tick tick) {
  if (std::ranges::none_of(calls_, [&](const auto& entry) { return is_awaited(entry.second, tick); })) {
    if (tick >= awaited_tick_) awaited_tick_ = kNoTick;
    return true;
  }
  if (std::exchange(awaited_tick_, tick) != tick) {
    wait_start_time_ = scheduler_.get_time();
    wait_checks_.request_call();
  }
  return false;
}

void SliceRequester::check_wait() {
  if (awaited_tick_ == kNoTick) return;
  std::set<NodeId> solvers;
  size_t item_count = 0;
  for (const auto& [number, call] : calls_) {
    if (!is_awaited(call, awaited_tick_) || call.is_answered) continue;
    solvers.insert(call.solver);
    item_count += call.items.size();
  }
  if (solvers.empty()) {
    awaited_tick_ = kNoTick;
    return;
  }
  const auto anchor_count =
      static_cast<double>(item_count * router_.get_field_context().patch_index.get_graph().anchors.size());
  const Duration wait_time = scheduler_.get_time() - wait_start_time_;
  if (wait_time < kMinSliceWait + convert_to_duration(anchor_count * kWaitSecondsPerAnchor))
    return wait_checks_.request_call();
  spdlog::info("searching routes locally: nodes {} have sent no cost slices for tick {} within {:.1f} s",
               fmt::join(solvers, ", "), awaited_tick_, convert_to_seconds(wait_time));
  overdue_solvers_.merge(solvers);
  listener_();
}

}  // namespace throng
