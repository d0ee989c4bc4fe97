#pragma once

#include <memory>
#include <optional>

#include "runtime/http/http_message.h"
#include "runtime/transport/credentials.h"
#include "runtime/transport/network.h"

namespace throng {

/// What a request costs. Each kind has its own queue, so that none waits for another (docs/http-api.md).
enum class Workload : uint8_t {
  /// Never waits. The request has no body, and the response is small.
  kControl,
  /// Never waits. The handler streams the body, which may be gigabytes.
  kUpload,
  /// The only kind with HttpRequest::body.
  kSubmission,
  /// The handler waits for no other process.
  kStatus,
  kMetadata,
  kSmallRead,
  kLargeRead,
  /// A read of a thinned tick. Those with equal first wildcards, which name the run, take turns.
  kRecomputation,
};

/// An HTTP server for trusted clients: with credentials, those that present a client certificate over TLS;
/// without, local processes of this user. It refuses requests from other origins' web pages, closes
/// connections whose requests are too large or too slow, and bounds its memory by making requests wait.
/// Handlers run concurrently, and report errors by throwing: InputError is status 400, ForbiddenError 403,
/// UnavailableError 503, and any other 500.
class HttpServer {
 public:
  using Handler = std::function<HttpResponse(const HttpRequest&)>;
  using Classifier = std::function<Workload(const HttpRequest&)>;
  using ResponseFilter = std::function<void(const HttpRequest&, HttpResponse&)>;

  explicit HttpServer(const std::optional<Credentials>& credentials = std::nullopt);
  /// Waits for the running handlers.
  ~HttpServer();

  /// Only before the first listener starts. In `pattern`, a path, "*" matches any one segment. Every
  /// client may use GET; other methods need `writer_role`.
  void add_route(const std::string& method, const std::string& pattern, Workload workload, Handler handler,
                 Role writer_role = Role::kAdministrator);
  void add_route(const std::string& method, const std::string& pattern, Classifier classify, Handler handler,
                 Role writer_role = Role::kAdministrator);
  /// `filter` may change each response of a handler, errors included.
  void set_response_filter(ResponseFilter filter);

  /// Serves `endpoint` in the background, and returns the bound port. See ListenOptions for `is_shared`.
  uint16_t start_listener(const Endpoint& endpoint, bool is_shared = false);

 private:
  class Dispatcher;
  class SocketThreads;

  std::unique_ptr<SSL_CTX, void (*)(SSL_CTX*)> tls_context_;
  std::unique_ptr<Dispatcher> dispatcher_;
  std::unique_ptr<SocketThreads> threads_;
};

}  // namespace throng
