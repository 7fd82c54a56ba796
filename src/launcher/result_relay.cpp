#include "launcher/result_relay.hpp"

#include <asio/io_context.hpp>
#include <set>
#include <utility>

#include "client/job_client.hpp"
#include "os/signals.hpp"
#include "os/system.hpp"

namespace lifeline::detail {
namespace {

using namespace std::chrono_literals;

constexpr std::uint32_t fan_out = 10;
constexpr Duration poll_interval = 250ms;
constexpr Duration confirmation_interval = 10ms;
constexpr Duration reply_timeout = 60s;
constexpr Duration serving_timeout = 5s;
constexpr Duration close_timeout = 250ms;
/// For the copies of a large result that are being sent: 10 MB/s.
constexpr Duration close_timeout_per_result_byte = 100ns;

std::set<std::uint32_t> list_children(const MachineShare& machine) {
  std::set<std::uint32_t> indices;
  for (std::uint32_t index = (machine.machine_index * fan_out) + 1;
       index < machine.hosts.size() && indices.size() < fan_out; ++index) {
    indices.insert(index);
  }
  return indices;
}

/// Is not positive once the schedule has started.
Duration get_start_delay(const LauncherSettings& settings) {
  return from_seconds(settings.start_unix_time_s.value_or(0)) - Duration(get_unix_time_ns());
}

/// Answers the ResultRequests of the children.
class ResultServer {
 public:
  /// Throws std::system_error if the base port is in use.
  ResultServer(const LauncherSettings& settings, const ResultDocument& result)
      : result_(result),
        awaited_children_(list_children(*settings.machine)),
        transport_(io_context_, {.token = *settings.node.token, .job_id = result.fingerprints.job_id},
                   {.on_message = [this](const Address& source, BytesView message) {
                     on_message(source, message);
                   }}) {
    const MachineShare& machine = *settings.machine;
    transport_.listen(format_address(*settings.node.listen_address), machine.hosts[machine.machine_index]);
  }

  [[nodiscard]] bool awaits_children() const { return !awaited_children_.empty(); }
  void run_for(Duration duration) { io_context_.run_for(duration); }

  void start_closing() {
    transport_.close(close_timeout + (close_timeout_per_result_byte * result_.text.size()),
                     [this] { is_closed_ = true; });
  }
  [[nodiscard]] bool is_closed() const { return is_closed_; }

 private:
  /// Nodes that have not learned of the end also dial this port. They get no answer.
  void on_message(const Address& source, BytesView message) {
    try {
      Decoder decoder(message);
      const auto header = decoder.read<ToolHeader>();
      if (header.type != LauncherResultRequest::type) {
        return;
      }
      const auto request = decode<LauncherResultRequest>(decoder.get_remainder());
      // A child that has confirmed the result asks again only for its next job.
      std::optional<LauncherResultReply> reply;
      if (request.has_result) {
        awaited_children_.erase(request.machine_index);
        reply.emplace();
      } else if (awaited_children_.contains(request.machine_index)) {
        reply = LauncherResultReply{.document = result_.text};
      }
      transport_.send(
          source, encode(ToolHeader{.type = ToolMessageType::reply, .request_id = header.request_id}, reply),
          Lane::control);
    } catch (const DecodeError&) {
      transport_.drop_connection(source);
    }
  }

  const ResultDocument& result_;
  std::set<std::uint32_t> awaited_children_;
  bool is_closed_ = false;
  asio::io_context io_context_{1};
  Transport transport_;
};

}  // namespace

ResultRelay::ResultRelay(const LauncherSettings& settings, Fingerprints fingerprints)
    : settings_(settings),
      machine_(settings.machine.value()),
      fingerprints_(std::move(fingerprints)),
      join_deadline_(get_monotonic_time() + std::max(get_start_delay(settings), Duration{}) +
                     settings.node.join_timeout) {
  if (machine_.machine_index > 0) {
    thread_ = std::jthread([this](const std::stop_token& stop_token) {
      try {
        poll_parent(stop_token);
      } catch (const ClientStoppedError&) {  // NOLINT(bugprone-empty-catch): the launcher is exiting.
      }
    });
  }
}

void ResultRelay::poll_parent(const std::stop_token& stop_token) {
  const Address parent = format_address(
      {.host = machine_.hosts[(machine_.machine_index - 1) / fan_out], .port = machine_.base_port});
  JobClient client({.token = settings_.node.token}, stop_token);
  // Before the start, the parent may still serve the previous job.
  Duration delay = get_start_delay(settings_);
  for (std::unique_lock lock(mutex_); !has_informed_parent_;
       delay = has_result_ ? confirmation_interval : poll_interval) {
    result_signal_.wait_for(lock, stop_token, delay,
                            [this, had_result = has_result_] { return has_result_ != had_result; });
    const LauncherResultRequest request{.machine_index = machine_.machine_index, .has_result = has_result_};
    lock.unlock();
    if (stop_token.stop_requested()) {
      return;
    }
    auto replies = client.ask_members({parent}, request, reply_timeout);
    std::optional<ResultDocument> result =
        replies.empty() ? std::nullopt : parse_result_document(std::move(replies.begin()->second.document));
    lock.lock();
    has_informed_parent_ = request.has_result && !replies.empty();
    if (result && !describe_mismatch(result->fingerprints, fingerprints_)) {
      received_result_ = std::move(result);
      has_result_ = true;
      send_notification();
    }
  }
}

std::optional<ResultDocument> ResultRelay::take_result() {
  const std::scoped_lock lock(mutex_);
  return std::exchange(received_result_, std::nullopt);
}

bool ResultRelay::needs_parent() {
  const std::scoped_lock lock(mutex_);
  return machine_.machine_index > 0 && !has_informed_parent_;
}

void ResultRelay::serve_result(const ResultDocument& result) {
  {
    const std::scoped_lock lock(mutex_);
    has_result_ = true;
  }
  result_signal_.notify_all();
  const auto has_signal = [] { return is_leave_requested() || get_interrupt_count() > 0; };
  const Time deadline =
      get_monotonic_time() + std::max(get_start_delay(settings_), Duration{}) + serving_timeout;
  const auto may_wait = [&](Time limit) { return !has_signal() && get_monotonic_time() < limit; };
  try {
    ResultServer server(settings_, result);
    while (server.awaits_children() && may_wait(std::max(deadline, join_deadline_))) {
      server.run_for(confirmation_interval);
    }
    for (server.start_closing(); !server.is_closed() && !has_signal();) {
      server.run_for(confirmation_interval);
    }
  } catch (const std::system_error&) {  // NOLINT(bugprone-empty-catch): another process has taken the port.
  }
  while (needs_parent() && may_wait(deadline)) {
    std::this_thread::sleep_for(confirmation_interval);
  }
}

}  // namespace lifeline::detail
