#include <poll.h>
#include <unistd.h>

#include <algorithm>
#include <asio/post.hpp>
#include <condition_variable>
#include <mutex>
#include <thread>

#include "cli/client_protocol.hpp"
#include "cli/job_options.hpp"
#include "cli/subcommands.hpp"
#include "client/object_connection.hpp"
#include "lifeline/client.hpp"
#include "lifeline/detail/callers.hpp"
#include "os/console.hpp"

namespace lifeline::detail {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t max_pending_count = 16384;

/// Lets a caller write millions of requests before it reads the first reply.
constexpr std::size_t max_output_size = std::size_t{256} << 20U;

/// Waits for some bytes of the standard input, and returns their count. Returns 0 at its end.
std::size_t read_input(std::span<char> buffer) {
  while (true) {
    if (const ssize_t size = ::read(STDIN_FILENO, buffer.data(), buffer.size()); size >= 0) {
      return static_cast<std::size_t>(size);
    }
    if (errno == EAGAIN) {  // Another process can make an inherited pipe or terminal non-blocking.
      pollfd input{.fd = STDIN_FILENO, .events = POLLIN};
      ::poll(&input, 1, -1);
    } else if (errno != EINTR) {
      throw std::system_error(errno, std::generic_category(), "cannot read the standard input");
    }
  }
}

/// One thread reads and parses the requests, one runs the connection, and one writes the replies.
class ClientPipeline {
 public:
  ClientPipeline(const JobOptions& job, bool is_monitor)
      : connection_(job.get_existing_location(), job.timeout, is_monitor) {}

  void read_requests() {
    std::string input;
    std::vector<char> block(std::size_t{1} << 16U);
    for (bool is_last = false; !is_last;) {
      const std::size_t size = read_input(block);
      is_last = size == 0;
      std::vector<RequestLine> requests;
      split_lines(is_last ? "\n" : std::string_view(block.data(), size), input, requests);
      std::unique_lock lock(mutex_);
      has_changed_.wait(
          lock, [this] { return pending_count_ < max_pending_count && output_.size() < max_output_size; });
      pending_count_ += requests.size();
      has_input_ended_ = is_last;
      asio::post(connection_.get_io_context(), [this, requests = std::move(requests)]() mutable {
        for (RequestLine& request : requests) {
          submit_request(std::move(request));
        }
      });
    }
  }

  /// Returns false if the job ended or was unreachable for any request.
  bool run_connection() {
    while (true) {
      connection_.run_handlers(true);
      const std::scoped_lock lock(mutex_);
      pending_count_ -= std::exchange(reply_count_, 0);
      is_complete_ = has_input_ended_ && pending_count_ == 0;
      if (!replies_.empty() || is_complete_) {
        output_ += replies_;
        replies_.clear();
        has_changed_.notify_all();
      }
      if (is_complete_) {
        connection_.run_handlers(false);  // Acknowledges the last large replies.
        return !has_lost_job_;
      }
    }
  }

  void write_replies() {
    for (bool is_last = false; !is_last;) {
      std::unique_lock lock(mutex_);
      has_changed_.wait(lock, [this] { return !output_.empty() || is_complete_; });
      is_last = is_complete_;
      const std::string text = std::exchange(output_, {});
      has_changed_.notify_all();
      lock.unlock();
      print_output(text);
    }
  }

 private:
  /// `line` holds the incomplete line between calls. An overlong one is cut just above the limit.
  static void split_lines(std::string_view text, std::string& line, std::vector<RequestLine>& requests) {
    while (true) {
      const std::size_t end = text.find('\n');
      line.append(text.substr(0, std::min(end, max_request_line_size + 1 - line.size())));
      if (end == std::string_view::npos) {
        return;
      }
      if (line.size() > max_request_line_size || line.find_first_not_of(" \t\r") != std::string::npos) {
        requests.push_back(parse_request_line(line));
      }
      line.clear();
      text.remove_prefix(end + 1);
    }
  }

  void submit_request(RequestLine request) {
    if (!request.call) {
      return add_reply(request);
    }
    const CallPointer call = request.call;
    call->on_done = [this, request = std::move(request)](const Call& completed) {
      has_lost_job_ |=
          completed.status == CallStatus::unreachable || completed.status == CallStatus::job_ended;
      add_reply(request);
    };
    connection_.submit_call(call);
  }

  void add_reply(const RequestLine& request) {
    append_reply_line(replies_, request);
    ++reply_count_;
  }

  ObjectConnection connection_;
  std::string replies_;
  std::size_t reply_count_ = 0;
  bool has_lost_job_ = false;

  std::mutex mutex_;  ///< Guards the members below.
  std::condition_variable has_changed_;
  std::size_t pending_count_ = 0;
  std::string output_;
  bool has_input_ended_ = false;
  bool is_complete_ = false;
};

/// The other threads may be blocked on a pipe, so an exception ends the process.
template <typename Function>
std::jthread start_stage(Function run_stage) {
  return std::jthread([run_stage] {
    try {
      run_stage();
    } catch (const std::exception& error) {
      print_diagnostic(error.what());
      std::_Exit(to_number(ExitCode::failure));
    }
  });
}

ExitCode run_client(const JobOptions& job, bool is_monitor) {
  ClientPipeline pipeline(job, is_monitor);
  bool has_reached_job = false;
  {
    const std::jthread reader = start_stage([&] { pipeline.read_requests(); });
    const std::jthread connection = start_stage([&] { has_reached_job = pipeline.run_connection(); });
    const std::jthread writer = start_stage([&] { pipeline.write_replies(); });
  }
  return has_reached_job ? ExitCode::success : ExitCode::failure;
}

}  // namespace

CommandAction define_client_command(CLI::App& command) {
  const auto is_monitor = std::make_shared<bool>(false);
  command.add_flag(
      "--monitor", *is_monitor,
      "Only read, and accept that a restart from a snapshot can take back a value that was read");
  return [job = add_job_options(command, ClientOptions{}.timeout), is_monitor] {
    return run_client(*job, *is_monitor);
  };
}

}  // namespace lifeline::detail
