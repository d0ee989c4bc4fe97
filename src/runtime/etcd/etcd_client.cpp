#include "runtime/etcd/etcd_client.h"

#include <spdlog/spdlog.h>

#include <asio/post.hpp>
#include <set>
#include <thread>

#include "runtime/etcd/etcd_values.h"

namespace throng {
namespace {

using nlohmann::json;

// A request that a follower forwards to a dead etcd leader is never answered, so the timeout bounds how soon
// after the election the next one is sent. It starts short, and grows when etcd is slow
// (journal/transport.md).
constexpr Clock::duration kMinCallTimeout = std::chrono::milliseconds(200);
/// Above the 6 s after which etcd itself gives up on a request.
constexpr Clock::duration kMaxCallTimeout = std::chrono::seconds(7);
constexpr auto kAvailabilityTimeout = std::chrono::seconds(2);
constexpr int kTimeoutPerLatency = 4;
constexpr auto kProbeTimeout = std::chrono::milliseconds(500);
constexpr auto kRetryDelay = std::chrono::milliseconds(5);
constexpr auto kMinWarningInterval = std::chrono::seconds(5);
constexpr size_t kConcurrentCallCount = 4;
constexpr size_t kConcurrentReadCount = kConcurrentCallCount / 2;

struct Answer {
  httplib::Error error = httplib::Error::Success;
  int status = 0;
  std::string body;
};

/// The gateway ends an error's body with a trailer, at which the library fails and discards its response.
Answer post_request(HttpClient& client, const std::string& method, const json& body) {
  Answer answer;
  httplib::Request request;
  request.method = "POST";
  request.path = "/v3/" + method;
  request.body = body.dump();
  request.set_header("Content-Type", "application/json");
  request.content_receiver = [&](const char* bytes, size_t size, uint64_t, uint64_t) {
    answer.body.append(bytes, size);
    return true;
  };
  httplib::Response response;
  client.send(request, response, answer.error);
  answer.error = classify_http_error(client, answer.error);
  answer.status = response.status;
  return answer;
}

std::string describe_failure(const Answer& answer) {
  if (const json body = json::parse(answer.body, nullptr, false); body.contains("message"))
    return body["message"].dump();
  if (answer.status > 0) return fmt::format("HTTP status {}: {:.200}", answer.status, answer.body);
  switch (answer.error) {
    case httplib::Error::Connection:
    case httplib::Error::ConnectionTimeout:
      return "cannot connect";
    case httplib::Error::Read:
      return "no response in time: the member is paused, or has no quorum";
    case httplib::Error::SSLServerVerification:
      return "its certificate is of other credentials, or its host is not in their --names";
    case httplib::Error::SSLConnection:
      return "the TLS handshake failed: the member is starting, has no quorum, or refuses this certificate";
    default:
      return httplib::to_string(answer.error);
  }
}

}  // namespace

EtcdClient::EtcdClient(std::vector<std::string> urls, std::optional<Credentials> credentials)
    : urls_(std::move(urls)),
      credentials_(std::move(credentials)),
      next_warning_time_(Clock::now() + kAvailabilityTimeout) {
  THRONG_CHECK(!urls_.empty());
  // Reports an invalid URL now rather than at the first failover.
  for (const std::string& url : urls_) make_http_client(url, credentials_);
}

std::optional<json> EtcdClient::call_method(const std::string& method, const json& request,
                                            Clock::time_point deadline) {
  std::optional<MemberResponse> response = call_member(method, request, deadline);
  return response ? std::optional(std::move(response->body)) : std::nullopt;
}

std::optional<EtcdClient::MemberResponse> EtcdClient::call_member(const std::string& method,
                                                                  const json& request,
                                                                  Clock::time_point deadline) {
  for (auto now = Clock::now(); now + kRetryDelay < deadline; now = Clock::now()) {
    MemberConnection connection = acquire_connection();
    if (!connection.client) break;
    set_http_timeout(*connection.client, deadline - now);
    const Answer answer = post_request(*connection.client, method, request);
    if (answer.error == httplib::Error::Success && answer.status == 200) {
      MemberResponse response{connection.member_index, json::parse(answer.body, nullptr, false)};
      if (!response.body.contains("header")) return std::nullopt;
      const std::lock_guard lock(mutex_);
      idle_connections_.push_back(std::move(connection));
      success_time_ = Clock::now();
      return response;
    }
    record_failure(connection.member_index, describe_failure(answer));
    if (answer.error != httplib::Error::Connection && answer.error != httplib::Error::SSLConnection) break;
    std::this_thread::sleep_for(kRetryDelay);
  }
  return std::nullopt;
}

std::optional<MetadataStore::Value> EtcdClient::read_value(const std::string& key,
                                                           Clock::time_point deadline) {
  std::set<size_t> damaged_members;
  for (size_t attempt = 0; attempt < urls_.size(); ++attempt) {
    const std::optional<MemberResponse> response = call_member("kv/txn", make_read_request(key), deadline);
    if (!response) break;
    const auto [value, integrity, revision] = EtcdValue(parse_values(response->body)[key]);
    if (integrity == EtcdValue::Integrity::kVerified) return std::make_optional(value);
    if (integrity == EtcdValue::Integrity::kDamaged) {
      record_failure(response->member_index, fmt::format("its value of '{}' fails its checksum", key));
      damaged_members.insert(response->member_index);
      // The other members may be down for good: a damaged majority outvotes one that has the intact value.
      if (attempt + 1 < urls_.size() || 2 * damaged_members.size() <= urls_.size()) continue;
      spdlog::warn(
          "deleting the value of '{}', which is damaged on most etcd members and intact on none that "
          "answers; the nodes restore it",
          key);
      call_method("kv/txn", make_delete_request(key, revision), deadline);
    } else if (!confirm_value(key, value, response->member_index, deadline)) {
      record_failure(response->member_index, fmt::format("no other member confirms its value of '{}'", key));
    } else {
      if (value) call_method("kv/txn", make_checksum_request(key, *value), deadline);
      return std::make_optional(value);
    }
  }
  return std::nullopt;
}

std::optional<MetadataStore::Values> EtcdClient::read_values(const std::string& prefix,
                                                             Clock::time_point deadline) {
  const std::optional<json> response = call_method("kv/txn", make_read_request(prefix, true), deadline);
  if (!response) return std::nullopt;
  MetadataStore::Values values;
  for (auto& [key, stored] : parse_values(*response)) {
    if (stored.integrity != EtcdValue::Integrity::kVerified) {
      const std::optional<MetadataStore::Value> value = read_value(key, deadline);
      if (!value) return std::nullopt;
      stored.value = *value;
    }
    if (stored.value) values[key] = std::move(*stored.value);
  }
  return values;
}

bool EtcdClient::confirm_value(const std::string& key, const MetadataStore::Value& value, size_t source_index,
                               Clock::time_point deadline) {
  bool has_other_member = false;
  const size_t first_index = confirming_index_;
  for (size_t offset = 0, remaining_count = urls_.size() - 1; offset < urls_.size(); ++offset) {
    const size_t index = (first_index + offset) % urls_.size();
    if (index == source_index) continue;
    const Clock::duration timeout = (deadline - Clock::now()) / static_cast<int>(remaining_count--);
    const std::unique_ptr<HttpClient> client = open_connection(index);
    if (!client || timeout < kRetryDelay) return false;
    set_http_timeout(*client, timeout);
    const Answer answer = post_request(*client, "kv/txn", make_read_request(key));
    if (const json body = json::parse(answer.body, nullptr, false); body.contains("header")) {
      const EtcdValue other = parse_values(body)[key];
      if (other.value == value && other.integrity != EtcdValue::Integrity::kDamaged) {
        confirming_index_ = index;
        return true;
      }
    }
    has_other_member |=
        answer.error != httplib::Error::Connection && answer.error != httplib::Error::ConnectionTimeout;
  }
  return !has_other_member;
}

std::optional<int64_t> EtcdClient::read_revision() {
  const std::optional<json> response =
      call_method("kv/range", {{"key", encode_etcd_key("probe")}}, Clock::now() + kProbeTimeout);
  return response ? std::optional(get_etcd_revision(*response)) : std::nullopt;
}

bool EtcdClient::probe_read() {
  return read_revision().has_value();
}

bool EtcdClient::probe_write() {
  // Unlike a put, a deletion is accepted during a NOSPACE alarm.
  return call_method("kv/deleterange", {{"key", encode_etcd_key("probe")}}, Clock::now() + kProbeTimeout)
      .has_value();
}

bool EtcdClient::is_available() const {
  const std::lock_guard lock(mutex_);
  return success_time_ && Clock::now() - *success_time_ < kAvailabilityTimeout;
}

std::unique_ptr<HttpClient> EtcdClient::open_connection(size_t member_index) {
  try {
    return make_http_client(urls_[member_index], credentials_);
  } catch (const Error& error) {
    // The credential files are read for each connection, and may be missing while they are replaced.
    record_failure(member_index, error.what());
    return nullptr;
  }
}

EtcdClient::MemberConnection EtcdClient::acquire_connection() {
  std::unique_lock lock(mutex_);
  std::erase_if(idle_connections_,
                [&](const MemberConnection& idle) { return idle.member_index != member_index_; });
  if (idle_connections_.empty()) {
    const size_t member_index = member_index_;
    lock.unlock();
    return {member_index, open_connection(member_index)};
  }
  MemberConnection connection = std::move(idle_connections_.back());
  idle_connections_.pop_back();
  return connection;
}

void EtcdClient::record_failure(size_t member_index, const std::string& reason) {
  const std::lock_guard lock(mutex_);
  if (member_index == member_index_) member_index_ = (member_index + 1) % urls_.size();
  if (Clock::now() < next_warning_time_) return;
  next_warning_time_ = Clock::now() + kMinWarningInterval;
  spdlog::warn("a request to etcd member {} failed: {}", urls_[member_index], reason);
}

EtcdMetadataStore::EtcdMetadataStore(asio::io_context& loop, EtcdClient& client)
    : loop_(loop), client_(client), call_timeout_(kMinCallTimeout), threads_(kConcurrentCallCount) {}

template <typename Call, typename Callback>
void EtcdMetadataStore::start_call(Call call, Callback callback) {
  const Clock::time_point start_time = Clock::now();
  asio::post(threads_, [this, call = std::move(call), callback = std::move(callback), start_time,
                        deadline = start_time + call_timeout_]() mutable {
    auto response = call(deadline);
    asio::post(loop_, [this, callback = std::move(callback), response = std::move(response),
                       latency = Clock::now() - start_time] {
      const Clock::duration timeout = response
                                          ? std::max(call_timeout_ * 15 / 16, latency * kTimeoutPerLatency)
                                          : std::max(call_timeout_, latency * 5 / 4);
      call_timeout_ = std::clamp(timeout, kMinCallTimeout, kMaxCallTimeout);
      callback(response);
    });
  });
}

void EtcdMetadataStore::get_value(const std::string& key, std::function<void(Outcome, Value)> callback) {
  if (key == kStateKey) return start_read(key, std::move(callback));
  queued_reads_.emplace_back(key, std::move(callback));
  start_queued_reads();
}

void EtcdMetadataStore::start_queued_reads() {
  for (; started_read_count_ < kConcurrentReadCount && !queued_reads_.empty(); queued_reads_.pop_front()) {
    ++started_read_count_;
    start_read(queued_reads_.front().first,
               [this, callback = std::move(queued_reads_.front().second)](Outcome outcome, Value value) {
                 --started_read_count_;
                 // Otherwise each would wait for its own timeout in turn.
                 if (outcome != Outcome::kSucceeded && !client_.is_available()) {
                   for (const auto& read : std::exchange(queued_reads_, {})) read.second(outcome, {});
                 }
                 start_queued_reads();
                 callback(outcome, std::move(value));
               });
  }
}

void EtcdMetadataStore::start_read(const std::string& key, std::function<void(Outcome, Value)> callback) {
  start_call([this, key](Clock::time_point deadline) { return client_.read_value(key, deadline); },
             [callback = std::move(callback)](const std::optional<Value>& value) {
               callback(value ? Outcome::kSucceeded : Outcome::kUnavailable, value.value_or(Value()));
             });
}

void EtcdMetadataStore::get_values(const std::string& prefix, std::function<void(Outcome, Values)> callback) {
  start_call([this, prefix](Clock::time_point deadline) { return client_.read_values(prefix, deadline); },
             [callback = std::move(callback)](const std::optional<Values>& values) {
               callback(values ? Outcome::kSucceeded : Outcome::kUnavailable, values.value_or(Values()));
             });
}

void EtcdMetadataStore::compare_and_swap(const std::string& key, const Value& expected, const Value& desired,
                                         const Writes& other_writes, std::function<void(Outcome)> callback) {
  start_call([this, request = make_swap_request(key, expected, desired, other_writes)](
                 Clock::time_point deadline) { return client_.call_method("kv/txn", request, deadline); },
             [callback = std::move(callback)](const std::optional<json>& response) {
               if (!response) return callback(Outcome::kUnavailable);
               // A failed comparison has status 200 and omits "succeeded".
               callback(response->value("succeeded", false) ? Outcome::kSucceeded : Outcome::kConflict);
             });
}

}  // namespace throng
