#include "runtime/etcd/etcd_log.h"

#include <fcntl.h>

#include <algorithm>
#include <boost/crc.hpp>

#include "base/file_descriptor.h"
#include "storage/file_system.h"
#include "storage/protobuf.h"

namespace throng {
namespace {

namespace fs = std::filesystem;
using etcd_log::Record;

// A frame is a 64-bit length field, a record, and padding to a multiple of 8 bytes. The field's top byte has
// kPaddingFlag and the size of the padding, if there is any.
constexpr int kPaddingShift = 56;
constexpr uint64_t kPaddingFlag = 0x80;
constexpr uint64_t kAlignment = 8;

uint32_t extend_crc(uint32_t crc, const std::string& data) {
  // Boost takes the initial remainder with its bits reversed.
  uint32_t remainder = 0;
  for (int bit = 0; bit < 32; ++bit) remainder |= ((~crc >> bit) & 1) << (31 - bit);
  boost::crc_optimal<32, 0x1EDC6F41, 0xFFFFFFFF, 0xFFFFFFFF, true, true> castagnoli(remainder);
  castagnoli.process_bytes(data.data(), data.size());
  return castagnoli.checksum();
}

/// Throws CorruptDataError, and then leaves `log` unchanged.
void apply_record(EtcdLog& log, const Record& record) {
  if (record.type() != Record::CRC && extend_crc(log.crc, record.data()) != record.crc())
    throw CorruptDataError("the record at offset {} fails its checksum", log.end_offset);
  const ByteSpan data = view_as_bytes(record.data());
  if (record.type() == Record::METADATA) log.metadata = parse_message<etcd_log::Metadata>(data);
  if (record.type() == Record::HARD_STATE) log.hard_state = parse_message<etcd_log::HardState>(data);
  if (record.type() == Record::ENTRY) {
    // It replaces the entries from its index on.
    const auto entry = parse_message<etcd_log::Entry>(data);
    log.last_term = entry.term();
    log.last_index = entry.index();
  }
  if (record.type() == Record::SNAPSHOT) {
    // The leader's snapshot is beyond the last entry, and the member's own is not.
    if (const auto snapshot = parse_message<etcd_log::Snapshot>(data); snapshot.index() > log.last_index) {
      log.last_term = snapshot.term();
      log.last_index = snapshot.index();
    }
  }
  log.crc = record.crc();
}

/// False if a damaged record precedes other data.
bool read_log_file(EtcdLog& log, const fs::path& path) {
  const MappedBytes file = get_system_file_system().map_file(path);
  log.path = path;
  for (log.end_offset = 0; file.bytes.size() - log.end_offset >= sizeof(uint64_t);) {
    ByteReader reader(file.bytes.subspan(log.end_offset));
    const auto field = reader.read_value<uint64_t>();
    // The rest is preallocated.
    if (field == 0) break;
    const uint64_t size = field & ((uint64_t{1} << kPaddingShift) - 1);
    const uint64_t padded_size = size + (field >> kPaddingShift) % kAlignment;
    const ByteSpan frame = reader.read_bytes(std::min(padded_size, reader.get_remaining().size()));
    try {
      apply_record(
          log, parse_message<Record>(ByteReader(ByteReader(frame).read_bytes(padded_size)).read_bytes(size)));
    } catch (const CorruptDataError&) {
      log.torn_byte_count = sizeof(field) + frame.size();
      return std::ranges::all_of(reader.get_remaining(), [](uint8_t byte) { return byte == 0; });
    }
    log.end_offset += sizeof(field) + padded_size;
  }
  return true;
}

void append_frame(Bytes& output, uint32_t& crc, Record::Type type,
                  const google::protobuf::MessageLite& message) {
  Record record;
  record.set_type(type);
  record.set_data(message.SerializeAsString());
  crc = extend_crc(crc, record.data());
  record.set_crc(crc);
  const Bytes bytes = serialize_message(record);
  const uint64_t padding = (kAlignment - bytes.size() % kAlignment) % kAlignment;
  append_value<uint64_t>(output,
                         bytes.size() | (padding == 0 ? 0 : (kPaddingFlag | padding) << kPaddingShift));
  append_bytes(output, bytes);
  output.resize(output.size() + padding);
}

}  // namespace

std::vector<fs::path> list_etcd_log_files(const fs::path& data_directory) {
  const fs::path directory = data_directory / "member" / "wal";
  std::vector<fs::path> paths;
  for (const std::string& name : get_system_file_system().list_directory(directory)) {
    if (name.ends_with(".wal")) paths.push_back(directory / name);
  }
  return paths;
}

std::optional<EtcdLog> read_etcd_log(const fs::path& data_directory) {
  EtcdLog log;
  for (const fs::path& path : list_etcd_log_files(data_directory)) {
    if (log.torn_byte_count > 0 || fs::is_empty(path) || !read_log_file(log, path)) return std::nullopt;
  }
  return log.metadata.member_id() == 0 ? std::nullopt : std::optional(log);
}

void commit_etcd_log(const EtcdLog& log, uint64_t index) {
  if (index <= log.hard_state.commit_index() && index <= log.last_index) return;
  Bytes bytes;
  uint32_t crc = log.crc;
  etcd_log::Entry entry;
  entry.set_term(log.last_term);
  for (entry.set_index(log.last_index + 1); entry.index() <= index; entry.set_index(entry.index() + 1))
    append_frame(bytes, crc, Record::ENTRY, entry);
  etcd_log::HardState hard_state = log.hard_state;
  hard_state.set_commit_index(index);
  append_frame(bytes, crc, Record::HARD_STATE, hard_state);
  bytes.resize(std::max(bytes.size(), log.torn_byte_count));
  const std::string context = "cannot append to " + log.path.string();
  const FileDescriptor file(::open(log.path.c_str(), O_WRONLY | O_CLOEXEC | O_DSYNC), context);
  if (::pwrite(file.get(), bytes.data(), bytes.size(), static_cast<off_t>(log.end_offset)) !=
      std::ssize(bytes))
    throw_system_error(context);
}

}  // namespace throng
