#include "protocol/coordinator/cluster/leadership.h"

#include <spdlog/spdlog.h>

#include "protocol/common/timing.h"

namespace throng {
namespace {

using namespace std::chrono_literals;
using Outcome = MetadataStore::Outcome;

constexpr Duration kRenewalInterval = 200ms;
constexpr Duration kPollInterval = 100ms;
constexpr Duration kRetryDelay = 50ms;
constexpr Duration kForeignStoreWarningInterval = 30s;
/// The leader counts from the start of its write, and a standby from when it has read the value.
constexpr Duration kLeaseDuration = 800ms;
constexpr Duration kLeaseMargin = 50ms;
/// The metadata store may have been restored in a longer interval between two answers.
constexpr Duration kMaxObservationInterval = 1s;
// A standby counts successful polls, not time, so that a stall of its own process or of the metadata store
// does not depose a working leader.
constexpr int kTakeoverPollCount = 10;
/// A leader of many nodes is late while it sends them a whole region map, so a standby waits longer.
constexpr size_t kNodesPerTakeoverPoll = 40;
constexpr int kDisconnectedTakeoverPollCount = 3;
constexpr int kOutnumberedTakeoverPollCount = 50;
/// A leader without a working pair of hosts first tries all pairs, and its successor may have none either.
constexpr int kHaltedTakeoverPollCount = 200;
/// The last digits of a generation are random, so that two leaders choose different ones even when the
/// metadata store has lost the first one's write.
constexpr uint32_t kGenerationStride = 1000;
/// An incarnation is at least the Unix time in seconds, so that it also exceeds those that the restore of a
/// backup has erased from all running processes. A wrong clock leaves 2^28 of them.
constexpr int64_t kMaxClockIncarnation = 0xF000'0000;

/// Whether a standby with `fitness` should replace the working leader of `state`. It holds both ways only
/// while neither can compute.
bool is_fitter_than_leader(const Leadership::Fitness& fitness, const wire::ClusterState& state) {
  if (fitness.host_count < 2) return false;
  if (state.host_count() < 2) return true;
  if (fitness.lacks_running_model != state.lacks_running_model()) return state.lacks_running_model();
  if (state.halted_nodes().empty()) return fitness.host_count >= 2 * state.host_count();
  return !std::ranges::includes(state.halted_nodes(), fitness.reached_nodes, std::less());
}

}  // namespace

Leadership::Leadership(Environment& environment, MetadataStore& store, CoordinatorConfig config,
                       Listener listener)
    : environment_(environment),
      store_(store),
      config_(std::move(config)),
      listener_(std::move(listener)),
      scheduler_(environment) {
  scheduler_.defer_call([this] { poll_state(); });
}

template <typename Function>
auto Leadership::guard_attempt(Function function) {
  return scheduler_.guard_callback(
      [this, attempt = attempt_, function = std::move(function)](auto&&... arguments) {
        if (attempt == attempt_) function(arguments...);
      });
}

void Leadership::observe_generation(Generation generation) {
  observed_generation_ = std::max(observed_generation_, generation);
}

void Leadership::observe_term(Term term, bool is_confirmed) {
  if (is_confirmed && term != own_term_ && (term >= rival_term_ || scheduler_.get_time() >= rival_end_)) {
    rival_term_ = term;
    rival_end_ = scheduler_.get_time() + timing::kRegistrationTimeout;
  }
  // Terms and generations are drawn from one counter.
  observe_generation(Generation(term));
  if (is_leader_ && term > state_.term()) step_down();
}

void Leadership::assign_cluster_id(uint64_t cluster_id, bool is_new_cluster) {
  state_.set_cluster_id(cluster_id);
  if (cluster_id != state_.proposed_cluster_id()) state_.set_may_lack_writes(true);
  if (is_new_cluster) state_.clear_admits_unknown_directories();
  store_state([] {});
}

void Leadership::raise_incarnation() {
  const Generation previous = std::max(observed_generation_, Generation(state_.last_generation()));
  const int64_t clock_s = environment_.get_unix_time_us() / 1'000'000;
  const auto incarnation =
      std::max<int64_t>(get_incarnation(previous) + 1, std::min(clock_s, kMaxClockIncarnation));
  observed_generation_ = make_generation(Incarnation(incarnation), get_generation_counter(previous));
}

Generation Leadership::increment_generation() {
  const Generation previous = std::max(observed_generation_, Generation(state_.last_generation()));
  observed_generation_ = Generation((previous / kGenerationStride + 1) * kGenerationStride +
                                    environment_.generate_random() % kGenerationStride);
  state_.set_last_generation(observed_generation_);
  return observed_generation_;
}

void Leadership::handle_connection_loss(const Address& address) {
  if (address == state_.leader_address()) is_leader_disconnected_ = true;
}

void Leadership::poll_state() {
  store_.get_value(kStateKey,
                   scheduler_.guard_callback([this](Outcome outcome, const MetadataStore::Value& value) {
                     if (outcome == Outcome::kSucceeded && !(layout_ && layout_->is_current(value)))
                       return read_layout();
                     finish_poll(outcome, value);
                   }));
}

void Leadership::read_layout() {
  store_.get_values(
      kStateKey, scheduler_.guard_callback([this](Outcome outcome, MetadataStore::Values values) {
        const MetadataStore::Value head =
            values.contains(kStateKey) ? MetadataStore::Value(values.at(kStateKey)) : std::nullopt;
        if (outcome == Outcome::kSucceeded) layout_.emplace(std::move(values));
        finish_poll(outcome, head);
      }));
}

void Leadership::finish_poll(Outcome outcome, const MetadataStore::Value& value) {
  if (outcome == Outcome::kSucceeded) {
    examine_state(value);
  } else {
    unchanged_poll_count_ = 0;
  }
  if (!written_value_) scheduler_.start_timer(kPollInterval, [this] { poll_state(); });
}

void Leadership::examine_state(const MetadataStore::Value& value) {
  std::optional<wire::ClusterState> state = layout_->decode_state(value);
  if (!state) return spdlog::error("the value of '{}' in the metadata store is malformed", kStateKey);
  state_ = std::move(*state);
  if (!accept_cluster_id()) return;
  const bool is_changed = std::exchange(stored_value_, value) != value;
  // The first value may be of a copy of another cluster's store, whose leader still runs. Only a leader that
  // changes the value is known to be of this cluster.
  has_seen_write_ |= std::exchange(has_read_state_, true) && is_changed;
  if (!has_seen_write_) state_.clear_leader_url();
  observe_write(state_, is_changed);
  if (is_changed) lease_start_ = scheduler_.get_time() + kLeaseDuration + kLeaseMargin;
  observe_generation(Generation(state_.last_generation()));
  if (rival_term_ > state_.last_generation() && scheduler_.get_time() < rival_end_) {
    // The nodes follow the leader of a second store, so this one's leader is not the cluster's.
    state_.clear_leader_url();
  } else if (should_take_over(is_changed)) {
    begin_term();
  }
}

void Leadership::observe_write(const wire::ClusterState& state, bool is_changed) {
  observed_write_ = std::max(observed_write_, {state.term(), state.sequence()});
  const Time now = scheduler_.get_time();
  const bool is_late = now - std::exchange(observation_time_, now) > kMaxObservationInterval;
  // A leader that writes after the gap has found its previous write, or has begun a term.
  has_observation_gap_ = is_late || (has_observation_gap_ && !is_changed);
}

bool Leadership::accept_cluster_id() {
  if (own_cluster_id_ == 0 || state_.cluster_id() == 0 || state_.cluster_id() == own_cluster_id_) return true;
  if (const Time now = scheduler_.get_time(); now >= next_warning_time_) {
    next_warning_time_ = now + kForeignStoreWarningInterval;
    spdlog::warn(
        "cannot lead: etcd has the data of cluster {:016x}, and this coordinator is of cluster {:016x}; "
        "correct "
        "--etcd or --data-dir, or replace etcd's data with `throng etcd --recover`",
        state_.cluster_id(), own_cluster_id_);
  }
  state_.Clear();
  return false;
}

void Leadership::begin_term() {
  const bool is_behind = state_.cluster_id() != get_cluster_id() ||
                         observed_generation_ > state_.last_generation() ||
                         observed_write_ > std::pair(state_.term(), state_.sequence());
  may_have_missed_restore_ = has_observation_gap_ && has_seen_write_;
  if (is_behind || !has_seen_write_) raise_incarnation();
  // A new process finds no trace of a restore within one term.
  const bool may_be_restored = state_.cluster_id() != 0 || (!config_.is_transient && !state_.runs().empty());
  if (is_behind || (!has_seen_write_ && may_be_restored)) state_.set_may_lack_writes(true);
  if (state_.cluster_id() == 0 && state_.known_nodes().empty()) state_.set_admits_unknown_directories(true);
  state_.set_cluster_id(get_cluster_id());
  if (state_.cluster_id() == 0 && state_.proposed_cluster_id() == 0)
    state_.set_proposed_cluster_id(environment_.generate_random() | 1);
  own_term_ = Term(increment_generation());
  state_.set_leader_address(config_.address);
  state_.set_leader_url(config_.client_url);
  state_.set_term(own_term_);
  start_write();
}

bool Leadership::should_take_over(bool is_changed) {
  if (!stored_value_ || state_.leader_address() == config_.address) return true;
  unchanged_poll_count_ = is_changed ? 0 : unchanged_poll_count_ + 1;
  if (is_changed) {
    is_leader_disconnected_ = false;
    environment_.open_stream(state_.leader_address(), Channel::kControl);
  }
  // A leader that reaches the metadata store but few nodes is replaced too.

  outnumbered_poll_count_ =
      is_fitter_than_leader(listener_.get_fitness(), state_) ? outnumbered_poll_count_ + 1 : 0;
  const int poll_count =
      std::max(kTakeoverPollCount, static_cast<int>(listener_.count_nodes() / kNodesPerTakeoverPoll));
  return unchanged_poll_count_ >= (is_leader_disconnected_ ? kDisconnectedTakeoverPollCount : poll_count) ||
         outnumbered_poll_count_ >=
             (state_.halted_nodes().empty() ? kOutnumberedTakeoverPollCount : kHaltedTakeoverPollCount);
}

void Leadership::store_state(std::function<void()> callback) {
  queued_callbacks_.push_back(std::move(callback));
  if (!written_value_) start_write();
}

void Leadership::confirm_leadership(std::function<void()> callback) {
  if (has_lease()) return callback();
  if (!has_active_predecessor()) return store_state(std::move(callback));
  scheduler_.start_timer(
      lease_start_ - scheduler_.get_time(),
      guard_attempt([this, callback = std::move(callback)] { confirm_leadership(callback); }));
}

void Leadership::start_write() {
  write_start_time_ = scheduler_.get_time();
  state_.set_sequence(state_.sequence() + 1);
  const Fitness fitness = listener_.get_fitness();
  state_.set_host_count(fitness.host_count);
  state_.clear_halted_nodes();
  if (fitness.lacks_working_pair && fitness.host_count >= 2)
    state_.mutable_halted_nodes()->Add(fitness.reached_nodes.begin(), fitness.reached_nodes.end());
  state_.set_lacks_running_model(fitness.lacks_running_model);
  StateLayout::Update update = layout_->encode_state(state_);
  written_value_ = std::move(update.head);
  other_writes_ = std::move(update.other_writes);
  written_state_ = state_;
  written_callbacks_ = std::exchange(queued_callbacks_, {});
  send_write();
}

// A write whose outcome is unknown is repeated unchanged, and a conflict with the same value is a success.
void Leadership::send_write() {
  store_.compare_and_swap(kStateKey, stored_value_, written_value_, other_writes_,
                          guard_attempt([this](Outcome outcome) {
                            if (outcome == Outcome::kSucceeded) return complete_write();
                            if (outcome == Outcome::kConflict) return verify_write();
                            scheduler_.start_timer(kRetryDelay, guard_attempt([this] { send_write(); }));
                          }));
}

void Leadership::verify_write() {
  store_.get_value(kStateKey, guard_attempt([this](Outcome outcome, const MetadataStore::Value& value) {
                     if (outcome != Outcome::kSucceeded) {
                       return scheduler_.start_timer(kRetryDelay, guard_attempt([this] { verify_write(); }));
                     }
                     value == written_value_ ? complete_write() : step_down();
                   }));
}

void Leadership::complete_write() {
  stored_value_ = std::exchange(written_value_, std::nullopt);
  stored_state_.Swap(&written_state_);
  observe_write(stored_state_, true);
  lease_end_ = write_start_time_ + kLeaseDuration;
  if (!std::exchange(is_leader_, true)) {
    spdlog::info("leading the cluster in term {}", state_.term());
    renew_leadership();
    listener_.handle_role_change();
  }
  const auto callbacks = std::exchange(written_callbacks_, {});
  if (!written_value_ && !queued_callbacks_.empty()) start_write();
  for (const auto& callback : callbacks) callback();
}

void Leadership::renew_leadership() {
  scheduler_.start_timer(kRenewalInterval, guard_attempt([this] {
                           if (!written_value_) start_write();
                           renew_leadership();
                         }));
}

void Leadership::step_down() {
  ++attempt_;
  lease_end_ = {};
  written_value_.reset();
  layout_.reset();
  written_callbacks_.clear();
  queued_callbacks_.clear();
  unchanged_poll_count_ = 0;
  scheduler_.defer_call([this] { poll_state(); });
  if (!std::exchange(is_leader_, false)) return;
  spdlog::warn("no longer leading: term {} was superseded", state_.term());
  outnumbered_poll_count_ = 0;
  state_.clear_leader_url();
  listener_.handle_role_change();
}

}  // namespace throng
