#include "protocol/common/messenger.h"
#include "simulation/cluster_fixture.h"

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

}  // namespace
}  // namespace throng
