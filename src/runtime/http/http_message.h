#pragma once

#include <functional>
#include <map>
#include <memory>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "runtime/transport/client_identity.h"

// What the handlers of an HttpServer receive and return.

namespace throng {

/// The client's role does not allow the request (status 403).
class ForbiddenError : public Error {
  using Error::Error;
};

struct HttpRequest {
  std::string method;
  /// The path and the query, as they were sent.
  std::string target;
  /// The decoded path segments at the route's wildcards.
  std::vector<std::string> wildcards;
  /// Decoded; the first value of each name.
  std::map<std::string, std::string> parameters;
  /// Empty for Workload::kUpload.
  std::string body;
  /// For Workload::kUpload: calls its argument with each part of the body.
  std::function<void(const std::function<void(ByteSpan)>&)> stream_body;
  ClientIdentity client;

  std::optional<std::string> find_parameter(const std::string& name) const;
  /// Throws InputError, also for a nesting that recursive functions could not handle.
  nlohmann::json parse_json_body() const;
};

struct HttpResponse {
  int status = 200;
  std::map<std::string, std::string> headers;
  ByteSpan body;
  /// Keeps `body` valid.
  std::shared_ptr<const void> owner;
};

HttpResponse make_text_response(std::string text, const std::string& content_type);
HttpResponse make_json_response(const nlohmann::json& value);
HttpResponse make_error_response(int status, const std::string& message);
HttpResponse make_binary_response(ByteSpan bytes, std::shared_ptr<const void> owner);

/// Sends the object representation of `values` without copying it.
template <typename T>
HttpResponse make_array_response(std::vector<T> values) {
  const auto owner = std::make_shared<const std::vector<T>>(std::move(values));
  return make_binary_response(view_array_bytes(std::span(*owner)), owner);
}

/// The decoded segments of the path of `target`.
std::vector<std::string> parse_path_segments(std::string_view target);

/// HttpRequest::parameters of `target`.
std::map<std::string, std::string> parse_query_parameters(std::string_view target);

}  // namespace throng
