#include "runtime/replay_process.h"

#include <poll.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include <array>
#include <csignal>
#include <fstream>
#include <thread>

#include "runtime/process.h"

namespace throng {
namespace {

/// Far above the 20 s of the largest replay that a coordinator admits, and the construction of its model.
constexpr timeval kReplayTimeout{.tv_sec = 600};
constexpr int kMaxOutOfMemoryScore = 1000;

/// Exchanges values with a process of the same executable. Methods throw std::system_error.
class ReplayChannel {
 public:
  explicit ReplayChannel(int socket) : socket_(socket) {}

  template <typename T>
  void send_value(const T& value) const {
    send_bytes(view_array_bytes(std::span(&value, 1)));
  }

  template <typename Array>
  void send_array(const Array& values) const {
    send_value(values.size());
    send_bytes(view_array_bytes(std::span(values)));
  }

  template <typename T>
  T receive_value() const {
    T value{};
    receive_bytes(std::as_writable_bytes(std::span(&value, 1)));
    return value;
  }

  template <typename T = uint8_t>
  std::vector<T> receive_array() const {
    std::vector<T> values(receive_value<size_t>());
    receive_bytes(std::as_writable_bytes(std::span(values)));
    return values;
  }

  /// Waits until the other end is closed.
  void await_closure() const {
    pollfd entry{socket_, POLLRDHUP, 0};
    while (::poll(&entry, 1, -1) != 1) {
    }
  }

 private:
  void send_bytes(ByteSpan bytes) const {
    while (!bytes.empty()) {
      const ssize_t count = ::send(socket_, bytes.data(), bytes.size(), MSG_NOSIGNAL);
      if (count < 0 && errno != EINTR) throw_system_error("cannot send");
      bytes = bytes.subspan(std::max<ssize_t>(count, 0));
    }
  }

  void receive_bytes(std::span<std::byte> bytes) const {
    while (!bytes.empty()) {
      const ssize_t count = ::recv(socket_, bytes.data(), bytes.size(), 0);
      if (count == 0) throw std::system_error(ECONNRESET, std::generic_category(), "cannot receive");
      if (count < 0 && errno != EINTR) throw_system_error("cannot receive");
      bytes = bytes.subspan(std::max<ssize_t>(count, 0));
    }
  }

  int socket_;
};

void send_replay_request(const ReplayChannel& channel, const ReplayRequest& request) {
  channel.send_value(request.tick);
  channel.send_value(request.box.has_value());
  if (request.box) channel.send_value(*request.box);
  channel.send_value(request.start.has_value());
  if (!request.start) return;
  channel.send_array(encode_history_batch({.ticks = {request.start->summary}}));
  channel.send_array(request.start->entities);
  channel.send_value(request.start->tables.size());
  for (const auto& [index, bytes] : request.start->tables) {
    channel.send_value(index);
    channel.send_array(bytes);
  }
}

ReplayRequest receive_replay_request(const ReplayChannel& channel) {
  ReplayRequest request{.tick = channel.receive_value<Tick>()};
  if (channel.receive_value<bool>()) request.box = channel.receive_value<Box3>();
  if (!channel.receive_value<bool>()) return request;
  ReferenceSimulation::Start& start = request.start.emplace(ReferenceSimulation::Start());
  start.summary = decode_history_batch(channel.receive_array()).ticks.at(0);
  start.entities = channel.receive_array<Entity>();
  for (auto count = channel.receive_value<size_t>(); count > 0; --count) {
    const auto index = channel.receive_value<uint32_t>();
    start.tables[index] = channel.receive_array();
  }
  return request;
}

/// A result follows the message of its error, which is empty.
void send_replay_result(const ReplayChannel& channel, const ReplayResult& result) {
  channel.send_array(Bytes());
  channel.send_value(result.state);
  channel.send_array(result.entities);
  channel.send_value(result.density_records.size());
  for (const Bytes& record : result.density_records) channel.send_array(record);
}

ReplayResult receive_replay_result(const ReplayChannel& channel) {
  if (const Bytes error = channel.receive_array(); !error.empty())
    throw CorruptDataError("{}", view_as_text(error));
  ReplayResult result{channel.receive_value<StateSummary>(), channel.receive_array<Entity>()};
  for (auto count = channel.receive_value<size_t>(); count > 0; --count)
    result.density_records.push_back(channel.receive_array());
  return result;
}

class ReplayProcess final : public Replay {
 public:
  ReplayProcess(FileDescriptor socket, pid_t pid) : socket_(std::move(socket)), pid_(pid) {}
  ReplayProcess(const ReplayProcess&) = delete;

