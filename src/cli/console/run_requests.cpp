#include "cli/console/run_requests.h"

#include <fmt/ranges.h>

#include <nlohmann/json.hpp>

#include "base/error.h"
#include "base/number_text.h"
#include "base/terminal_text.h"
#include "scenario/scenario_limits.h"

namespace throng {
namespace {

using nlohmann::json;

/// With a suffix, it is still a valid label and file name.
constexpr size_t kMaxRunNameSize = 200;
constexpr size_t kMaxRequestedEventCount = 1000;

/// Empty if `object` lacks `key`.
std::string read_text(const json& object, const char* key, size_t max_size) {
  const std::string text = object.value(key, "");
  if (text.size() > max_size)
    throw InputError("{} has {} bytes; the limit is {}", key, text.size(), max_size);
  if (text.find('\0') != std::string::npos) throw InputError("{} contains a null character", key);
  return text;
}

struct RequestedEvent {
  bool is_close = false;
  std::string id;
  double seconds = 0;
};

std::vector<RequestedEvent> read_events(const json& request) {
  const json& list = request.at("events");
  if (!list.is_array() || list.empty() || list.size() > kMaxRequestedEventCount)
    throw InputError("events has {} entries; a variant has from 1 to {}", list.size(),
                     kMaxRequestedEventCount);
  std::vector<RequestedEvent> events;
  for (const json& event : list) {
    const std::string action = event.at("action");
    if (action != "close" && action != "open")
      throw InputError("action '{:.100}' is neither close nor open", action);
    events.push_back({action == "close", read_text(event, "id", kMaxScenarioIdSize), event.at("time")});
  }
  return events;
}

}  // namespace

std::string read_run_name(const json& request) {
  std::string name = read_text(request, "name", kMaxRunNameSize);
  if (name != escape_control_characters(name) || name.find_first_of("\n\t") != std::string::npos)
    throw InputError("name '{}' contains a control character", escape_control_characters(name));
  return name;
}

CommandLine make_scenario_arguments(const json& request, const std::filesystem::path& upload_directory) {
  CommandLine arguments = {"--upload-directory=" + upload_directory.string()};
  if (const std::string seed = read_text(request, "seed", kMaxScenarioIdSize); !seed.empty()) {
    const std::optional<uint64_t> value = convert_to_number<uint64_t>(seed);
    if (!value) throw InputError("seed '{}' is not an integer from 0 to {}", seed, UINT64_MAX);
    arguments.push_back(fmt::format("--seed={}", *value));
  }
  if (const std::string variant = read_text(request, "variant", kMaxScenarioIdSize); !variant.empty())
    arguments.push_back("--variant=" + variant);
  arguments.insert(arguments.end(), {"--", request.at("scenario").get<std::string>()});
  return arguments;
}

CommandLine make_event_arguments(const json& request) {
  CommandLine arguments;
  for (const auto& [is_close, id, seconds] : read_events(request))
    arguments.push_back(fmt::format("--{}={}@{}", is_close ? "close" : "open", id, seconds));
  return arguments;
}

std::string make_variant_name(const std::string& parent_name, const json& request) {
  std::vector<std::string> changes;
  for (const auto& [is_close, id, seconds] : read_events(request))
    changes.push_back(fmt::format("{} {} at {} s", id, is_close ? "closed" : "opened", seconds));
  std::string name = escape_control_characters(fmt::format("{}, {}", parent_name, fmt::join(changes, ", ")));
  if (name.size() <= kMaxRunNameSize) return name;
  size_t size = kMaxRunNameSize;
  // The continuation bytes of UTF-8 start with the bits 10.
  while (size > 0 && (name[size] & 0xc0) == 0x80) --size;
  return name.substr(0, size);
}

}  // namespace throng
