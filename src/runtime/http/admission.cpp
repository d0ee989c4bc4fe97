#include "runtime/http/admission.h"

#include <algorithm>

namespace throng {
namespace {

/// Less than the response timeout of ClusterClient.
constexpr auto kWaitTimeout = std::chrono::seconds(120);

}  // namespace

ResourcePool::Lease ResourcePool::acquire_lease(uint64_t amount) {
  amount = std::min(amount, capacity_);
  const auto wake_first_waiter = [this] {
    if (!waiters_.empty()) waiters_.front().notify_one();
  };
  {
    std::unique_lock lock(mutex_);
    const auto waiter = waiters_.emplace(waiters_.end());
    const bool is_granted = waiter->wait_for(
        lock, kWaitTimeout, [&] { return waiter == waiters_.begin() && amount <= available_; });
    waiters_.erase(waiter);
    wake_first_waiter();
    if (!is_granted)
      throw UnavailableError("other clients have kept the server busy for {} s", kWaitTimeout.count());
    available_ -= amount;
  }
  return {this, [this, amount, wake_first_waiter](const void*) {
            const std::lock_guard lock(mutex_);
            available_ += amount;
            wake_first_waiter();
          }};
}

ResourcePool::Lease KeyedTurns::acquire_turn(const std::string& key) {
  struct Turn {
    std::shared_ptr<ResourcePool> pool;
    ResourcePool::Lease lease;
  };
  const auto turn = std::make_shared<Turn>();
  {
    const std::lock_guard lock(mutex_);
    std::erase_if(pools_, [](const auto& entry) { return entry.second.expired(); });
    turn->pool = pools_[key].lock();
    if (!turn->pool) pools_[key] = turn->pool = std::make_shared<ResourcePool>(1);
  }
  turn->lease = turn->pool->acquire_lease(1);
  return turn;
}

struct AdmissionQueue::CountedBody {
  /// It is returned after the memory is freed.
  ResourcePool::Lease lease;
  ByteSpan bytes;
  std::shared_ptr<const void> owner;
};

HttpResponse AdmissionQueue::run_handler(const std::function<HttpResponse()>& handle) {
  // A response that waits for bytes keeps its turn, so that no further one is built.
  const ResourcePool::Lease turn = handlers_.acquire_lease(1);
  HttpResponse response = handle();
  if (response.body.size() <= kMaxUncountedBytes) return response;
  const std::shared_ptr<const CountedBody> body = count_body(response);
  response.body = body->bytes;
  response.owner = body;
  return response;
}

std::shared_ptr<const AdmissionQueue::CountedBody> AdmissionQueue::count_body(const HttpResponse& response) {
  const Hash128 hash = hash_bytes(response.body);
  {
    const std::lock_guard lock(mutex_);
    std::erase_if(bodies_, [](const auto& entry) { return entry.second.expired(); });
    if (auto body = bodies_[hash].lock()) return body;
  }
  auto body = std::make_shared<const CountedBody>(
      CountedBody{response_bytes_.acquire_lease(response.body.size()), response.body, response.owner});
  const std::lock_guard lock(mutex_);
  bodies_[hash] = body;
  return body;
}

}  // namespace throng
