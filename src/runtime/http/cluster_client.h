#pragma once

#include <mutex>

#include "protocol/coordinator.h"
#include "runtime/http/http_client.h"

namespace throng {

/// A client of a cluster's HTTP API that follows the leading coordinator. Thread-safe. Methods throw
/// InputError or UnavailableError as the server does, and UnavailableError when no leader answers in time.
class ClusterClient {
 public:
  /// `url` is http(s)://HOST:PORT, with ",HOST:PORT" for each further coordinator. https uses the credentials
  /// directory that the environment variable THRONG_CREDENTIALS names.
  explicit ClusterClient(const std::string& url, Clock::duration leader_timeout = std::chrono::seconds(5));

  /// The RUN argument for `run`.
  std::string get_run_url(RunId run) const;

  /// Returns the response's body. It repeats the request after a change of leader, so that must be
  /// idempotent.
  std::string send_request(const std::string& method, const std::string& target, std::string_view body = {});
  /// For a request that is not idempotent. Throws UnavailableError if it may have been served without a
  /// response.
  std::string send_request_once(const std::string& method, const std::string& target, std::string_view body);
  /// As send_request for a POST, which it also repeats after status 503, for up to the leader timeout.
  std::string post_with_retries(const std::string& target, std::string_view body = {});

  ClusterStatus get_status();
  RunStatus get_run_status(RunId run);
  /// The user that the certificate names, or else the login name.
  std::string get_default_owner() const;
  /// The owner of a run that is submitted with `label`, which the leader ignores for a user's certificate.
  std::string resolve_owner(const std::string& label) const;
  /// Uploads `world`, a world file, unless it is empty. `request.run` is not zero.
  void submit_run(RunRequest request, ByteSpan world);
  /// Throws InputError for an unknown run, unless an attempt whose response was lost may have deleted it.
  void delete_run(RunId run);

 private:
  struct LeaderConnection {
    std::string url;
    std::unique_ptr<HttpClient> client;
    /// It has served an earlier request, so its server may have been deposed since it was found.
    bool is_reused = false;
  };

  /// Throws UnavailableError.
  LeaderConnection acquire_connection();
  /// Prefers a leader that the metadata store has confirmed.
  LeaderConnection connect_to_leader() const;
  /// A slow response is awaited only while its server is still the leader and answers other requests,
  /// or while bytes of the request or the response arrive.
  httplib::Result send_to_leader(LeaderConnection& connection, const std::string& method,
                                 const std::string& target, std::string_view body) const;
  /// Returns the leader's response, of any status. Throws UnavailableError.
  httplib::Response receive_response(LeaderConnection& connection, const std::string& method,
                                     const std::string& target, std::string_view body) const;
  /// Repeats the request until a leader answers it, and adds each attempt that was sent to `attempt_count`.
  httplib::Response repeat_request(const std::string& method, const std::string& target,
                                   std::string_view body, int& attempt_count);

  std::string url_;
  std::vector<std::string> coordinator_urls_;
  std::optional<Credentials> credentials_;
  Clock::duration leader_timeout_;
  std::mutex mutex_;
  std::vector<LeaderConnection> idle_connections_;
};

/// False while the run is queued or running. Throws when it has failed or was cancelled.
bool has_run_finished(const RunStatus& status);

/// The two parts of http(s)://HOST:PORT/runs/ID.
struct RunUrl {
  std::string cluster_url;
  std::string run_id;
};

/// Throws InputError.
RunUrl parse_run_url(const std::string& url);

}  // namespace throng
