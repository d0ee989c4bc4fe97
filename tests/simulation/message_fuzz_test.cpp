#include <ranges>

#include "protocol/common/messenger.h"
#include "protocol/common/region_results.h"
#include "simulation/cluster_fixture.h"
#include "storage/history_codec.h"

namespace throng {
namespace {

using namespace std::chrono_literals;

void mutate_bytes(Bytes& bytes, Random& random) {
  if (bytes.empty()) return;
  if (random.draw_percent(20)) return bytes.resize(random.draw_index(bytes.size()));
  for (uint32_t count = random.draw_between(1, 3); count > 0; --count) {
    const auto value = static_cast<uint8_t>(random.draw_bits());
    random.draw_element(bytes) = value;
  }
}

/// Delivers a mutated copy ahead of `percent` of the messages, while a recovery and a repair take place.
uint64_t inject_mutated_messages(TestCluster& cluster, uint64_t seed, uint32_t percent) {
  Random random(seed);
  SimulatedSystem& system = cluster.get_system();
  uint64_t message_count = 0;
  system.send_listener = [&](const Address&, const Address& target, Message message) {
    if (!random.draw_percent(percent) || !system.processes.contains(target)) return;
    // The model trusts the field values of entities, which only the run's own nodes produce.
    if (parse_message<wire::Envelope>(message.envelope).has_peer_entities()) return;
    if (message.payload && random.draw_percent(50)) {
      Bytes payload = *message.payload;
      mutate_bytes(payload, random);
      message.payload = std::make_shared<const Bytes>(std::move(payload));
    } else {
      mutate_bytes(message.envelope, random);
    }
    ++message_count;
    SimulatedProcess& process = *system.processes.at(target);
    process.start_timer(
        0s, [&process, message = std::move(message)] { process.machine->handle_message(message); });
  };
  cluster.stop_server(cluster.find_busiest_node());
  cluster.run_for(6s);
  system.send_listener = nullptr;
  return message_count;
}

// Peers are authenticated, so a well-formed but forged message may disturb a run. It must not crash a
// process.
SIMULATION_TEST(MessageFuzzTest, MutatedMessagesCrashNoProcess) {
  uint64_t message_count = 0;
  for (uint64_t seed = 0; seed < 150; ++seed) {
    SCOPED_TRACE(seed);
    TestCluster cluster({4, 4, 2}, seed);
    cluster.options.changes_epoch_every_tick = seed % 3 == 0;
    cluster.start_run(5);
    cluster.disable_checks();
    EXPECT_NO_THROW(message_count += inject_mutated_messages(cluster, seed, 1 + seed % 20));
  }
  EXPECT_GT(message_count, 5000);
}

/// Changes a bit of the first digest in the last of `batches` that has a tick, and returns whether one has.
bool corrupt_digest(google::protobuf::RepeatedPtrField<std::string>& batches) {
  for (std::string& bytes : std::views::reverse(batches)) {
    if (stored::HistoryBatch message; !message.ParseFromString(bytes) || message.ticks().empty()) continue;
    HistoryBatch batch = decode_history_batch(view_as_bytes(bytes));
    batch.ticks.front().state.digest.low ^= 1;
    bytes = view_as_text(encode_history_batch(batch));
    return true;
  }
  return false;
}

SIMULATION_TEST(MessageFuzzTest, HistoryBatchesThatAreCorruptedInTransitAreRefused) {
  for (const bool has_standby : {true, false}) {
    TestCluster cluster({5, 5, has_standby ? 2U : 1U});
    cluster.start_run();
    SimulatedSystem& system = cluster.get_system();
    int corrupted_count = 0;
    system.send_listener = [&](const Address&, const Address& target, Message message) {
      // FollowedBatches has its batches under the same field number.
      wire::Inventory inventory;
      if (corrupted_count > 0 || !message.payload ||
          !parse_message<wire::Envelope>(message.envelope).has_response() ||
          !inventory.ParseFromString(std::string(view_as_text(*message.payload))) ||
          !corrupt_digest(*inventory.mutable_history_batches()))
        return;
      ++corrupted_count;
      message.payload = share_bytes(serialize_message(inventory));
      SimulatedProcess& process = *system.processes.at(target);
      process.start_timer(0s, [&process, message] { process.machine->handle_message(message); });
    };
    cluster.run_for(1s);
    Server& leader = *cluster.find_leader();
    cluster.stop_server(leader);
    cluster.run_for(2s);
    cluster.start_server(leader);
    cluster.finish_run();
    system.send_listener = nullptr;
    EXPECT_EQ(corrupted_count, 1);
  }
}

SIMULATION_TEST(MessageFuzzTest, MalformedEnvelopesDoNotDisturbARun) {
  TestCluster cluster;
  cluster.start_run();
  // A field number of zero, a truncated varint, and a field that is longer than the envelope.
  for (const Bytes& envelope : {Bytes{0, 0}, Bytes{0x10, 0x80}, Bytes{0x0A, 0x7F, 1}}) {
    for (const auto& [address, process] : cluster.get_system().processes)
      process->machine->handle_message({envelope});
  }
  EXPECT_EQ(cluster.finish_run().counters.recovery_count, 0);
}

TEST(MessageFuzzTest, ARegionThatIsCorruptedInTransitIsAbsent) {
  auto [response, payload] = join_region_results({Bytes{1, 2}, std::nullopt, Bytes{3, 4}});
  payload.back() ^= 1;
  const auto results = split_region_results(response, payload);
  EXPECT_TRUE(results.at(0).has_value());
  EXPECT_FALSE(results.at(1).has_value());
  EXPECT_FALSE(results.at(2).has_value());
}

}  // namespace
}  // namespace throng
