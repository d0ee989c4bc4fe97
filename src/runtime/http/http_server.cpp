#include "runtime/http/http_server.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <openssl/ssl.h>
#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/socket.h>

#include <csignal>
#include <nlohmann/json.hpp>
#include <set>
#include <thread>

#include "runtime/http/admission.h"
#include "runtime/http/http_connection.h"

namespace throng {
namespace {

constexpr size_t kMaxConnectionCount = 1024;
/// Eight times the largest definition of a run.
constexpr uint64_t kMaxBodyBytes = 2 << 20;
constexpr uint64_t kMaxUploadBytes = uint64_t{4} << 30;
constexpr auto kAcceptRetryDelay = std::chrono::milliseconds(100);
constexpr auto kLingerTimeout = std::chrono::seconds(5);

/// Closing a socket with unread input resets the connection, and the client then loses the response (RFC
/// 9112, 9.6).
void drain_socket(int socket) {
  ::shutdown(socket, SHUT_WR);
  const Clock::time_point deadline = Clock::now() + kLingerTimeout;
  std::vector<char> buffer(1 << 16);
  for (pollfd request{socket, POLLIN, 0};;) {
    const auto timeout = std::chrono::ceil<std::chrono::milliseconds>(deadline - Clock::now());
    if (timeout.count() <= 0 || ::poll(&request, 1, static_cast<int>(timeout.count())) <= 0 ||
        ::recv(socket, buffer.data(), buffer.size(), 0) <= 0)
      return;
  }
}

/// A page that rebinds its DNS name to loopback sends that name as Host.
bool is_loopback_authority(const std::string& host) {
  try {
    return is_loopback_host(parse_host(host)) || is_loopback_host(parse_endpoint(host).host);
  } catch (const InputError&) {
    return false;
  }
}

bool is_cross_origin(const HttpConnection& connection, bool has_tls) {
  const std::string host = connection.find_header("Host").value_or("");
  const std::string site = connection.find_header("Sec-Fetch-Site").value_or("none");
  const std::string own_origin = (has_tls ? "https://" : "http://") + host;
  return (site != "same-origin" && site != "none") ||
         connection.find_header("Origin").value_or(own_origin) != own_origin ||
         (!has_tls && !is_loopback_authority(host));
}

/// Lets only the errors of the connection pass.
HttpResponse catch_errors(const HttpRequest& request, const std::function<HttpResponse()>& handle) {
  try {
    return handle();
  } catch (const HttpProtocolError&) {
    throw;
  } catch (const ConnectionLostError&) {
    throw;
  } catch (const InputError& error) {
    return make_error_response(400, error.what());
  } catch (const nlohmann::json::exception& error) {
    return make_error_response(400, error.what());
  } catch (const ForbiddenError& error) {
    return make_error_response(403, error.what());
  } catch (const UnavailableError& error) {
    return make_error_response(503, error.what());
  } catch (const std::exception& error) {
    spdlog::error("{} {} failed: {}", request.method, request.target, error.what());
    return make_error_response(500, error.what());
  }
}

}  // namespace

/// Takes each request through the guards and its queue to its handler.
class HttpServer::Dispatcher {
 public:
  struct Route {
    std::string method;
    std::vector<std::string> pattern;
    Classifier classify;
    Handler handle;
    Role min_role;
  };

  Dispatcher() {
    constexpr uint64_t kMebibyte = 1 << 20;
    queues_.try_emplace(Workload::kSubmission, 16, 16 * kMebibyte);
    queues_.try_emplace(Workload::kStatus, 8, 64 * kMebibyte);
    queues_.try_emplace(Workload::kMetadata, 16, 64 * kMebibyte);
    queues_.try_emplace(Workload::kSmallRead, 32, 128 * kMebibyte);
    // Each read of a whole city holds several hundred megabytes.
    queues_.try_emplace(Workload::kLargeRead, 4, 256 * kMebibyte);
    // Two runs are recomputed at once. The request of a third preempts one that hangs
    // (query/tick_replayer.h).
    queues_.try_emplace(Workload::kRecomputation, 3, 128 * kMebibyte);
  }

