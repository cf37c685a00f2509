#include "node/termination.h"

#include <boost/asio/io_context.hpp>
#include <boost/asio/signal_set.hpp>
#include <csignal>
#include <future>
#include <thread>

#include "base/logging.h"

namespace sivf {
namespace {

constexpr Duration kHandoverTimeout = 3s;

// Restores the default action of the signal before it returns.
void WaitForSigterm() {
  boost::asio::io_context io_context;
  boost::asio::signal_set signals(io_context, SIGTERM);
  signals.async_wait([](const auto& /*error*/, int /*number*/) {});
  io_context.run();
}

}  // namespace

void HandOverAtTermination(EventLoop& loop, Node& node) {
  // On its own thread, so that a stalled event loop cannot prevent the exit.
  std::thread([&loop, &node] {
    WaitForSigterm();
    LogInfo("received SIGTERM, handing over");
    std::promise<void> handed_over;
    const std::future<void> future = handed_over.get_future();
    loop.Post([&] {
      Spawn(loop, node.HandOver(loop.GetTime() + kHandoverTimeout),
            [&] { handed_over.set_value(); });
    });
    future.wait_for(kHandoverTimeout);
    std::raise(SIGTERM);
  }).detach();
}

}  // namespace sivf
