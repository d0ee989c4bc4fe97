#pragma once

#include <map>
#include <nlohmann/json.hpp>
#include <optional>
#include <string>

// Requests for etcd's JSON gateway. etcd does not verify its database, so the transaction that writes the key
// "throng/KEY" also writes a checksum to "throng-checksum/KEY" (journal/bugs/E2-damaged-etcd-value.md).

namespace throng {

struct EtcdValue {
  enum class Integrity : uint8_t {
    kVerified,
    /// The key is absent, or an earlier release wrote it.
    kUnverified,
    kDamaged,
  };

  std::optional<std::string> value;
  Integrity integrity = Integrity::kUnverified;
  /// The revision of the value's last write; zero if it is absent.
  int64_t revision = 0;
};

/// As a request names it.
std::string encode_etcd_key(const std::string& key);

/// For kv/txn: a linearizable read of `key`, or of all keys that start with it.
nlohmann::json make_read_request(const std::string& key, bool is_prefix = false);
/// The keys in the response to that, or to a scan, that have a value or a checksum.
std::map<std::string, EtcdValue> parse_values(const nlohmann::json& response);

/// For kv/txn: as MetadataStore::compare_and_swap.
nlohmann::json make_swap_request(const std::string& key, const std::optional<std::string>& expected,
                                 const std::optional<std::string>& desired,
                                 std::map<std::string, std::optional<std::string>> other_writes = {});

/// For kv/txn: adds the checksum if `key` has `value`.
nlohmann::json make_checksum_request(const std::string& key, const std::string& value);

/// For kv/txn: deletes `key`, whatever its value, if it was last written at `revision`.
nlohmann::json make_delete_request(const std::string& key, int64_t revision);

/// For kv/range: all keys.
nlohmann::json make_scan_request();
/// The range `request` for the keys after those of its `response`, which has "more".
nlohmann::json make_next_page_request(nlohmann::json request, const nlohmann::json& response);

/// The first key that the responses to two scans do not both have with the same value, without its prefix.
std::optional<std::string> find_different_key(const nlohmann::json& first, const nlohmann::json& second);

/// The revision of the member's database when it made `response`.
int64_t get_etcd_revision(const nlohmann::json& response);

}  // namespace throng