  void add_route(Route route) { routes_.push_back(std::move(route)); }
  void set_response_filter(ResponseFilter filter) { filter_ = std::move(filter); }

  void serve_connection(int socket, SSL_CTX* tls_context) {
    const int enabled = 1;
    ::setsockopt(socket, IPPROTO_TCP, TCP_NODELAY, &enabled, sizeof(enabled));
    HttpConnection connection(socket, tls_context);
    try {
      while (serve_request(connection, tls_context != nullptr)) continue;
      drain_socket(socket);
    } catch (const ConnectionLostError&) {
      // This is how every idle connection ends.
      return;
    }
  }

 private:
  /// Returns whether another request may follow.
  bool serve_request(HttpConnection& connection, bool has_tls) {
    HttpResponse response;
    bool is_valid = true;
    try {
      HttpRequest request = connection.read_header();
      if (is_cross_origin(connection, has_tls))
        throw HttpProtocolError(403, "cross-origin requests are refused");
      connection.limit_body_size(request.method == "PUT" ? kMaxUploadBytes : kMaxBodyBytes);
      response = catch_errors(request, [&] { return dispatch_request(connection, request); });
      if (filter_) filter_(request, response);
      connection.discard_body();
    } catch (const HttpProtocolError& error) {
      response = make_error_response(error.get_status(), error.what());
      is_valid = false;
    }
    response.headers.insert({{"X-Content-Type-Options", "nosniff"}, {"X-Frame-Options", "DENY"}});
    return connection.write_response(response, is_valid);
  }

  /// Sets the request's wildcards.
  const Route* find_route(HttpRequest& request) const {
    const std::vector<std::string> segments = parse_path_segments(request.target);
    const auto route = std::ranges::find_if(routes_, [&](const Route& candidate) {
      return candidate.method == (request.method == "HEAD" ? "GET" : request.method) &&
             std::ranges::equal(candidate.pattern, segments, [](const auto& part, const auto& segment) {
               return part == "*" || part == segment;
             });
    });
    if (route == routes_.end()) return nullptr;
    for (size_t index = 0; index < segments.size(); ++index) {
      if (route->pattern[index] == "*") request.wildcards.push_back(segments[index]);
    }
    return &*route;
  }

  HttpResponse dispatch_request(HttpConnection& connection, HttpRequest& request) {
    const Route* const route = find_route(request);
    if (route == nullptr)
      return make_error_response(404, fmt::format("there is no route {} {}", request.method, request.target));
    if (request.client.role < route->min_role) {
      throw ForbiddenError(
          "the certificate of '{}' does not allow {} {}: {}", request.client.user_name, request.method,
          request.target,
          request.client.role == Role::kReader ? "it may only read" : "that needs the `client` certificate");
    }
    const Workload workload = route->classify(request);
    if (workload == Workload::kUpload)
      request.stream_body = std::bind_front(&HttpConnection::read_body, &connection);
    if (!queues_.contains(workload)) return route->handle(request);
    const ResourcePool::Lease run_turn = workload == Workload::kRecomputation
                                             ? recomputation_turns_.acquire_turn(request.wildcards.at(0))
                                             : nullptr;
    if (workload != Workload::kSubmission)
      return queues_.at(workload).run_handler([&] { return route->handle(request); });

    const uint64_t size = connection.limit_body_size(kMaxBodyBytes);
    const auto lease = size > AdmissionQueue::kMaxUncountedBytes ? body_bytes_.acquire_lease(size) : nullptr;
    HttpRequest submission = request;
    connection.read_body([&](ByteSpan part) { submission.body += view_as_text(part); });
    return queues_.at(workload).run_handler([&] { return route->handle(submission); });
  }

