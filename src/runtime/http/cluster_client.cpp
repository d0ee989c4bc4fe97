#include "runtime/http/cluster_client.h"

#include <atomic>
#include <future>
#include <regex>
#include <sstream>
#include <thread>

#include "runtime/http/api_json.h"
#include "storage/run_directory.h"

namespace throng {
namespace {

using nlohmann::json;

/// A coordinator that does not name the leader within this time is taken to be paused or cut off.
constexpr auto kDiscoveryTimeout = std::chrono::milliseconds(700);
constexpr auto kResponseTimeout = std::chrono::seconds(180);
constexpr auto kLeaderCheckInterval = std::chrono::milliseconds(500);
constexpr int kMaxFailedCheckCount = 4;
constexpr size_t kMaxBodyWriteBytes = 16 << 10;
constexpr auto kRetryDelay = std::chrono::milliseconds(10);

std::string_view get_scheme(std::string_view url) {
  return url.starts_with("https://") ? "https://" : "http://";
}

std::string describe_failure(const std::string& url, httplib::Error error) {
  switch (error) {
    case httplib::Error::Connection:
    case httplib::Error::ConnectionTimeout:
      return fmt::format("cannot connect to {}", url);
    case httplib::Error::SSLServerVerification:
      return fmt::format("the certificate of {} is of other credentials, or its host is not in their --names",
                         url);
    default:
      return fmt::format("no response from {}: it is paused or stopped, or refuses this user or certificate",
                         url);
  }
}

[[noreturn]] void throw_response_error(const httplib::Response& response, const std::string& target) {
  const json body = json::parse(response.body, nullptr, false);
  const std::string message = body.contains("error") && body["error"].is_string()
                                  ? body["error"].get<std::string>()
                                  : fmt::format("HTTP status {} for {}", response.status, target);
  if (response.status == 503) throw UnavailableError("{}", message);
  if (response.status / 100 == 4) throw InputError("{}", message);
  throw Error("{}", message);
}

std::string take_body(httplib::Response response, const std::string& target) {
  if (response.status != 200) throw_response_error(response, target);
  return std::move(response.body);
}

/// Sets `has_progressed` whenever a part of the request's or the response's body has been transferred.
httplib::Result send_once(HttpClient& client, const std::string& method, const std::string& target,
                          std::string_view body, std::atomic<bool>& has_progressed) {
  if (method == "PUT") {
    const auto write_body = [body, &has_progressed](size_t offset, size_t size, httplib::DataSink& sink) {
      has_progressed = true;
      return sink.write(body.data() + offset, std::min(size, kMaxBodyWriteBytes));
    };
    return client.Put(target, body.size(), write_body, "application/octet-stream");
  }
  httplib::Request request;
  request.method = method;
  request.path = target;
  request.body = body;
  request.progress = [&has_progressed](uint64_t, uint64_t) {
    has_progressed = true;
    return true;
  };
  if (!body.empty()) request.set_header("Content-Type", "application/json");
  return client.send(request);
}

/// Repeats `call` while it throws UnavailableError, for up to `timeout`.
template <typename Call>
auto retry_while_unavailable(Clock::duration timeout, const Call& call) {
  for (const Clock::time_point deadline = Clock::now() + timeout;; std::this_thread::sleep_for(kRetryDelay)) {
    try {
      return call();
    } catch (const UnavailableError&) {
      if (Clock::now() >= deadline) throw;
    }
  }
}

}  // namespace

ClusterClient::ClusterClient(const std::string& url, Clock::duration leader_timeout)
    : url_(url.substr(0, url.find_last_not_of('/') + 1)), leader_timeout_(leader_timeout) {
  const std::string scheme(get_scheme(url_));
  if (!url_.starts_with(scheme))
    throw InputError("cluster URL '{}' does not start with http:// or https://", url);
  const char* credentials_directory = std::getenv("THRONG_CREDENTIALS");
  if (scheme == "https://" && credentials_directory != nullptr)
    credentials_ = find_credentials(credentials_directory);
  std::istringstream stream(url_);
  for (std::string part; std::getline(stream, part, ',');) {
    coordinator_urls_.push_back(part.starts_with(scheme) ? part : scheme + part);
    make_http_client(coordinator_urls_.back(), credentials_);
  }
}

std::string ClusterClient::get_run_url(RunId run) const {
  return url_ + "/runs/" + format_run_id(run);
}

ClusterClient::LeaderConnection ClusterClient::acquire_connection() {
  if (const std::lock_guard lock(mutex_); !idle_connections_.empty()) {
    LeaderConnection connection = std::move(idle_connections_.back());
    idle_connections_.pop_back();
    connection.is_reused = true;
    return connection;
  }
  return connect_to_leader();
}

ClusterClient::LeaderConnection ClusterClient::connect_to_leader() const {
  std::string failure;
  std::string certificate_failure;
  bool has_trusted_coordinator = false;
  std::optional<LeaderConnection> unconfirmed_leader;
  for (std::string url : coordinator_urls_) {
    // A standby names the leader, which must then name itself.
    for (int hop = 0; hop < 2; ++hop) {
      auto client = make_http_client(url, credentials_);
      set_http_timeout(*client, kDiscoveryTimeout);
      const httplib::Result result = client->Get("/leader");
      if (!result) {
        const httplib::Error error = classify_http_error(*client, result.error());
        failure = describe_failure(url, error);
        if (error == httplib::Error::SSLServerVerification) certificate_failure = failure;
        break;
      }
      has_trusted_coordinator = true;
      const json body = json::parse(result->body, nullptr, false);
      // Status 404 is from a server that has only the read routes.
      if (result->status == 404 || (body.is_object() && body.value("is_leader", false))) {
        client->set_read_timeout(kResponseTimeout);
        client->set_write_timeout(kResponseTimeout);
        LeaderConnection leader{result->status == 404 ? url : body.value("leader_url", url),
                                std::move(client)};
        if (!result->has_header("Throng-Unconfirmed")) return leader;
        if (!unconfirmed_leader) unconfirmed_leader = std::move(leader);
        break;
      }
      failure = fmt::format("the cluster at {} has no leader", url);
      url = body.is_object() ? body.value("leader_url", "") : "";
      if (!url.starts_with(get_scheme(url_))) break;
    }
  }
  // While credentials are renewed, some coordinators have other ones.
  if (!has_trusted_coordinator && !certificate_failure.empty()) throw InputError("{}", certificate_failure);
  if (!unconfirmed_leader) throw UnavailableError("{}", failure);
  return std::move(*unconfirmed_leader);
}

httplib::Result ClusterClient::send_to_leader(LeaderConnection& connection, const std::string& method,
                                              const std::string& target, std::string_view body) const {
  std::atomic<bool> has_progressed = false;
  auto result = std::async(std::launch::async, [&] {
    return send_once(*connection.client, method, target, body, has_progressed);
  });
  for (int failed_check_count = 0; result.wait_for(kLeaderCheckInterval) != std::future_status::ready;) {
    try {
      failed_check_count = connect_to_leader().url == connection.url ? 0 : kMaxFailedCheckCount;
      has_progressed = false;
    } catch (const UnavailableError&) {
      // The request itself may saturate the link.
      failed_check_count = has_progressed.exchange(false) ? 0 : failed_check_count + 1;
    }
    if (failed_check_count >= kMaxFailedCheckCount) connection.client->stop();
  }
  return result.get();
}

httplib::Response ClusterClient::receive_response(LeaderConnection& connection, const std::string& method,
                                                  const std::string& target, std::string_view body) const {
  httplib::Result result = send_to_leader(connection, method, target, body);
  if (!result) {
    const httplib::Error error = classify_http_error(*connection.client, result.error());
    throw UnavailableError("{}", describe_failure(connection.url, error));
  }
  if (result->has_header("Throng-Standby"))
    throw UnavailableError("{} is no longer the leader", connection.url);
  return std::move(*result);
}

httplib::Response ClusterClient::repeat_request(const std::string& method, const std::string& target,
                                                std::string_view body, int& attempt_count) {
  std::optional<Clock::time_point> deadline;
  while (true) {
    try {
      LeaderConnection connection = acquire_connection();
      ++attempt_count;
      httplib::Response response = receive_response(connection, method, target, body);
      const bool is_confirmed = !response.has_header("Throng-Unconfirmed");
      if (connection.is_reused && !is_confirmed) continue;
      const std::lock_guard lock(mutex_);
      if (method == "GET" && is_confirmed) idle_connections_.push_back(std::move(connection));
      return response;
    } catch (const UnavailableError&) {
      if (!deadline) deadline = Clock::now() + leader_timeout_;
      if (Clock::now() >= *deadline) throw;
      std::this_thread::sleep_for(kRetryDelay);
    }
  }
}

std::string ClusterClient::send_request(const std::string& method, const std::string& target,
                                        std::string_view body) {
  int attempt_count = 0;
  return take_body(repeat_request(method, target, body, attempt_count), target);
}

std::string ClusterClient::send_request_once(const std::string& method, const std::string& target,
                                             std::string_view body) {
  LeaderConnection connection =
      retry_while_unavailable(leader_timeout_, [this] { return connect_to_leader(); });
  return take_body(receive_response(connection, method, target, body), target);
}

std::string ClusterClient::post_with_retries(const std::string& target, std::string_view body) {
  return retry_while_unavailable(leader_timeout_, [&] { return send_request("POST", target, body); });
}

ClusterStatus ClusterClient::get_status() {
  const std::string body = send_request("GET", "/status");
  try {
    return json::parse(body);
  } catch (const json::exception& error) {
    throw Error(
        "the cluster's status is not that of this release; if an earlier release runs there, stop its "
        "processes first, locally with `throng cluster down` ({})",
        error.what());
  }
}

RunStatus ClusterClient::get_run_status(RunId run) {
  return json::parse(send_request("GET", "/runs/" + format_run_id(run) + "/status"));
}

std::string ClusterClient::get_default_owner() const {
  const std::string name = credentials_ ? read_client_identity(*credentials_).user_name : "";
  return name.empty() ? get_user_name() : name;
}

std::string ClusterClient::resolve_owner(const std::string& label) const {
  const bool is_user = credentials_ && read_client_identity(*credentials_).role == Role::kUser;
  return label.empty() || is_user ? get_default_owner() : label;
}

void ClusterClient::submit_run(RunRequest request, ByteSpan world) {
  THRONG_CHECK(request.run != 0);
  request.labels.owner = resolve_owner(request.labels.owner);
  // If the leader changes between the requests, the new one lacks the world file and answers with status 503.
  retry_while_unavailable(2 * leader_timeout_, [&] {
    if (!world.empty())
      send_request("PUT",
                   "/worlds/" + format_hash(request.world_file_hash.value_or(request.definition.world_hash)),
                   view_as_text(world));
    send_request("POST", "/runs", json(request).dump(-1, ' ', false, json::error_handler_t::replace));
  });
}

void ClusterClient::delete_run(RunId run) {
  const std::string target = "/runs/" + format_run_id(run);
  int attempt_count = 0;
  const httplib::Response response = repeat_request("DELETE", target, {}, attempt_count);
  const bool is_already_deleted = response.status == 400 && attempt_count > 1;
  if (response.status != 200 && !is_already_deleted) throw_response_error(response, target);
}

bool has_run_finished(const RunStatus& status) {
  if (status.state == RunState::kFailed) throw Error("the run failed: {}", status.error);
  if (status.state == RunState::kCancelled) throw Error("the run was cancelled");
  return status.state == RunState::kFinished;
}

RunUrl parse_run_url(const std::string& url) {
  // Compiling a pattern writes to a cache of the locale, so two threads must not do that at once.
  static const std::regex kPattern("(https?://.+)/runs/([A-Za-z0-9_-]+)/?");
  std::smatch match;
  if (!std::regex_match(url, match, kPattern)) {
    throw InputError("run URL '{}' is not http(s)://HOST:PORT/runs/ID", url);
  }
  return {match[1], match[2]};
}

}  // namespace throng
