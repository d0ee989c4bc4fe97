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
/// For calls that are late in their batch, it waits as long as it would search: a search takes about twice
/// this, and steps read only some of the slices.
constexpr double kLateWaitSecondsPerAnchor = 0.05e-6;
constexpr Duration kWaitCheckInterval = 10ms;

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
  // That bounds the delay, and the items of a dropped table are cancelled with their calls.
  release_held_items(true);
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
    std::vector<SliceItem> items = planner_.take_missing_items(table);
    // The items for announced tolls have calls of their own, so that no step of this table awaits them.
    const Tick end_tick = get_table_end_tick(first_tick);
    const auto announced_items = std::ranges::stable_partition(
        items, [&](const SliceItem& item) { return item.first_tick < end_tick; });
    start_calls(table, {items.begin(), announced_items.begin()});
    if (!announced_items.empty())
      held_items_.emplace_back(table, std::vector(announced_items.begin(), announced_items.end()));
  }
  release_held_items(false);
}

void SliceRequester::release_held_items(bool is_forced) {
  const auto is_urgent = [this](const auto& entry) {
    return is_awaited(entry.second, get_table_end_tick(entry.second.table->table->first_tick) - 1);
  };
  if (held_items_.empty() || (!is_forced && std::ranges::any_of(calls_, is_urgent))) return;
  for (const auto& [table, items] : std::exchange(held_items_, {})) start_calls(table, items);
}

void SliceRequester::start_calls(const SlicedTablePointer& table, std::span<const SliceItem> items) {
  if (items.empty()) return;
  std::map<NodeId, std::vector<SliceItem>> solver_items;
  for (const SliceItem& item : items)
    solver_items[assignment_[table->fields[item.field].destination]].push_back(item);
  const auto batch = std::make_shared<CallBatch>(scheduler_.get_time());
  for (auto& [solver, call_items] : solver_items) {
    const Tick read_tick = std::ranges::min(call_items, {}, &SliceItem::first_tick).first_tick;
    const Call& call = calls_[++call_count_] = {solver, table, std::move(call_items), read_tick, batch};
    solver == context_.node ? solve_own_items(call_count_, call) : send_call(call_count_, call);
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
  call.batch->add_call();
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
  entry->second.batch->add_answer(scheduler_.get_time());
  scheduler_.run_task(
      Executor::kTables,
      [call = entry->second, payload = reply.payload, &environment = context_.environment] {
        const auto slices = parse_message<wire::Slices>(*payload);
        if (slices.slices_size() != std::ssize(call.items))
          throw CorruptDataError("it sent {} slices instead of {}", slices.slices_size(), call.items.size());
        // A slice with tolls is relative to the one without, so one thread takes all of a destination, in
        // order.
        std::map<uint32_t, std::vector<int>> destination_items;
        for (int index = 0; index < slices.slices_size(); ++index)
          destination_items[call.table->fields[call.items[index].field].destination].push_back(index);
        environment.get_executor_pool(Executor::kTables)
            .run_loop(destination_items.size(), [&](size_t rank, size_t) {
              for (const int index :
                   std::next(destination_items.begin(), static_cast<ptrdiff_t>(rank))->second)
                call.table->fields[call.items[index].field].costs->add_encoded_slice(
                    view_as_bytes(slices.slices(index)));
            });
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
  release_held_items(false);
  listener_();
}

bool SliceRequester::is_awaited(const Call& call, Tick tick) const {
  return call.first_tick <= tick && !overdue_solvers_.contains(call.solver);
}

bool SliceRequester::is_ready(Tick tick) {
  release_held_items(std::ranges::any_of(
      held_items_, [&](const auto& entry) { return entry.second.front().first_tick <= tick; }));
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
  const Time now = scheduler_.get_time();
  // How long all of those calls have been late; negative unless they are.
  Duration late_duration = Duration::max();
  for (const auto& [number, call] : calls_) {
    if (!is_awaited(call, awaited_tick_) || call.is_answered) continue;
    solvers.insert(call.solver);
    item_count += call.items.size();
    late_duration = std::min(late_duration, now - call.batch->find_late_time().value_or(Time::max()));
  }
  if (solvers.empty()) {
    awaited_tick_ = kNoTick;
    return;
  }
  const auto anchor_count =
      static_cast<double>(item_count * router_.get_field_context().patch_index.get_graph().anchors.size());
  const Duration wait_time = now - wait_start_time_;
  const bool is_timed_out =
      wait_time >= kMinSliceWait + convert_to_duration(anchor_count * kWaitSecondsPerAnchor);
  if (!is_timed_out &&
      std::min(late_duration, wait_time) < convert_to_duration(anchor_count * kLateWaitSecondsPerAnchor))
    return wait_checks_.request_call();
  spdlog::log(is_timed_out ? spdlog::level::info : spdlog::level::debug,
              "searching routes locally: nodes {} have sent no cost slices for tick {} within {:.2f} s",
              fmt::join(solvers, ", "), awaited_tick_, convert_to_seconds(wait_time));
  overdue_solvers_.merge(solvers);
  release_held_items(false);
  listener_();
}

}  // namespace throng