  std::vector<Route> routes_;
  ResponseFilter filter_;
  std::map<Workload, AdmissionQueue> queues_;
  KeyedTurns recomputation_turns_;
  /// Parsed JSON can be fifty times as large as its text.
  ResourcePool body_bytes_{kMaxBodyBytes};
};

/// A thread for each listener and connection.
class HttpServer::SocketThreads {
 public:
  ~SocketThreads() {
    std::unique_lock lock(mutex_);
    is_stopping_ = true;
    for (const int socket : sockets_) ::shutdown(socket, SHUT_RDWR);
    socket_closed_.wait(lock, [&] { return sockets_.empty(); });
  }

  /// Calls `serve` on a new thread for each connection of `listener` that `is_admitted` accepts.
  void start_listener(FileDescriptor listener, std::function<bool(int)> is_admitted,
                      std::function<void(int)> serve) {
    start_thread(std::move(listener), [this, is_admitted = std::move(is_admitted),
                                       serve = std::move(serve)](int descriptor) {
      while (!is_stopping_) {
        try {
          FileDescriptor socket(::accept4(descriptor, nullptr, nullptr, SOCK_CLOEXEC | SOCK_NONBLOCK),
                                "accept failed");
          if (is_admitted(socket.get())) start_thread(std::move(socket), serve);
        } catch (const std::system_error& error) {
          if (is_stopping_) return;
          spdlog::warn("cannot serve an HTTP connection: {}", error.what());
          std::this_thread::sleep_for(kAcceptRetryDelay);
        }
      }
    });
  }

 private:
  /// Calls `serve` on a new thread and then closes `socket`; at the connection limit, only closes it.
  void start_thread(FileDescriptor socket, std::function<void(int)> serve) {
    const std::lock_guard lock(mutex_);
    if (is_stopping_ || sockets_.size() >= kMaxConnectionCount) return;
    const int descriptor = socket.get();
    std::thread([this, serve = std::move(serve), socket = std::move(socket)] {
      try {
        serve(socket.get());
      } catch (const std::exception& error) {
        spdlog::warn("HTTP connection failed: {}", error.what());
      }
      const std::lock_guard thread_lock(mutex_);
      sockets_.erase(socket.get());
      socket_closed_.notify_all();
    }).detach();
    sockets_.insert(descriptor);
  }

  std::mutex mutex_;
  std::condition_variable socket_closed_;
  std::set<int> sockets_;
  std::atomic<bool> is_stopping_ = false;
};

HttpServer::HttpServer(const std::optional<Credentials>& credentials)
    : tls_context_(credentials ? SSL_CTX_new(TLS_server_method()) : nullptr, SSL_CTX_free),
      dispatcher_(std::make_unique<Dispatcher>()),
      threads_(std::make_unique<SocketThreads>()) {
  std::signal(SIGPIPE, SIG_IGN);
  if (credentials) configure_tls_context(tls_context_.get(), *credentials, credentials->client_authority);
}

HttpServer::~HttpServer() = default;

void HttpServer::add_route(const std::string& method, const std::string& pattern, Workload workload,
                           Handler handler, Role writer_role) {
  add_route(
      method, pattern, [workload](const HttpRequest&) { return workload; }, std::move(handler), writer_role);
}

void HttpServer::add_route(const std::string& method, const std::string& pattern, Classifier classify,
                           Handler handler, Role writer_role) {
  dispatcher_->add_route({method, parse_path_segments(pattern), std::move(classify), std::move(handler),
                          method == "GET" ? Role::kReader : writer_role});
}

void HttpServer::set_response_filter(ResponseFilter filter) {
  dispatcher_->set_response_filter(std::move(filter));
}

uint16_t HttpServer::start_listener(const Endpoint& endpoint, bool is_shared) {
  SSL_CTX* const tls_context = tls_context_.get();
  BoundSocket listener = open_listener(endpoint, {.has_tls = tls_context != nullptr, .is_shared = is_shared});
  threads_->start_listener(
      std::move(listener.descriptor),
      [tls_context](int socket) { return tls_context != nullptr || is_client_trusted(socket); },
      [tls_context, dispatcher = dispatcher_.get()](int socket) {
        dispatcher->serve_connection(socket, tls_context);
      });
  return listener.endpoint.port;
}

}  // namespace throng
