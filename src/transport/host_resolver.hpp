#pragma once

#include <asio/io_context.hpp>
#include <asio/ip/address.hpp>
#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <string>
#include <vector>

namespace lifeline::detail {

/// Resolves host names concurrently. A lookup can block for a minute and cannot be cancelled, so each one has
/// a detached thread. Asio's resolver runs all of them on one thread, which its destructor joins.
class HostResolver {
 public:
  /// `address` is the host's first IPv4 address, or else its first address.
  using Handler = std::function<void(const std::error_code& error, const asio::ip::address& address)>;

  explicit HostResolver(asio::io_context& io_context) : io_context_(io_context) { owner_->resolver = this; }

  /// Discards the handlers that have not run, and waits for no lookup.
  ~HostResolver();
  HostResolver(const HostResolver&) = delete;
  HostResolver& operator=(const HostResolver&) = delete;

  /// Calls `handler` from the io_context. Concurrent requests for one host share a lookup. A running lookup
  /// does not count as work of the io_context.
  void resolve_host(const std::string& host, Handler handler);

 private:
  /// How a lookup thread reaches the resolver. `resolver` is null after its destruction.
  struct Owner {
    std::mutex mutex;
    HostResolver* resolver = nullptr;
  };

  void start_lookups();
  void post_result(const std::string& host, const std::error_code& error, const asio::ip::address& address);

  asio::io_context& io_context_;
  std::shared_ptr<Owner> owner_ = std::make_shared<Owner>();
  std::map<std::string, std::vector<Handler>> handlers_;  ///< Of the running and the queued lookups.
  std::deque<std::string> queued_hosts_;
};

}  // namespace lifeline::detail
