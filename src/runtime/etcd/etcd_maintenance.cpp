#include "runtime/etcd/etcd_maintenance.h"

#include <spdlog/spdlog.h>

#include "runtime/etcd/etcd_client.h"

namespace throng {
namespace {

constexpr auto kAlarmTimeout = std::chrono::milliseconds(500);
constexpr auto kRequestTimeout = std::chrono::seconds(10);

}  // namespace

void clear_space_alarms(const std::vector<std::string>& urls) {
  // These responses lack the header that EtcdClient requires.
  const auto call_maintenance = [](const std::string& url, const std::string& method,
                                   const nlohmann::json& request, Clock::duration timeout) {
    const auto client = make_http_client(url, std::nullopt);
    set_http_timeout(*client, timeout);
    const httplib::Result result =
        client->Post("/v3/maintenance/" + method, request.dump(), "application/json");
    return nlohmann::json::parse(result && result->status == 200 ? result->body : "", nullptr, false);
  };
  for (const std::string& url : urls) {
    const nlohmann::json list =
        call_maintenance(url, "alarm", {{"action", "GET"}, {"alarm", "NOSPACE"}}, kAlarmTimeout);
    if (list.is_discarded()) continue;
    if (!list.contains("alarms")) return;
    spdlog::warn("etcd has raised its NOSPACE alarm; defragmenting its members");
    for (const std::string& member_url : urls)
      call_maintenance(member_url, "defragment", nlohmann::json::object(), kRequestTimeout);
    for (nlohmann::json alarm : list.at("alarms")) {
      alarm["action"] = "DEACTIVATE";
      call_maintenance(url, "alarm", alarm, kRequestTimeout);
    }
    return;
  }
}

}  // namespace throng
