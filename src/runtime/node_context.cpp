#include "runtime/node_context.hpp"

#include <unistd.h>

#include <utility>

#include "os/destructor_wait.hpp"
#include "os/memory.hpp"
#include "os/program_fingerprint.hpp"
#include "os/reclaim_delay.hpp"
#include "os/signals.hpp"
#include "os/system.hpp"
#include "os/thread_pool.hpp"
#include "processes/process_program.hpp"
#include "processes/spare_limit.hpp"
#include "program/mapped_files.hpp"
#include "runtime/delayed_worker_access.hpp"
#include "runtime/run_session.hpp"
#include "storage/solution_location.hpp"

namespace lifeline::detail {
namespace {

/// Workers that outnumber the cores yield to the network thread. With equal weights, a coordinator beside
/// four workers on one core gets a fifth of it. See journal/many-machines.md.
void prepare_worker_thread(std::uint32_t worker_count) {
  constexpr int nice_increment = 10;
  if (worker_count > get_allowed_cpus().size()) {
    // On Linux this affects the calling thread only. After a failure, its priority is merely unchanged.
    [[maybe_unused]] const int nice_value = ::nice(nice_increment);
  }
}

}  // namespace

NodeContext::NodeContext(std::shared_ptr<Program> program, NodeSettings settings, Time start_time)
    : NodeHost(std::move(settings), get_program_fingerprint()),
      process_program_(needs_worker_processes(*program)
                           ? make_process_program(program, get_settings().worker_count)
                           : nullptr),
      program_(process_program_ ? process_program_ : std::move(program)),
      log_(get_settings().event_log_path),
      object_gateway_(std::make_shared<ObjectGateway>(
          send_notification,
          [](std::shared_ptr<void> garbage) { get_thread_pool().dispose_value(std::move(garbage)); },
          read_allocatable_bytes)),
      workers_(program_,
               {.worker_count = get_settings().worker_count,
                .process_start_time = to_time_point(start_time),
                .callbacks = make_worker_callbacks(),
                .make_service =
                    [this, caches = std::make_shared<NodeCaches>(read_allocatable_bytes)](
                        std::uint32_t /*worker_index*/) {
                      return std::make_unique<DelayedWorkerAccess>(object_gateway_, caches);
                    },
                .get_release_time = get_release_time,
                .prepare_thread = [count = get_settings().worker_count] { prepare_worker_thread(count); },
                // Spare threads may enlarge the process by a share, toward which table pages do not count.
                .get_resident_bytes =
                    [gateway = object_gateway_] {
                      return get_resident_bytes() -
                             static_cast<std::int64_t>(gateway->get_page_cache().get_byte_count());
                    },
                .can_start_spare_process = process_program_ ? can_start_spare_process : nullptr,
                .process_signals = process_program_ ? process_program_->get_signals() : nullptr}) {
  set_mapped_files(list_mapped_files());
}

void NodeContext::end_worker_processes() {
  if (process_program_) {
    workers_.stop();  // So that the losses are not taken for crashes.
    DestructorWait wait(get_settings().leave_timeout);
    process_program_->end_processes([&wait] { return wait.may_continue(); });
  }
}

WorkerPoolCallbacks NodeContext::make_worker_callbacks() {
  return {.wake_network_thread = send_notification,
          .on_first_task = [this] { log_event("first_task"); },
          .on_all_workers_busy = [this] { log_event("all_workers_busy"); },
          .on_task_exception =
              [this](TaskFailure failure, bool follows_stop) {
                failure_reporter_.report_exception(std::move(failure), follows_stop);
              },
          .on_process_lost =
              [this](const std::string& cause) {
                log_event("worker_crashed", cause);
                log_.write_diagnostic("a worker process has ended with " + cause);
              },
          .request_checkpoint = [this] { object_gateway_->request_checkpoint(); }};
}

std::unique_ptr<Session> NodeContext::open_session(SessionOptions options) {
  return std::make_unique<RunSession>(*this, std::move(options));
}

void NodeContext::start_search_construction(BytesView problem, std::uint32_t run_number) {
  failure_reporter_.set_membership({.run_number = run_number, .nonce = ProcessNonce{generate_nonce()}});
  program_->load_problem(problem);
  search_constructor_.start_construction();
}

SearchState NodeContext::get_search_state() const {
  if (!search_constructor_.has_started()) {
    return SearchState::absent;
  }
  return search_constructor_.is_running() ? SearchState::in_construction : SearchState::constructed;
}

std::string NodeContext::get_solution_path(BytesView problem) const {
  return read_solution_path(*program_, problem);
}

bool NodeContext::has_notice() const {
  return is_leave_requested();
}

bool NodeContext::is_interrupted() const {
  return get_interrupt_count() > 0;
}

void NodeContext::wait_for_event(Time deadline) {
  wait_for_notification(deadline);
}

ExitCode NodeContext::print_result(const ResultDocument& document) {
  return report_result(document, get_settings().prints_json);
}

void NodeContext::map_input_files(const std::vector<MappedFileInfo>& files) {
  map_job_files(files);
  set_mapped_files(list_mapped_files());
  watch_mapped_files([this](std::string cause) {
    const std::lock_guard lock(input_file_mutex_);
    input_file_failure_ = std::move(cause);
    send_notification();
  });
}

std::optional<std::string> NodeContext::get_input_file_failure() {
  const std::lock_guard lock(input_file_mutex_);
  return input_file_failure_;
}

void NodeContext::set_identity(NodeId node_id, Epoch epoch) {
  node_id_ = node_id;
  epoch_ = epoch;
}

void NodeContext::write_event(std::string_view name, std::string_view detail,
                              std::optional<NodeStatistics> statistics) {
  log_.write_event({.name = std::string(name),
                    .detail = std::string(detail),
                    .node_id = node_id_,
                    .epoch = epoch_,
                    .unix_time_ns = get_unix_time_ns(),
                    .statistics = std::move(statistics)});
}

}  // namespace lifeline::detail
