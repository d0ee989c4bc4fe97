#include "runtime/http/http_connection.h"

// Boost.Asio 1.74 uses std::exchange without including this header.
#include <utility>

// This is the only file that includes Beast, which is slow to compile.
#include <boost/beast/http/buffer_body.hpp>
#include <boost/beast/http/parser.hpp>

namespace throng {
namespace {

namespace http = boost::beast::http;

constexpr size_t kMaxHeaderBytes = 16 << 10;
constexpr size_t kBufferBytes = 64 << 10;

[[noreturn]] void throw_oversized_body(uint64_t max_bytes) {
  throw HttpProtocolError(413, fmt::format("the request body exceeds {} bytes", max_bytes));
}

}  // namespace

struct HttpConnection::Parser : http::request_parser<http::buffer_body> {
  uint64_t max_body_bytes = 0;
  /// With the framing of chunks.
  uint64_t body_byte_count = 0;
  /// The client sends its body after status 100.
  bool is_awaiting_continue = false;
};

HttpConnection::HttpConnection(int socket, SSL_CTX* tls_context)
    : stream_(socket, tls_context), buffer_(kBufferBytes) {}

HttpConnection::~HttpConnection() = default;

size_t HttpConnection::advance_parser() {
  for (size_t consumed_size = 0;;) {
    if (!unparsed_bytes_.empty()) {
      boost::beast::error_code error;
      const size_t size =
          parser_->put(boost::asio::buffer(unparsed_bytes_.data(), unparsed_bytes_.size()), error);
      unparsed_bytes_ = unparsed_bytes_.subspan(size);
      consumed_size += size;
      if (error == http::error::header_limit)
        throw HttpProtocolError(431, "the request's headers are too large");
      if (error && error != http::error::need_more && error != http::error::need_buffer)
        throw HttpProtocolError(400, "the request is malformed: " + error.message());
      if (consumed_size > 0 || !error) return consumed_size;
    }
    const size_t kept_size = unparsed_bytes_.size();
    if (kept_size == buffer_.size()) throw HttpProtocolError(400, "the request has a line that is too long");
    if (kept_size > 0) std::memmove(buffer_.data(), unparsed_bytes_.data(), kept_size);
    unparsed_bytes_ = ByteSpan(buffer_).first(kept_size);
    unparsed_bytes_ =
        ByteSpan(buffer_).first(kept_size + stream_.read_some(std::span(buffer_).subspan(kept_size)));
  }
}

HttpRequest HttpConnection::read_header() {
  parser_ = std::make_unique<Parser>();
  parser_->header_limit(kMaxHeaderBytes);
  parser_->body_limit(std::numeric_limits<uint64_t>::max());
  stream_.start_transfer();
  // The parser's own limit applies to each call.
  for (size_t size = 0; !parser_->is_header_done();) {
    size += advance_parser();
    if (size > kMaxHeaderBytes) throw HttpProtocolError(431, "the request's headers are too large");
  }
  const auto& header = parser_->get();
  parser_->is_awaiting_continue = boost::beast::iequals(header[http::field::expect], "100-continue");
  HttpRequest request{.method = header.method_string().to_string(), .target = header.target().to_string()};
  request.client = stream_.identify_client();
  request.parameters = parse_query_parameters(request.target);
  return request;
}

std::optional<std::string> HttpConnection::find_header(const char* name) const {
  const auto field = parser_->get().find(name);
  return field == parser_->get().end() ? std::nullopt : std::optional(field->value().to_string());
}

uint64_t HttpConnection::limit_body_size(uint64_t max_bytes) {
  const uint64_t size = parser_->is_done() ? 0 : parser_->content_length().value_or(max_bytes);
  if (size > max_bytes) throw_oversized_body(max_bytes);
  parser_->max_body_bytes = max_bytes;
  return size;
}

void HttpConnection::read_body(const std::function<void(ByteSpan)>& consume) {
  if (parser_->is_done()) return;
  stream_.start_transfer();
  if (std::exchange(parser_->is_awaiting_continue, false))
    stream_.write_bytes(view_as_bytes("HTTP/1.1 100 Continue\r\n\r\n"));
  Bytes part(kBufferBytes);
  while (!parser_->is_done()) {
    auto& body = parser_->get().body();
    body.data = part.data();
    body.size = part.size();
    parser_->body_byte_count += advance_parser();
    if (parser_->body_byte_count > parser_->max_body_bytes) throw_oversized_body(parser_->max_body_bytes);
    consume(ByteSpan(part).first(part.size() - body.size));
  }
}

void HttpConnection::discard_body() {
  if (!parser_->is_awaiting_continue) read_body([](ByteSpan) {});
}

bool HttpConnection::write_response(const HttpResponse& response, bool is_request_valid) {
  const bool is_reusable = is_request_valid && parser_->is_done() && parser_->keep_alive();
  std::string header =
      fmt::format("HTTP/1.1 {} {}\r\nContent-Length: {}\r\nConnection: {}\r\n", response.status,
                  http::obsolete_reason(http::int_to_status(response.status)).to_string(),
                  response.body.size(), is_reusable ? "keep-alive" : "close");
  for (const auto& [name, value] : response.headers) header += fmt::format("{}: {}\r\n", name, value);
  stream_.start_transfer();
  stream_.write_bytes(view_as_bytes(header + "\r\n"));
  if (parser_->get().method() != http::verb::head) stream_.write_bytes(response.body);
  return is_reusable;
}

}  // namespace throng
