#pragma once

#include <asio/io_context.hpp>
#include <asio/post.hpp>
#include <future>

#include "protocol/coordinator.h"

namespace throng {

/// A function that throws a new exception like `error`. Sharing one exception between threads is safe, but
/// its reference count is inside the standard library, where ThreadSanitizer cannot see it.
inline std::function<void()> copy_error(const std::exception_ptr& error) {
  try {
    std::rethrow_exception(error);
  } catch (const InputError& exception) {
    return [message = std::string(exception.what())] { throw InputError("{}", message); };
  } catch (const UnavailableError& exception) {
    return [message = std::string(exception.what())] { throw UnavailableError("{}", message); };
  } catch (const std::exception& exception) {
    return [message = std::string(exception.what())] { throw Error("{}", message); };
  }
}

/// Makes the coordinator's methods callable, and blocking, on other threads than its event loop.
class CoordinatorProxy {
 public:
  CoordinatorProxy(asio::io_context& loop, Coordinator& coordinator)
      : loop_(loop), coordinator_(coordinator) {}

  /// Calls `start` with the coordinator and a callback, and returns what the callback receives, as a tuple.
  template <typename... Result, typename Start>
  std::tuple<Result...> await_result(Start start) const {
    auto promise = std::make_shared<std::promise<std::pair<std::function<void()>, std::tuple<Result...>>>>();
    auto future = promise->get_future();
    asio::post(loop_, [&coordinator = coordinator_, start = std::move(start), promise = std::move(promise)] {
      start(coordinator, [promise](const std::exception_ptr& error, Result... result) {
        promise->set_value(
            {error ? copy_error(error) : nullptr, std::tuple<Result...>(std::move(result)...)});
      });
    });
    auto [throw_error, results] = future.get();
    if (throw_error) throw_error();
    return std::move(results);
  }

  ClusterStatus get_status() const {
    return std::get<0>(await_result<ClusterStatus>(
        [](Coordinator& coordinator, const auto& callback) { callback(nullptr, coordinator.get_status()); }));
  }

  RunDefinition read_definition(RunId run) const {
    return std::get<0>(await_result<RunDefinition>([run](Coordinator& coordinator, const auto& callback) {
      coordinator.read_definition(run, callback);
    }));
  }

  RunView open_run(RunId run) const {
    return std::get<0>(await_result<RunView>(
        [run](Coordinator& coordinator, const auto& callback) { coordinator.open_run(run, callback); }));
  }

  SharedFile open_run_file(RunId run, RunFile file) const {
    return std::get<0>(await_result<SharedFile>([=](Coordinator& coordinator, const auto& callback) {
      coordinator.open_run_file(run, file, callback);
    }));
  }

  std::vector<Bytes> read_records(const RecordQuery& query) const {
    return std::get<0>(
        await_result<std::vector<Bytes>>([&query](Coordinator& coordinator, const auto& callback) {
          coordinator.read_records(query, callback);
        }));
  }

 private:
  asio::io_context& loop_;
  Coordinator& coordinator_;
};

}  // namespace throng
