#include "model/exits/full_exits.h"

#include <algorithm>

#include "entity/congestion_schedule.h"

namespace throng {
namespace {

std::vector<Event> read_full_exits(ByteSpan bytes) {
  std::vector<Event> events;
  for (ByteReader reader(bytes); !reader.get_remaining().empty();) {
    const auto exit = static_cast<uint32_t>(reader.read_varint());
    events.push_back({static_cast<Tick>(reader.read_varint()), exit});
  }
  return events;
}

}  // namespace

Bytes encode_full_exits(ByteSpan previous_bytes, std::span<const uint32_t> full_exits, uint32_t table_index) {
  std::vector<Event> events = read_full_exits(previous_bytes);
  std::ranges::sort(events, {}, &Event::closable);
  Bytes bytes(previous_bytes.begin(), previous_bytes.end());
  for (const uint32_t exit : full_exits) {
    if (std::ranges::binary_search(events, exit, {}, &Event::closable)) continue;
    append_varint(bytes, exit);
    append_varint(bytes, get_table_first_tick(table_index));
  }
  return bytes;
}

std::vector<Event> decode_full_exits(ByteSpan bytes, std::span<const uint32_t> valid_exits) {
  std::vector<Event> events = read_full_exits(bytes);
  for (const Event& event : events) {
    if (!std::ranges::binary_search(valid_exits, event.closable))
      throw CorruptDataError("exit {} of the congestion table has no capacity", event.closable);
  }
  return events;
}

}  // namespace throng
