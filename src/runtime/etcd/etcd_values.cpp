#include "runtime/etcd/etcd_values.h"

#include <openssl/evp.h>

#include <algorithm>
#include <map>

#include "base/hash.h"

namespace throng {
namespace {

using nlohmann::json;
using Integrity = EtcdValue::Integrity;

constexpr const char* kValuePrefix = "throng/";
constexpr const char* kChecksumPrefix = "throng-checksum/";

std::string encode_base64(std::string_view bytes) {
  Bytes text((bytes.size() + 2) / 3 * 4 + 1);
  text.resize(EVP_EncodeBlock(text.data(), view_as_bytes(bytes).data(), static_cast<int>(bytes.size())));
  return std::string(view_as_text(text));
}

std::string decode_base64(std::string_view text) {
  Bytes bytes(text.size());
  const int size = EVP_DecodeBlock(bytes.data(), view_as_bytes(text).data(), static_cast<int>(text.size()));
  if (size < 0) throw CorruptDataError("etcd returned a value that is not base64");
  // OpenSSL decodes each padding character to a zero byte.
  bytes.resize(size - std::ranges::count(text, '='));
  return std::string(view_as_text(bytes));
}

struct StoredKey {
  std::string value;
  int64_t revision = 0;

  bool operator==(const StoredKey& other) const { return value == other.value; }
};

using StoredKeys = std::map<std::string, StoredKey>;

/// `range` is the response to a range request. The gateway omits empty fields, and quotes integers.
StoredKeys parse_range(const json& range) {
  StoredKeys keys;
  for (const json& entry : range.value("kvs", json::array())) {
    keys[decode_base64(entry.value("key", ""))] = {decode_base64(entry.value("value", "")),
                                                   std::stoll(entry.value("mod_revision", "0"))};
  }
  return keys;
}

std::string format_checksum(const std::string& key, const std::string& value) {
  return fmt::format("{:016x}", compute_checksum(view_as_bytes(key + '\0' + value)));
}

EtcdValue verify_value(const StoredKeys& keys, const std::string& key) {
  const auto value = keys.find(kValuePrefix + key);
  const auto checksum = keys.find(kChecksumPrefix + key);
  EtcdValue result;
  if (value != keys.end()) result = {value->second.value, Integrity::kUnverified, value->second.revision};
  if (checksum == keys.end()) return result;
  const bool is_intact = result.value && checksum->second.value == format_checksum(key, *result.value);
  result.integrity = is_intact ? Integrity::kVerified : Integrity::kDamaged;
  return result;
}

json make_comparison(const std::string& full_key, const std::optional<std::string>& expected) {
  json comparison = expected ? json{{"target", "VALUE"}, {"value", encode_base64(*expected)}}
                             : json{{"target", "CREATE"}, {"create_revision", "0"}};
  comparison.update({{"key", encode_base64(full_key)}, {"result", "EQUAL"}});
  return comparison;
}

json make_operation(const char* name, const std::string& full_key) {
  return {{name, {{"key", encode_base64(full_key)}}}};
}

json make_put(const std::string& full_key, const std::string& value) {
  json operation = make_operation("request_put", full_key);
  operation["request_put"]["value"] = encode_base64(value);
  return operation;
}

/// A transaction that applies the operation `name` to the value and the checksum of `key`.
json make_transaction(const char* name, const std::string& key, bool is_prefix = false) {
  json operations;
  for (std::string full_key : {kValuePrefix + key, kChecksumPrefix + key}) {
    operations.push_back(make_operation(name, full_key));
    ++full_key.back();
    if (is_prefix) operations.back()[name]["range_end"] = encode_base64(full_key);
  }
  return {{"success", operations}};
}

std::string remove_key_prefix(const std::string& full_key) {
  return full_key.substr(full_key.find('/') + 1);
}

}  // namespace

std::string encode_etcd_key(const std::string& key) {
  return encode_base64(kValuePrefix + key);
}

json make_read_request(const std::string& key, bool is_prefix) {
  return make_transaction("request_range", key, is_prefix);
}

std::map<std::string, EtcdValue> parse_values(const json& response) {
  StoredKeys keys = parse_range(response);
  for (const json& result : response.value("responses", json::array()))
    keys.merge(parse_range(result.value("response_range", json::object())));
  std::map<std::string, EtcdValue> values;
  for (const auto& [full_key, stored] : keys) {
    if (const std::string key = remove_key_prefix(full_key); !values.contains(key))
      values[key] = verify_value(keys, key);
  }
  return values;
}

json make_swap_request(const std::string& key, const std::optional<std::string>& expected,
                       const std::optional<std::string>& desired,
                       std::map<std::string, std::optional<std::string>> other_writes) {
  json request = {{"compare", json::array({make_comparison(kValuePrefix + key, expected)})}};
  other_writes[key] = desired;
  for (const auto& [name, value] : other_writes) {
    const json operations =
        value ? json::array({make_put(kValuePrefix + name, *value),
                             make_put(kChecksumPrefix + name, format_checksum(name, *value))})
              : make_transaction("request_delete_range", name).at("success");
    for (const json& operation : operations) request["success"].push_back(operation);
  }
  // A member with a damaged key has only its checksum.
  if (!expected) request["compare"].push_back(make_comparison(kChecksumPrefix + key, std::nullopt));
  return request;
}

json make_checksum_request(const std::string& key, const std::string& value) {
  return {{"compare", json::array({make_comparison(kValuePrefix + key, value)})},
          {"success", json::array({make_put(kChecksumPrefix + key, format_checksum(key, value))})}};
}

json make_delete_request(const std::string& key, int64_t revision) {
  json request = make_transaction("request_delete_range", key);
  request["compare"] = json::array({{{"key", encode_etcd_key(key)},
                                     {"target", "MOD"},
                                     {"result", "EQUAL"},
                                     {"mod_revision", std::to_string(revision)}}});
  return request;
}

json make_scan_request() {
  const std::string unbounded = encode_base64(std::string(1, '\0'));
  return {{"key", unbounded}, {"range_end", unbounded}};
}

json make_next_page_request(json request, const json& response) {
  request["key"] = encode_base64(decode_base64(response.at("kvs").back().value("key", "")) + '\0');
  return request;
}

std::optional<std::string> find_different_key(const json& first, const json& second) {
  const StoredKeys first_keys = parse_range(first);
  const StoredKeys second_keys = parse_range(second);
  const auto [first_key, second_key] = std::ranges::mismatch(first_keys, second_keys);
  if (first_key != first_keys.end()) return remove_key_prefix(first_key->first);
  if (second_key != second_keys.end()) return remove_key_prefix(second_key->first);
  return std::nullopt;
}

int64_t get_etcd_revision(const json& response) {
  return std::stoll(response.at("header").value("revision", "0"));
}

}  // namespace throng
