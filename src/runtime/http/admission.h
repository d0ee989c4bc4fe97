#pragma once

#include <condition_variable>
#include <list>
#include <map>
#include <memory>
#include <mutex>

#include "base/hash.h"
#include "runtime/http/http_message.h"

// What bounds the memory of an HttpServer (journal/http-server.md).

namespace throng {

/// A quantity that threads borrow in their order of arrival. It must outlive its leases.
class ResourcePool {
 public:
  /// Returns its amount when the last copy is destroyed.
  using Lease = std::shared_ptr<const void>;

  explicit ResourcePool(uint64_t capacity) : capacity_(capacity), available_(capacity) {}

  /// Waits for `amount`, or for the whole capacity if that is less. Throws UnavailableError after two
  /// minutes.
  Lease acquire_lease(uint64_t amount);

 private:
  const uint64_t capacity_;
  std::mutex mutex_;
  uint64_t available_;
  /// Only the first may take its amount.
  std::list<std::condition_variable> waiters_;
};

/// Gives the requests with one key a turn at a time.
class KeyedTurns {
 public:
  /// Throws as ResourcePool::acquire_lease.
  ResourcePool::Lease acquire_turn(const std::string& key);

 private:
  std::mutex mutex_;
  std::map<std::string, std::weak_ptr<ResourcePool>> pools_;
};

/// Bounds the running handlers of one kind of request, and the bytes of their responses that are being sent.
class AdmissionQueue {
 public:
  /// Messages up to this size are bounded by the connection limit instead.
  static constexpr uint64_t kMaxUncountedBytes = 64 << 10;

  AdmissionQueue(uint64_t handler_count, uint64_t response_bytes)
      : handlers_(handler_count), response_bytes_(response_bytes) {}

  /// Calls `handle` in its turn. The result counts against the bytes until its owner is destroyed.
  HttpResponse run_handler(const std::function<HttpResponse()>& handle);

 private:
  struct CountedBody;

  std::shared_ptr<const CountedBody> count_body(const HttpResponse& response);

  ResourcePool handlers_;
  ResourcePool response_bytes_;
  std::mutex mutex_;
  /// Clients that read the same tick share one body.
  std::map<Hash128, std::weak_ptr<const CountedBody>> bodies_;
};

}  // namespace throng