  ~ReplayProcess() override {
    ::kill(pid_, SIGKILL);
    while (::waitpid(pid_, nullptr, 0) < 0 && errno == EINTR) {
    }
  }

  void send_inputs(const World& world, const RunDefinition& definition) const {
    call_process([&](const ReplayChannel& channel) {
      channel.send_array(world.get_file().get_bytes());
      channel.send_array(serialize_run_definition(definition));
    });
  }

  ReplayResult compute_tick(ReplayRequest request) override {
    ReplayResult result;
    call_process([&](const ReplayChannel& channel) {
      send_replay_request(channel, std::exchange(request, {}));
      result = receive_replay_result(channel);
    });
    return result;
  }

  void interrupt_computation() override { ::kill(pid_, SIGKILL); }

 private:
  void call_process(const std::function<void(const ReplayChannel&)>& call) const {
    try {
      call(ReplayChannel(socket_.get()));
    } catch (const std::system_error& error) {
      throw CorruptDataError(
          "the process that recomputes the thinned tick has ended or timed out ({}); the run's records may "
          "not belong to its world, or memory may be short",
          error.what());
    }
  }

  const FileDescriptor socket_;
  const pid_t pid_;
};

}  // namespace

std::unique_ptr<Replay> start_replay_process(const World& world, const RunDefinition& definition) {
  std::array<int, 2> sockets{};
  if (::socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, sockets.data()) != 0)
    throw_system_error("cannot create a socket pair");
  FileDescriptor own_socket(sockets[0], "");
  std::optional<FileDescriptor> child_socket(std::in_place, sockets[1], "");
  for (const int option : {SO_RCVTIMEO, SO_SNDTIMEO}) {
    if (::setsockopt(own_socket.get(), SOL_SOCKET, option, &kReplayTimeout, sizeof(kReplayTimeout)) != 0)
      throw_system_error("cannot set the timeout of a socket");
  }
  // Unlike its path, this link names the running build after an upgrade too.
  const pid_t pid = spawn_child_process("/proc/self/exe", {"throng", kReplayCommandName}, *child_socket);
  child_socket.reset();
  auto process = std::make_unique<ReplayProcess>(std::move(own_socket), pid);
  process->send_inputs(world, definition);
  return process;
}

void serve_replay() try {
  ::prctl(PR_SET_NAME, "throng-replay");
  std::ofstream("/proc/self/oom_score_adj") << kMaxOutOfMemoryScore;
  const ReplayChannel channel(STDIN_FILENO);
  // PR_SET_PDEATHSIG would follow the thread that has started this process.
  std::thread([channel] {
    channel.await_closure();
    ::kill(::getpid(), SIGKILL);
  }).detach();
  std::shared_ptr<const World> world = make_world(channel.receive_array());
  const RunDefinition definition = parse_run_definition(view_as_text(channel.receive_array()));
  std::unique_ptr<Replay> replay;
  for (;;) {
    ReplayRequest request = receive_replay_request(channel);
    try {
      if (!replay) replay = make_local_replay(world, definition);
      send_replay_result(channel, replay->compute_tick(std::move(request)));
    } catch (const std::exception& error) {
      channel.send_array(fmt::format("cannot recompute the thinned tick: {}", error.what()));
    }
  }
} catch (const std::system_error&) {
  // The coordinator has ended. An ordinary exit would race with the other thread's signal.
  ::kill(::getpid(), SIGKILL);
}

}  // namespace throng
