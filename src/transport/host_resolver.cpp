#include "transport/host_resolver.hpp"

#include <asio/post.hpp>
#include <thread>

#include "transport/socket.hpp"

namespace lifeline::detail {
namespace {

/// A tool can dial thousands of hosts at once, and each lookup takes a thread and a descriptor.
constexpr std::size_t max_running_lookup_count = 32;

}  // namespace

HostResolver::~HostResolver() {
  const std::lock_guard lock(owner_->mutex);
  owner_->resolver = nullptr;
}

void HostResolver::resolve_host(const std::string& host, Handler handler) {
  const auto [entry, is_new] = handlers_.try_emplace(host);
  entry->second.push_back(std::move(handler));
  if (!is_new) {
    return;
  }
  std::error_code parse_error;
  if (const asio::ip::address address = asio::ip::make_address(host, parse_error); !parse_error) {
    post_result(host, {}, address);
  } else {
    queued_hosts_.push_back(host);
    start_lookups();
  }
}

void HostResolver::start_lookups() {
  for (; !queued_hosts_.empty() && handlers_.size() - queued_hosts_.size() < max_running_lookup_count;
       queued_hosts_.pop_front()) {
    const auto look_up_host = [owner = owner_, host = queued_hosts_.front()] {
      std::error_code error;
      const asio::ip::address address = resolve_address(host, error);
      const std::lock_guard lock(owner->mutex);
      if (owner->resolver != nullptr) {
        owner->resolver->post_result(host, error, address);
      }
    };
    try {
      std::thread(look_up_host).detach();
    } catch (const std::system_error& error) {
      post_result(queued_hosts_.front(), error.code(), {});
    }
  }
}

void HostResolver::post_result(const std::string& host, const std::error_code& error,
                               const asio::ip::address& address) {
  // Only the thread of the io_context writes `resolver`, so it reads that without the mutex.
  asio::post(io_context_, [owner = owner_, host, error, address] {
    if (owner->resolver != nullptr) {
      const auto entry = owner->resolver->handlers_.extract(host);
      owner->resolver->start_lookups();
      for (const Handler& handler : entry.mapped()) {
        handler(error, address);
      }
    }
  });
}

}  // namespace lifeline::detail
