#pragma once

#include <asio/io_context.hpp>
#include <asio/thread_pool.hpp>
#include <atomic>
#include <deque>
#include <mutex>
#include <nlohmann/json.hpp>

#include "protocol/environment.h"
#include "runtime/http/http_client.h"

namespace throng {

/// A blocking client of the JSON gateway of etcd v3. Thread-safe.
class EtcdClient {
 public:
  /// `urls` are the members' client URLs, as make_http_client takes them.
  EtcdClient(std::vector<std::string> urls, std::optional<Credentials> credentials);

  /// Posts `request` to /v3/`method`. It tries other members until `deadline` while the request cannot have
  /// been received, so a request takes effect at most once. Empty when there is no successful response.
  std::optional<nlohmann::json> call_method(const std::string& method, const nlohmann::json& request,
                                            Clock::time_point deadline);

  /// A linearizable read. It skips members whose value is damaged, and deletes a value that is damaged on
  /// all. A value without a checksum, or its absence, counts once a second member confirms it, or if no other
  /// accepts connections. Empty without such a value.
  std::optional<MetadataStore::Value> read_value(const std::string& key, Clock::time_point deadline);

  /// The keys that start with `prefix`. Those that do not verify are read again by read_value, so they may be
  /// of a later revision.
  std::optional<MetadataStore::Values> read_values(const std::string& prefix, Clock::time_point deadline);

  /// The revision of a linearizable read; empty unless that succeeds within half a second.
  std::optional<int64_t> read_revision();

  /// Whether a linearizable read, or a write that changes nothing, succeeds within half a second.
  bool probe_read();
  bool probe_write();

  /// Whether a request has succeeded within the last seconds.
  bool is_available() const;

 private:
  struct MemberConnection {
    size_t member_index = 0;
    std::unique_ptr<HttpClient> client;
  };

  struct MemberResponse {
    size_t member_index = 0;
    nlohmann::json body;
  };

  std::optional<MemberResponse> call_member(const std::string& method, const nlohmann::json& request,
                                            Clock::time_point deadline);
  bool confirm_value(const std::string& key, const MetadataStore::Value& value, size_t source_index,
                     Clock::time_point deadline);
  /// The client is null in both if the credentials cannot be loaded.
  std::unique_ptr<HttpClient> open_connection(size_t member_index);
  MemberConnection acquire_connection();
  void record_failure(size_t member_index, const std::string& reason);

  const std::vector<std::string> urls_;
  const std::optional<Credentials> credentials_;
  mutable std::mutex mutex_;
  /// The member that requests go to until one fails.
  size_t member_index_ = 0;
  /// The member that last confirmed a value.
  std::atomic<size_t> confirming_index_ = 0;
  std::vector<MemberConnection> idle_connections_;
  Clock::time_point next_warning_time_;
  std::optional<Clock::time_point> success_time_;
};

/// Keeps values under the key prefix "throng/", and calls back on `loop`.
class EtcdMetadataStore final : public MetadataStore {
 public:
  EtcdMetadataStore(asio::io_context& loop, EtcdClient& client);

  void get_value(const std::string& key, std::function<void(Outcome, Value)> callback) override;
  void get_values(const std::string& prefix, std::function<void(Outcome, Values)> callback) override;
  void compare_and_swap(const std::string& key, const Value& expected, const Value& desired,
                        const Writes& other_writes, std::function<void(Outcome)> callback) override;

 private:
  /// Runs `call` with a deadline on another thread, and passes its optional result to `callback`.
  template <typename Call, typename Callback>
  void start_call(Call call, Callback callback);
  void start_read(const std::string& key, std::function<void(Outcome, Value)> callback);
  void start_queued_reads();

  asio::io_context& loop_;
  EtcdClient& client_;
  Clock::duration call_timeout_;
  /// Of keys other than kStateKey. A new leader reads one for each run, which must not delay its lease.
  std::deque<std::pair<std::string, std::function<void(Outcome, Value)>>> queued_reads_;
  size_t started_read_count_ = 0;
  asio::thread_pool threads_;
};

}  // namespace throng
