#include "world/world_file.h"

#include "base/hash.h"

namespace throng {
namespace {

constexpr std::string_view kMagic = "THRONGW1";
constexpr size_t kSectionAlignment = 64;

struct DirectoryEntry {
  char name[48] = {};
  uint64_t offset = 0;
  uint64_t size = 0;
};

size_t align_offset(size_t offset) {
  return (offset + kSectionAlignment - 1) / kSectionAlignment * kSectionAlignment;
}

}  // namespace

void WorldFileWriter::insert_section(std::string_view name, ByteSpan bytes,
                                     std::shared_ptr<const void> owner) {
  THRONG_CHECK(name.size() < sizeof(DirectoryEntry::name) && !sections_.contains(name));
  sections_.emplace(name, bytes);
  owners_.push_back(std::move(owner));
}

void WorldFileWriter::add_sections(const WorldFileWriter& other) {
  const auto owners = std::make_shared<const decltype(owners_)>(other.owners_);
  for (const auto& [name, bytes] : other.sections_) insert_section(name, bytes, owners);
}

WorldFile WorldFileWriter::get_view() const {
  WorldFile view;
  view.sections_ = sections_;
  return view;
}

Bytes WorldFileWriter::serialize() const {
  Bytes output(kMagic.begin(), kMagic.end());
  output.reserve(kSectionAlignment);
  append_value(output, uint64_t{sections_.size() + 1});
  size_t end = output.size() + (sections_.size() + 1) * sizeof(DirectoryEntry);
  for (const auto& [name, bytes] : sections_) {
    DirectoryEntry entry{.offset = align_offset(end), .size = bytes.size()};
    name.copy(entry.name, name.size());
    append_value(output, entry);
    end = entry.offset + entry.size;
  }
  const DirectoryEntry checksum{"checksum", align_offset(end), sizeof(Hash128)};
  append_value(output, checksum);
  output.reserve(checksum.offset + checksum.size);
  for (const auto& [name, bytes] : sections_) {
    output.resize(align_offset(output.size()));
    append_bytes(output, bytes);
  }
  output.resize(checksum.offset);
  append_value(output, hash_bytes(output));
  return output;
}

WorldFile::WorldFile(ByteSpan bytes, std::shared_ptr<const void> owner)
    : bytes_(bytes), owner_(std::move(owner)) {
  ByteReader reader(bytes);
  if (view_as_text(reader.read_bytes(kMagic.size())) != kMagic) {
    throw CorruptDataError("not a world file: it does not start with '{}'", kMagic);
  }
  for (auto remaining = reader.read_value<uint64_t>(); remaining > 0; --remaining) {
    const auto entry = reader.read_value<DirectoryEntry>();
    const std::string name(entry.name, strnlen(entry.name, sizeof(entry.name)));
    if (entry.offset % kSectionAlignment != 0 || entry.offset > bytes.size() ||
        entry.size > bytes.size() - entry.offset) {
      throw CorruptDataError("section '{}' at offset {} with size {} does not fit a world file of {} bytes",
                             name, entry.offset, entry.size, bytes.size());
    }
    sections_.emplace(name, bytes.subspan(entry.offset, entry.size));
  }
}

void WorldFile::verify_checksum() const {
  // The magic and the section count are as long as the hash.
  const ByteSpan contents = bytes_.first(bytes_.size() - sizeof(Hash128));
  if (hash_bytes(contents) != ByteReader(bytes_.last(sizeof(Hash128))).read_value<Hash128>())
    throw CorruptDataError(
        "the world file fails its checksum: it was modified, or compiled by an earlier release; compile the "
        "scenario again");
}

ByteSpan WorldFile::get_section_bytes(std::string_view name) const {
  const auto section = sections_.find(name);
  if (section == sections_.end()) throw CorruptDataError("the world file has no section '{}'", name);
  return section->second;
}

}  // namespace throng
