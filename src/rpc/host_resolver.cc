#include "rpc/host_resolver.h"

#include <netdb.h>
#include <resolv.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/post.hpp>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <thread>
#include <utility>

#include "base/async.h"

namespace sivf {
namespace {

namespace asio = boost::asio;

// Blocks, and cannot be cancelled. Uses no io_context, since that would need
// descriptors and might be in use while the process exits.
absl::StatusOr<IpAddresses> LookUpAddresses(const std::string& host) {
  const addrinfo hints{.ai_socktype = SOCK_STREAM};
  addrinfo* entries = nullptr;
  if (const int error = getaddrinfo(host.c_str(), nullptr, &hints, &entries)) {
    return absl::UnavailableError(gai_strerror(error));
  }
  IpAddresses addresses;
  for (const auto& entry :
       asio::ip::tcp::resolver::results_type::create(entries, host, "")) {
    addresses.push_back(entry.endpoint().address());
  }
  freeaddrinfo(entries);
  return addresses;
}

// Frees the DNS state of the calling thread. glibc would free it only after the
// thread's last destructor, where a process that exits would count it as
// leaked.
void FreeResolverState() {
  // The descriptors of a state without name servers are uninitialized.
  if (_res.nscount > 0) res_nclose(&_res);
}

struct HostLookup {
  explicit HostLookup(EventLoop& loop) : finished(loop) {}

  Notifier finished;
  std::optional<absl::StatusOr<IpAddresses>> result;
};

// The unfinished lookups of one io_context. Asio's own resolver runs all of
// them on one thread.
class LookupService final : public asio::execution_context::service {
 public:
  // NOLINTNEXTLINE(readability-identifier-naming): Asio requires this name.
  static inline asio::execution_context::id id;

  explicit LookupService(asio::io_context& io_context)
      : service(io_context), mailbox_(std::make_shared<Mailbox>(&io_context)) {}

  std::shared_ptr<HostLookup> JoinLookup(EventLoop& loop,
                                         const std::string& host) {
    const auto [entry, is_new] = lookups_.try_emplace(host);
    if (!is_new) return entry->second;
    auto lookup = entry->second = std::make_shared<HostLookup>(loop);
    try {
      StartThread(host);
    } catch (const std::system_error& error) {
      FinishLookup(host, absl::UnavailableError(error.what()));
    }
    return lookup;
  }

 private:
  // Shared with the threads, which may outlive the service.
  struct Mailbox {
    asio::io_context* io_context;  // Null after the shutdown.
    std::mutex mutex;
  };

  void StartThread(const std::string& host) {
    std::thread([this, host, mailbox = mailbox_] {
      absl::StatusOr<IpAddresses> result = LookUpAddresses(host);
      FreeResolverState();
      const std::lock_guard lock(mailbox->mutex);
      if (mailbox->io_context == nullptr) return;
      asio::post(*mailbox->io_context,
                 [this, host, result = std::move(result)] {
                   FinishLookup(host, result);
                 });
    }).detach();
  }

  void FinishLookup(const std::string& host,
                    absl::StatusOr<IpAddresses> result) {
    const auto lookup = std::move(lookups_.extract(host).mapped());
    lookup->result = std::move(result);
    lookup->finished.NotifyAll();
  }

  void shutdown() override {
    lookups_.clear();
    const std::lock_guard lock(mailbox_->mutex);
    mailbox_->io_context = nullptr;
  }

  const std::shared_ptr<Mailbox> mailbox_;
  std::map<std::string, std::shared_ptr<HostLookup>> lookups_;
};

}  // namespace

Task<absl::StatusOr<IpAddresses>> ResolveHost(AsioEventLoop& loop,
                                              std::string host,
                                              MonotonicTime deadline) {
  boost::system::error_code parse_error;
  const auto address = asio::ip::make_address(host, parse_error);
  if (!parse_error) co_return IpAddresses{address};
  const std::shared_ptr<HostLookup> lookup =
      asio::use_service<LookupService>(loop.GetIoContext())
          .JoinLookup(loop, host);
  if (!lookup->result) co_await lookup->finished.WaitUntil(deadline);
  co_return lookup->result.value_or(
      absl::DeadlineExceededError("the resolution of the name timed out"));
}

}  // namespace sivf
