// The input is a control message, and the index of the genuine message ahead of which it is delivered in a
// simulated run. Peers are authenticated, so a forged message may disturb the run, but not crash a process.

#include <google/protobuf/unknown_field_set.h>

#include <set>

#include "fuzz/fuzzer.h"
#include "protocol/common/messenger.h"
#include "simulation/cluster_fixture.h"

// NOLINTNEXTLINE(readability-identifier-naming): libFuzzer's interface
extern "C" size_t LLVMFuzzerMutate(uint8_t* data, size_t size, size_t max_size);

namespace throng {
namespace {

using namespace std::chrono_literals;
using google::protobuf::UnknownField;
using google::protobuf::UnknownFieldSet;

struct ForgedMessage {
  uint16_t index = 0;
  std::string envelope;
  std::string payload;
};

Bytes encode_input(const ForgedMessage& message) {
  Bytes input;
  append_value(input, message.index);
  append_varint(input, message.envelope.size());
  append_bytes(input, view_as_bytes(message.envelope + message.payload));
  return input;
}

ForgedMessage decode_input(ByteSpan input) {
  ByteReader reader(input);
  return {reader.read_value<uint16_t>(), std::string(view_as_text(reader.read_bytes(reader.read_varint()))),
          std::string(view_as_text(reader.get_remaining()))};
}

uint64_t mutate_number(uint64_t value, Random& random) {
  const std::array<uint64_t, 8> values = {0,         value - 1,  value + 1,  value + random.draw_index(100),
                                          INT32_MAX, UINT32_MAX, UINT64_MAX, random.draw_bits()};
  return values[random.draw_index(values.size())];
}

/// A run takes milliseconds, which is too long to spend on inputs that fail to parse. So this changes,
/// removes or repeats one field at any depth, and mutates as bytes only what is not a message.
void mutate_message(std::string& bytes, Random& random) {
  UnknownFieldSet fields;
  if (!fields.ParseFromString(bytes) || fields.empty() || random.draw_percent(5)) {
    const size_t size = bytes.size();
    bytes.resize(size + 16);
    return bytes.resize(LLVMFuzzerMutate(reinterpret_cast<uint8_t*>(bytes.data()), size, bytes.size()));
  }
  const auto index = static_cast<int>(random.draw_index(fields.field_count()));
  UnknownField& field = *fields.mutable_field(index);
  if (random.draw_percent(10)) {
    fields.DeleteSubrange(index, 1);
  } else if (random.draw_percent(5)) {
    fields.AddField(UnknownField(field));
  } else if (random.draw_percent(10)) {
    // Fields with the value zero are absent.
    fields.AddVarint(static_cast<int>(random.draw_between(1, 12)), mutate_number(0, random));
  } else if (field.type() == UnknownField::TYPE_LENGTH_DELIMITED) {
    mutate_message(*field.mutable_length_delimited(), random);
  } else if (field.type() == UnknownField::TYPE_VARINT) {
    field.set_varint(mutate_number(field.varint(), random));
  } else if (field.type() == UnknownField::TYPE_FIXED64) {
    field.set_fixed64(mutate_number(field.fixed64(), random));
  }
  fields.SerializeToString(&bytes);
}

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
      inputs.push_back(encode_input(
          {index, std::string(view_as_text(message.envelope)), std::string(view_as_text(payload))}));
    }
    return true;
  });
  return inputs;
}

void test_input(ByteSpan input) {
  const ForgedMessage parts = decode_input(input);
  const Message forged{{parts.envelope.begin(), parts.envelope.end()},
                       share_bytes({parts.payload.begin(), parts.payload.end()})};
  try {
    simulate_run([&](uint16_t index, SimulatedProcess& receiver, const Message&) {
      if (index == parts.index) receiver.start_timer(0s, [&] { receiver.machine->handle_message(forged); });
      return index != parts.index;
    });
  } catch (const CorruptDataError& error) {
    throw std::logic_error(fmt::format("a process did not catch: {}", error.what()));
  }
}

}  // namespace throng

// NOLINTNEXTLINE(readability-identifier-naming): libFuzzer's interface
extern "C" size_t LLVMFuzzerCustomMutator(uint8_t* data, size_t size, size_t max_size, unsigned seed) try {
  throng::Random random(seed);
  throng::ForgedMessage message = throng::decode_input({data, size});
  if (random.draw_percent(15)) message.index += random.draw_between(0, 40) - 20;
  throng::mutate_message(
      !message.payload.empty() && random.draw_percent(70) ? message.payload : message.envelope, random);
  const throng::Bytes input = throng::encode_input(message);
  return input.size() > max_size ? size : std::ranges::copy(input, data).out - data;
} catch (const throng::CorruptDataError&) {
  return LLVMFuzzerMutate(data, size, max_size);
}
