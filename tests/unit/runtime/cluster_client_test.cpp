#include "runtime/http/cluster_client.h"

#include <gtest/gtest.h>

#include <atomic>
#include <future>
#include <nlohmann/json.hpp>
#include <thread>

#include "runtime/http/http_server.h"

namespace throng {
namespace {

std::string start_server(HttpServer& server) {
  return fmt::format("http://127.0.0.1:{}", server.start_listener({"127.0.0.1", 0}));
}

TEST(ClusterClientTest, AbandonsAPendingRequestWhenTheLeaderChanges) {
  HttpServer new_leader;
  new_leader.add_route("GET", "/value", Workload::kControl,
                       [](const auto&) { return make_text_response("new", "text/plain"); });
  const std::string new_url = start_server(new_leader);

  // The old leader loses its role when the request arrives, and answers only after the client has returned.
  std::atomic<bool> is_leader = true;
  std::promise<void> client_returned;
  const std::shared_future<void> has_client_returned = client_returned.get_future();
  HttpServer old_leader;
  old_leader.add_route("GET", "/leader", Workload::kControl, [&](const auto&) {
    return make_json_response(is_leader ? nlohmann::json{{"is_leader", true}}
                                        : nlohmann::json{{"is_leader", false}, {"leader_url", new_url}});
  });
  old_leader.add_route("GET", "/value", Workload::kControl, [&](const auto&) {
    is_leader = false;
    has_client_returned.wait_for(std::chrono::seconds(60));
    return make_text_response("old", "text/plain");
  });

  EXPECT_EQ(ClusterClient(start_server(old_leader)).send_request("GET", "/value"), "new");
  client_returned.set_value();
}

TEST(ClusterClientTest, LeavesALeaderThatIsNotConfirmedForOneThatIs) {
  std::array<std::atomic<bool>, 2> is_confirmed = {true, false};
  std::array<HttpServer, 2> servers;
  std::vector<std::string> urls;
  for (size_t index = 0; index < servers.size(); ++index) {
    for (const char* path : {"/leader", "/status"}) {
      servers[index].add_route("GET", path, Workload::kControl, [&is_confirmed, index](const auto&) {
        HttpResponse response = make_json_response({{"is_leader", true}, {"index", index}});
        if (!is_confirmed[index]) response.headers["Throng-Unconfirmed"] = "1";
        return response;
      });
    }
    urls.push_back(start_server(servers[index]));
  }
  ClusterClient client(urls[0] + "," + urls[1]);
  const auto get_server_index = [&] {
    return nlohmann::json::parse(client.send_request("GET", "/status")).at("index");
  };
  EXPECT_EQ(get_server_index(), 0);
  is_confirmed[0] = false;
  EXPECT_EQ(get_server_index(), 0);
  is_confirmed[1] = true;
  EXPECT_EQ(get_server_index(), 1);
}

// The server acts as a saturated link: the body arrives at about 1 MB/s, and meanwhile probes time out.
TEST(ClusterClientTest, ARequestThatMakesProgressSurvivesTimeoutsOfTheLeaderProbe) {
  constexpr int kSaturatedProbeCount = 6;
  std::atomic<bool> is_uploading = false;
  std::atomic<int> delayed_probe_count = 0;
  std::promise<void> client_returned;
  const std::shared_future<void> has_client_returned = client_returned.get_future();
  httplib::Server server;
  server.new_task_queue = [] { return new httplib::ThreadPool(16); };
  server.Get("/leader", [&](const httplib::Request&, httplib::Response& response) {
    if (is_uploading && ++delayed_probe_count <= kSaturatedProbeCount) has_client_returned.wait();
    response.set_content(R"({"is_leader": true})", "application/json");
  });
  server.Put("/part",
             [&](const httplib::Request&, httplib::Response&, const httplib::ContentReader& read_body) {
               is_uploading = true;
               read_body([&](const char*, size_t byte_count) {
                 if (delayed_probe_count <= kSaturatedProbeCount)
                   has_client_returned.wait_for(std::chrono::microseconds(byte_count));
                 return true;
               });
             });
  const int port = server.bind_to_any_port("127.0.0.1");
  const std::jthread listener([&] { server.listen_after_bind(); });
  while (!server.is_running()) std::this_thread::yield();

  ClusterClient client(fmt::format("http://127.0.0.1:{}", port), std::chrono::seconds(60));
  const std::string body(32 << 20, 'x');
  EXPECT_NO_THROW(client.send_request_once("PUT", "/part", body));
  client_returned.set_value();
  server.stop();
}

}  // namespace
}  // namespace throng
