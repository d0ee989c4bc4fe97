#include "runtime/etcd/etcd_database.h"

#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

#include "storage/file_system.h"

namespace throng {
namespace {

constexpr uint32_t kMagic = 0xED0CDAED;
constexpr uint16_t kBranchFlag = 1;
constexpr uint16_t kLeafFlag = 2;
/// The buckets that are read have a few entries; more pages mean a cycle.
constexpr int kMaxPageCount = 1000;

struct PageHeader {
  uint64_t id;
  uint16_t flags;
  uint16_t element_count;
  uint32_t overflow_count;
};

/// If `root_page` is zero, the bucket's only page follows.
struct BucketHeader {
  uint64_t root_page;
  uint64_t sequence;
};

/// Pages 0 and 1 have one each. The later transaction counts.
struct Meta {
  uint32_t magic;
  uint32_t version;
  uint32_t page_size;
  uint32_t flags;
  BucketHeader root;
  uint64_t free_list_page;
  uint64_t page_count;
  uint64_t transaction;
  uint64_t checksum;
};

struct BranchElement {
  uint32_t key_offset;
  uint32_t key_size;
  uint64_t page;
};

struct LeafElement {
  uint32_t flags;
  /// From the start of this element. The value follows the key.
  uint32_t key_offset;
  uint32_t key_size;
  uint32_t value_size;
};

using Bucket = std::map<std::string, ByteSpan>;

ByteReader seek_offset(ByteSpan bytes, uint64_t offset) {
  ByteReader reader(bytes);
  reader.read_bytes(offset);
  return reader;
}

std::optional<Meta> read_meta(ByteSpan file, uint64_t offset) {
  const auto meta = seek_offset(file, offset + sizeof(PageHeader)).read_value<Meta>();
  // FNV-1a.
  uint64_t checksum = 0xCBF29CE484222325;
  for (const uint8_t byte : view_array_bytes(std::span(&meta, 1)).first(offsetof(Meta, checksum)))
    checksum = (checksum ^ byte) * 0x100000001B3;
  return meta.magic == kMagic && meta.checksum == checksum ? std::optional(meta) : std::nullopt;
}

/// `value` is the bucket's entry in its parent.
Bucket read_bucket(ByteSpan file, const Meta& meta, ByteSpan value) {
  const auto get_page = [&](uint64_t id) { return seek_offset(file, id * meta.page_size).get_remaining(); };
  ByteReader header(value);
  const uint64_t root_page = header.read_value<BucketHeader>().root_page;
  std::vector<ByteSpan> pages = {root_page == 0 ? header.get_remaining() : get_page(root_page)};
  Bucket bucket;
  for (int page_count = 0; !pages.empty(); ++page_count) {
    ByteReader reader(pages.back());
    pages.pop_back();
    const auto page = reader.read_value<PageHeader>();
    if (page_count > kMaxPageCount || (page.flags != kBranchFlag && page.flags != kLeafFlag))
      throw CorruptDataError("page {} with flags {} is not part of a tree", page.id, page.flags);
    for (int index = 0; index < page.element_count; ++index) {
      if (page.flags == kBranchFlag) {
        pages.push_back(get_page(reader.read_value<BranchElement>().page));
        continue;
      }
      const ByteSpan start = reader.get_remaining();
      const auto element = reader.read_value<LeafElement>();
      ByteReader content = seek_offset(start, element.key_offset);
      const std::string key(view_as_text(content.read_bytes(element.key_size)));
      bucket[key] = content.read_bytes(element.value_size);
    }
  }
  return bucket;
}

EtcdDatabase parse_database(ByteSpan file) {
  std::optional<Meta> meta = read_meta(file, 0);
  const std::optional<Meta> second = read_meta(file, meta ? meta->page_size : ::getpagesize());
  if (!meta || (second && second->transaction > meta->transaction)) meta = second;
  if (!meta) throw CorruptDataError("no meta page verifies");
  const Bucket root = read_bucket(file, *meta, view_array_bytes(std::span(&meta->root, 1)));
  EtcdDatabase database;
  if (const Bucket values = read_bucket(file, *meta, root.at("meta")); values.contains("consistent_index"))
    database.applied_index =
        __builtin_bswap64(ByteReader(values.at("consistent_index")).read_value<uint64_t>());
  for (const auto& [key, value] : read_bucket(file, *meta, root.at("members"))) {
    const nlohmann::json member = nlohmann::json::parse(view_as_text(value));
    database.peer_urls[member.at("id")] = member.at("peerURLs").at(0);
  }
  return database;
}

}  // namespace

std::optional<EtcdDatabase> read_etcd_database(const std::filesystem::path& data_directory) {
  const std::filesystem::path path = data_directory / "member" / "snap" / "db";
  try {
    return parse_database(get_system_file_system().map_file(path).bytes);
  } catch (const std::exception& error) {
    spdlog::debug("cannot read {}: {}", path.string(), error.what());
    return std::nullopt;
  }
}

}  // namespace throng
