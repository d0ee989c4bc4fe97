#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "runtime/http/http_message.h"
#include "runtime/http/http_stream.h"

namespace throng {

/// A request is malformed or too large; the connection cannot be used after the response.
class HttpProtocolError : public Error {
 public:
  HttpProtocolError(int status, const std::string& message) : Error("{}", message), status_(status) {}

  int get_status() const { return status_; }

 private:
  int status_;
};

/// The HTTP/1.1 messages of one connection, parsed by Boost.Beast with a buffer of fixed size. Methods throw
/// HttpProtocolError and ConnectionLostError.
class HttpConnection {
 public:
  /// As for HttpStream.
  HttpConnection(int socket, SSL_CTX* tls_context);
  ~HttpConnection();

  /// Reads the next request up to its body, and sets `method`, `target`, `parameters` and `client`.
  HttpRequest read_header();
  /// Of the current request.
  std::optional<std::string> find_header(const char* name) const;
  /// The most bytes that the body can have. Throws when it declares more than `max_bytes`.
  uint64_t limit_body_size(uint64_t max_bytes);
  /// Calls `consume` with each remaining part of the body.
  void read_body(const std::function<void(ByteSpan)>& consume);
  /// Reads the rest of a body that the client is sending, because it may read the response only afterwards.
  void discard_body();

  /// Returns whether another request may follow, which requires `is_request_valid`.
  bool write_response(const HttpResponse& response, bool is_request_valid);

 private:
  struct Parser;

  /// Gives the parser input until it makes progress, and returns the bytes that it consumed.
  size_t advance_parser();

  HttpStream stream_;
  std::unique_ptr<Parser> parser_;
  Bytes buffer_;
  /// Within `buffer_`.
  ByteSpan unparsed_bytes_;
};

}  // namespace throng
