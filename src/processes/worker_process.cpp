#include "processes/worker_process.hpp"

#include "os/reclaim_delay.hpp"
#include "os/system.hpp"
#include "processes/worker_pids.hpp"
#include "wire/invariant.hpp"

namespace lifeline::detail {
namespace {

using namespace std::chrono_literals;

/// While a task runs, the node updates its bounds and looks for a rollback this often.
constexpr Duration poll_interval = 10ms;
/// An abandoned batch may end by itself, and the process then keeps the user's state.
constexpr Duration abandonment_timeout = 50ms;
/// For the destructors of the user's state, or a sanitizer's report.
constexpr Duration exit_timeout = 1s;

}  // namespace

WorkerProcess::WorkerProcess(std::shared_ptr<TemplateProcess> template_process)
    : template_process_(std::move(template_process)) {
  auto [node_socket, worker_socket] = make_socket_pair();
  channel_.emplace(std::move(node_socket)).set_poll_interval(poll_interval);
  id_ = template_process_->fork_worker(channel_->get_descriptor(), worker_socket.get_number(), cells_);
  add_worker_pid(id_->pid);
}

WorkerProcess::~WorkerProcess() {
  if (id_) {
    end_process(exit_timeout);
  }
}

MakeBag WorkerProcess::prepare_bag(const Phase& phase, bool has_service) {
  const bool has_input = std::exchange(phase_input_, phase.input) == phase.input;
  return {.phase_index = phase.index,
          .phase_input = has_input ? std::nullopt : std::optional(phase.input),
          .has_service = has_service};
}

ChildMessage::Content WorkerProcess::send_request(const WorkerRequest& request, ObjectProxy* objects,
                                                  const std::function<bool()>& is_abandoned) {
  check_invariant(id_.has_value(), "a worker process that has ended gets no request");
  try {
    channel_->send_message(request);
    return receive_reply(objects, is_abandoned);
  } catch (const ChannelClosed&) {
    throw ProcessLost(end_process(exit_timeout));
  } catch (...) {  // A reply may still arrive, and would be taken for that of the next request.
    if (id_) {
      end_process({});
    }
    throw;
  }
}

ChildMessage::Content WorkerProcess::receive_reply(ObjectProxy* objects,
                                                   const std::function<bool()>& is_abandoned) {
  Time kill_time = never;
  const std::function<void()> poll_node = [&] {
    if (objects != nullptr) {
      objects->update_cells();
    }
    if (kill_time == never && is_abandoned && is_abandoned()) {
      kill_time = get_monotonic_time() + abandonment_timeout;
    } else if (get_monotonic_time() >= kill_time) {
      throw ProcessLost(end_process({}));
    }
  };
  for (Time poll_time = get_monotonic_time() + poll_interval;;) {
    auto [content, release_time] = channel_->receive_message<ChildMessage>(poll_node);
    add_release_time(release_time);
    if (auto* notice = std::get_if<CrashNotice>(&content)) {
      end_process(exit_timeout);
      throw ProcessLost({.cause = std::move(notice->cause), .backtrace = std::move(notice->backtrace)});
    }
    if (const auto* exception = std::get_if<UserException>(&content)) {
      check_exception(*exception);
    }
    auto* const request = std::get_if<ObjectRequest>(&content);
    if (request == nullptr) {
      return std::move(content);
    }
    check_invariant(objects != nullptr, "only a bag uses objects");
    if (const std::optional<ProxyReply> reply = objects->serve_request(std::move(*request))) {
      channel_->send_message(*reply);
    }
    if (const Time now = get_monotonic_time(); now >= poll_time) {
      poll_time = now + poll_interval;
      poll_node();
    }
  }
}

void WorkerProcess::check_exception(const UserException& exception) {
  if (exception.is_load_error) {
    exit_after_load_error(exception.message);
  }
  // A node that has got the signal too abandons the task.
  if (exception.follows_signal && find_signal_time(get_execution_start_time()) == never) {
    end_process(exit_timeout);
    throw ProcessLost({.cause = "an exception after a signal that its node has not got: " + exception.message,
                       .is_external = true});
  }
}

ProcessEnd WorkerProcess::end_process(Duration timeout) {
  const TemplateProcess::WorkerId id = std::exchange(id_, std::nullopt).value();
  remove_worker_pid(id.pid);
  return template_process_->reap_worker(id, timeout);
}

std::shared_ptr<WorkerProcess> WorkerProcessPool::acquire_process() {
  std::unique_ptr<WorkerProcess> process = take_idle_process();
  while (process && !process->is_usable()) {
    process = take_idle_process();
  }
  if (!process) {
    process = std::make_unique<WorkerProcess>(template_process_);
  }
  return {process.release(), [pool = shared_from_this()](WorkerProcess* released) {
            pool->release_process(std::unique_ptr<WorkerProcess>(released));
          }};
}

std::unique_ptr<WorkerProcess> WorkerProcessPool::take_idle_process() {
  const std::scoped_lock lock(mutex_);
  if (idle_processes_.empty()) {
    return nullptr;
  }
  std::unique_ptr<WorkerProcess> process = std::move(idle_processes_.back());
  idle_processes_.pop_back();
  return process;
}

void WorkerProcessPool::release_process(std::unique_ptr<WorkerProcess> process) {
  const std::scoped_lock lock(mutex_);
  if (process->is_usable() && idle_processes_.size() < max_idle_count_) {
    idle_processes_.push_back(std::move(process));
  }
}

}  // namespace lifeline::detail
