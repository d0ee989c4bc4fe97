// Reads and writes through the metadata store.

#include <spdlog/sinks/ostream_sink.h>
#include <spdlog/spdlog.h>

#include "unit/runtime/etcd_fixture.h"

namespace throng {
namespace {

using Outcome = MetadataStore::Outcome;

TEST_F(EtcdTest, ComparesAndSwapsBinaryValues) {
  Value current;
  for (const std::string& value :
       {std::string(1, '\0'), std::string("\xff\0", 2), std::string("abc"), std::string(99'999, '\xfe')}) {
    ASSERT_TRUE(write_value(current, value));
    EXPECT_EQ(get_value().second, value);
    EXPECT_EQ(swap_value(current, "stale"), Outcome::kConflict);
    current = value;
  }
  EXPECT_EQ(swap_value(current, std::nullopt), Outcome::kSucceeded);
  EXPECT_EQ(get_value(), std::pair(Outcome::kSucceeded, Value()));
  EXPECT_EQ(swap_value(current, "stale"), Outcome::kConflict);
}

TEST_F(EtcdTest, OneKeyFencesTheWritesOfAWholeRunList) {
  MetadataStore::Writes writes = {{"other", "value"}};
  MetadataStore::Values expected = {{"key", "first"}};
  for (int index = 0; index < 1100; ++index) {
    const std::string key = fmt::format("key/{}", index);
    writes[key] = expected[key] = std::string(150, 'x') + key;
  }
  swap_value(std::nullopt, "first", writes);
  EXPECT_EQ(swap_value("stale", "second", {{"key/0", "stale"}}), Outcome::kConflict);
  EXPECT_TRUE(get_values("key") == expected);
  swap_value("first", "second", {{"key/1000", std::nullopt}, {"key/100", "new"}});
  const MetadataStore::Values values = get_values("key/100");
  EXPECT_FALSE(values.contains("key/1000"));
  EXPECT_EQ(values.at("key/100"), "new");
}

TEST_F(EtcdTest, LogsTheCauseOfARefusedWrite) {
  const nlohmann::json alarm = {
      {"action", "ACTIVATE"}, {"memberID", *list_member_ids().begin()}, {"alarm", "NOSPACE"}};
  ASSERT_TRUE(make_http_client(make_config(0).member_urls[0], std::nullopt)
                  ->Post("/v3/maintenance/alarm", alarm.dump(), "application/json"));
  std::ostringstream log;
  const auto previous_logger = spdlog::default_logger();
  spdlog::set_default_logger(
      std::make_shared<spdlog::logger>("test", std::make_shared<spdlog::sinks::ostream_sink_mt>(log)));
  EtcdClient client(make_config(0).member_urls, std::nullopt);
  const auto is_cause_logged = [&] {
    client.call_method("kv/put", {{"key", "AA=="}}, Clock::now() + kTimeout);
    return log.str().find("database space exceeded") != std::string::npos;
  };
  EXPECT_TRUE(wait_until(is_cause_logged, kTimeout)) << log.str();
  spdlog::set_default_logger(previous_logger);
}

/// A store whose only member is a mock.
class EtcdMetadataStoreTest : public testing::Test {
 protected:
  EtcdMetadataStore& start_server() {
    const int port = server_.bind_to_any_port("127.0.0.1");
    thread_ = std::jthread([this] { server_.listen_after_bind(); });
    EXPECT_TRUE(wait_until([&] { return server_.is_running(); }, std::chrono::seconds(30)));
    return store_.emplace(
        loop_, client_.emplace(std::vector{fmt::format("http://127.0.0.1:{}", port)}, std::nullopt));
  }

  /// Returns once no handler runs.
  void stop_server() {
    server_.stop();
    store_.reset();
    client_.reset();
    thread_.join();
  }

  httplib::Server server_;
  asio::io_context loop_;

 private:
  asio::executor_work_guard<asio::io_context::executor_type> work_ = asio::make_work_guard(loop_);
  std::jthread thread_;
  std::optional<EtcdClient> client_;
  std::optional<EtcdMetadataStore> store_;
};

TEST_F(EtcdMetadataStoreTest, CompletesAWriteThatTakesSeconds) {
  server_.new_task_queue = [] { return new httplib::ThreadPool(32); };
  server_.Post("/v3/kv/txn", [](const httplib::Request&, httplib::Response& response) {
    std::this_thread::sleep_for(std::chrono::milliseconds(2100));
    response.set_content(R"({"header": {}, "succeeded": true})", "application/json");
  });
  EtcdMetadataStore& store = start_server();
  Outcome result = Outcome::kUnavailable;
  const auto has_succeeded = [&] {
    store.compare_and_swap("key", std::nullopt, "value", {}, [&](Outcome outcome) { result = outcome; });
    loop_.run_one();
    return result == Outcome::kSucceeded;
  };
  EXPECT_TRUE(wait_until(has_succeeded, std::chrono::seconds(60)));
  stop_server();
}

TEST_F(EtcdMetadataStoreTest, ReadsTheLeaseBeforeQueuedReadsOfRuns) {
  constexpr int kRunCount = 100;
  std::atomic<int> run_request_count = 0;
  std::atomic<bool> has_lease_request = false;
  server_.Post("/v3/kv/txn", [&](const httplib::Request& request, httplib::Response& response) {
    const bool is_lease_request = request.body == make_read_request(kStateKey).dump();
    run_request_count += is_lease_request ? 0 : 1;
    if (is_lease_request) has_lease_request = true;
    response.status = 503;
  });
  EtcdMetadataStore& store = start_server();
  int completed_count = 0;
  for (int run = 0; run < kRunCount; ++run)
    store.get_value(std::to_string(run), [&](Outcome, const MetadataStore::Value&) { ++completed_count; });
  // While the loop does not run, no read completes.
  const auto is_lease_read = [&] {
    store.get_value(kStateKey, [](Outcome, const MetadataStore::Value&) {});
    return has_lease_request.load();
  };
  EXPECT_TRUE(wait_until(is_lease_read, std::chrono::seconds(30)));
  EXPECT_LE(run_request_count, 2);
  while (completed_count < kRunCount) loop_.run_one();
  EXPECT_LE(run_request_count, 2);
  stop_server();
}

}  // namespace
}  // namespace throng
