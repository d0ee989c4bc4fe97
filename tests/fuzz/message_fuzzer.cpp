// The input is a control message, and the index of the genuine message ahead of which it is delivered in a
// simulated run. Peers are authenticated, so a forged message may disturb the run, but not crash a process.

#include <set>

#include "fuzz/fuzzer.h"
#include "protocol/common/messenger.h"
#include "simulation/cluster_fixture.h"

namespace throng {
namespace {

using namespace std::chrono_literals;

/// Receives each message with its index and its receiver, and returns false to end the run soon.
using MessageObserver = std::function<bool(uint16_t, SimulatedProcess&, const Message&)>;

/// A start, a read, the loss of a node, the recovery and the repair.
void simulate_run(const MessageObserver& observe_message) {
  TestCluster cluster({3, 3, 1});
  cluster.run_until("a coordinator leads", [&] { return cluster.get_status().is_leader; });
  cluster.disable_checks();
  SimulatedSystem& system = cluster.get_system();
  system.timing.compute = 100ms;
  uint16_t index = 0;
  std::optional<Time> end_time;
  system.send_listener = [&](const Address&, const Address& target, const Message& message) {
    // exchange_fuzzer has the entities.
    if (!system.processes.contains(target) ||
        parse_message<wire::Envelope>(message.envelope).has_peer_entities())
      return;
    if (!observe_message(index++, *system.processes.at(target), message))
      end_time = cluster.get_time() + 400ms;
  };
  const auto run_until_committed = [&](Tick tick_count) {
    cluster.run_until("the ticks are committed", [&] {
      if (end_time) return cluster.get_time() >= *end_time;
      const std::optional<RunStatus> status = cluster.find_run_status(TestCluster::kRun);
      return status && status->committed_tick_count >= tick_count;
    });
  };
  cluster.submit_run(cluster.reference, cluster.reference.make_request(TestCluster::kRun, cluster.options));
  run_until_committed(4);
  cluster.start_read(cluster.get_coordinators()[0], TestCluster::kRun, 0, kEverywhere, [](bool) {});
  run_until_committed(8);
  cluster.stop_server(cluster.get_nodes()[0]);
  run_until_committed(24);
  system.send_listener = nullptr;
}

}  // namespace

std::vector<Bytes> make_seed_inputs() {
  std::vector<Bytes> inputs;
  std::set<std::pair<int, int>> kinds;
  simulate_run([&](uint16_t index, SimulatedProcess&, const Message& message) {
    const Bytes payload = message.payload ? *message.payload : Bytes();
    const int size_class = std::bit_width(message.envelope.size() + payload.size());
    if (kinds.emplace(parse_message<wire::Envelope>(message.envelope).body_case(), size_class).second) {
      Bytes& input = inputs.emplace_back();
      append_value(input, index);
      append_varint(input, message.envelope.size());
      append_bytes(input, message.envelope);
      append_bytes(input, payload);
    }
    return true;
  });
  return inputs;
}

void test_input(ByteSpan input) {
  ByteReader reader(input);
  const auto forged_index = reader.read_value<uint16_t>();
  Message forged;
  append_bytes(forged.envelope, reader.read_bytes(reader.read_varint()));
  forged.payload = share_bytes({reader.get_remaining().begin(), reader.get_remaining().end()});
  try {
    simulate_run([&](uint16_t index, SimulatedProcess& receiver, const Message&) {
      if (index == forged_index) receiver.start_timer(0s, [&] { receiver.machine->handle_message(forged); });
      return index != forged_index;
    });
  } catch (const CorruptDataError& error) {
    throw std::logic_error(fmt::format("a process did not catch: {}", error.what()));
  }
}

}  // namespace throng
