#include "protocol/node/store/record_comparator.h"

#include <algorithm>

#include "protocol/common/region_results.h"
#include "storage/entity_codec.h"
#include "storage/entity_difference.h"

namespace throng {
namespace {

/// The leader waits for longer than the attempts on two holders take.
constexpr Duration kFetchTimeout = std::chrono::seconds(25);

std::vector<Entity> decode_sorted_entities(std::span<const ByteSpan> snapshots) {
  std::vector<Entity> entities;
  for (const ByteSpan snapshot : snapshots) {
    ByteReader reader(snapshot);
    decode_snapshot(reader, entities);
  }
  std::ranges::sort(entities, {}, &Entity::id);
  return entities;
}

/// Replaces each snapshot in `own` by its difference from `other_snapshots`.
RegionResults subtract_snapshots(const RegionResults& own, const std::vector<Bytes>& other_snapshots,
                                 ThreadPool& pool) {
  const std::vector<Entity> others =
      decode_sorted_entities(std::vector<ByteSpan>(other_snapshots.begin(), other_snapshots.end()));
  const std::vector<std::optional<ByteSpan>> snapshots = split_region_results(own.first, own.second);
  std::vector<std::optional<Bytes>> differences(snapshots.size());
  pool.run_loop(snapshots.size(), [&](size_t index, size_t) {
    if (const std::optional<ByteSpan>& snapshot = snapshots[index])
      differences[index] =
          encode_entity_difference(find_entity_difference(decode_sorted_entities({&*snapshot, 1}), others));
  });
  return join_region_results(differences);
}

class Comparison : public std::enable_shared_from_this<Comparison> {
 public:
  Comparison(Environment& environment, Messenger& messenger, const Scheduler& scheduler,
             std::shared_ptr<RecordStores> stores, const wire::Envelope& envelope)
      : environment_(environment),
        messenger_(messenger),
        scheduler_(scheduler),
        stores_(std::move(stores)),
        responder_(messenger.make_responder(envelope, Channel::kBulk)),
        request_(envelope.read_request()) {
    for (const wire::Comparison::Region& region : request_.comparison().regions())
      missing_regions_[region.key()] = &region;
  }

  /// Asks the holder at index `attempt` for each missing region.
  void start_round(int attempt) {
    if (missing_regions_.empty()) return send_differences();
    std::map<Address, std::vector<uint64_t>> keys_by_holder;
    for (const auto& [key, region] : missing_regions_) {
      if (attempt >= region->holders_size())
        return responder_.send_status(fmt::format("no holder has answered for region {}", key));
      keys_by_holder[region->holders(attempt)].push_back(key);
    }
    const auto barrier = std::make_shared<CompletionBarrier>(
        [self = shared_from_this(), attempt] { self->start_round(attempt + 1); });
    for (const auto& [holder, keys] : keys_by_holder) fetch_regions(holder, keys, barrier);
    barrier->finish_operation();
  }

 private:
  void fetch_regions(const Address& holder, const std::vector<uint64_t>& keys,
                     const std::shared_ptr<CompletionBarrier>& barrier) {
    wire::Envelope envelope;
    wire::ReadRequest& read = *envelope.mutable_read_request();
    *read.mutable_lineage() = request_.comparison().lineage();
    read.set_generation(request_.comparison().generation());
    read.set_tick(request_.tick());
    read.set_box(request_.box());
    read.mutable_regions()->Assign(keys.begin(), keys.end());
    barrier->add_operation();
    messenger_.start_call(holder, Channel::kBulk, std::move(envelope), nullptr, kFetchTimeout,
                          scheduler_.guard_callback([this, keys, barrier](const Reply& reply) {
                            const auto results = split_region_results(reply.response, *reply.payload);
                            for (size_t index = 0; index < keys.size() && results.size() == keys.size();
                                 ++index) {
                              if (!results[index]) continue;
                              other_snapshots_.emplace_back(results[index]->begin(), results[index]->end());
                              missing_regions_.erase(keys[index]);
                            }
                            barrier->finish_operation();
                          }));
  }

  void send_differences() {
    scheduler_.run_task(
        Executor::kLargeRead,
        [stores = stores_, request = request_, others = std::move(other_snapshots_),
         &environment = environment_] {
          ThreadPool& pool = environment.get_executor_pool(Executor::kLargeRead);
          return subtract_snapshots(stores->read_records(request, pool), others, pool);
        },
        [responder = responder_](TaskResult<RegionResults>& result) {
          send_region_results(responder, result);
        });
  }

  Environment& environment_;
  Messenger& messenger_;
  const Scheduler& scheduler_;
  const std::shared_ptr<RecordStores> stores_;
  const Messenger::Responder responder_;
  const wire::ReadRequest request_;
  std::map<uint64_t, const wire::Comparison::Region*> missing_regions_;
  std::vector<Bytes> other_snapshots_;
};

}  // namespace

void compare_records(Environment& environment, Messenger& messenger, const Scheduler& scheduler,
                     std::shared_ptr<RecordStores> stores, const wire::Envelope& envelope) {
  std::make_shared<Comparison>(environment, messenger, scheduler, std::move(stores), envelope)
      ->start_round(0);
}

}  // namespace throng
