// Open bugs of the runtime. Each expected failure states the right value.

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>
#include <httplib.h>
#include <openssl/x509.h>

#include <atomic>
#include <fstream>
#include <future>
#include <thread>

#include "base/error.h"
#include "runtime/http/cluster_client.h"
#include "runtime/process_memory.h"
#include "runtime/transport/credentials.h"
#include "storage/memory_copy.h"
#include "support/temporary_directory.h"

namespace throng {
namespace {

// default-role.
TEST(RuntimeKnownIssueTest, AnUnknownOrganizationalUnitIsNoAdministrator) {
  const std::unique_ptr<X509, decltype(&X509_free)> certificate(X509_new(), X509_free);
  for (const auto& [field, value] : {std::pair("CN", "guest"), {"OU", "Throng readers"}}) {
    ASSERT_EQ(X509_NAME_add_entry_by_txt(X509_get_subject_name(certificate.get()), field, MBSTRING_UTF8,
                                         reinterpret_cast<const unsigned char*>(value), -1, -1, 0),
              1);
  }
  const Role role = get_client_identity(certificate.get()).role;
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(role, Role::kAdministrator), "kAdministrator");
}

/// The resident memory of this process that the kernel cannot reclaim without swap.
uint64_t read_unreclaimable_bytes() {
  uint64_t total_bytes = 0;
  std::ifstream status("/proc/self/status");
  for (std::string line; std::getline(status, line);) {
    if (line.starts_with("RssAnon:") || line.starts_with("RssShmem:"))
      total_bytes += 1024 * std::stoull(line.substr(line.find(':') + 1));
  }
  return total_bytes;
}

// L12.
TEST(RuntimeKnownIssueTest, TheMemoryOfAProcessIncludesItsCopyOfAWorldFile) {
  constexpr uint64_t kFileBytes = 128 << 20;
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.get_path() / "world.bin";
  std::ofstream(path).close();
  std::filesystem::resize_file(path, kFileBytes);
  const MappedBytes copy = map_memory_copy(path);
  // A node reads every page when it verifies the copy.
  for (size_t offset = 0; offset < kFileBytes; offset += 4096) ASSERT_EQ(copy.bytes[offset], 0);
  // The kernel's counters are approximate.
  const uint64_t min_bytes = read_unreclaimable_bytes() - kFileBytes / 2;
  EXPECT_NONFATAL_FAILURE(EXPECT_GE(read_private_memory_bytes(), min_bytes), "min_bytes");
}

// J7. The server acts as a saturated link: the body arrives at about 1 MB/s, and meanwhile probes time out.
TEST(RuntimeKnownIssueTest, ARequestThatMakesProgressSurvivesTimeoutsOfTheLeaderProbe) {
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
  EXPECT_NONFATAL_FAILURE(EXPECT_NO_THROW(client.send_request_once("PUT", "/part", body)),
                          "UnavailableError");
  client_returned.set_value();
  server.stop();
}

}  // namespace
}  // namespace throng
