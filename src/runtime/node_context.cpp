#include "runtime/node_context.hpp"

#include <unistd.h>

#include <utility>

#include "os/memory.hpp"
#include "os/program_fingerprint.hpp"
#include "os/reclaim_delay.hpp"
#include "os/signals.hpp"
#include "os/system.hpp"
#include "os/thread_pool.hpp"
#include "processes/process_program.hpp"
#include "program/mapped_files.hpp"
#include "runtime/delayed_worker_access.hpp"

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
    : process_program_(needs_worker_processes(*program) ? make_process_program(program, settings.worker_count)
                                                        : nullptr),
      program_(process_program_ ? process_program_ : std::move(program)),
      settings_(std::move(settings)),
      directory_(settings_.job_directory, settings_.is_job_directory_temporary),
      fingerprints_{.program = get_program_fingerprint(),
                    .problem = settings_.problem ? compute_fingerprint(*settings_.problem) : "",
                    .mapped_files = list_mapped_files(),
                    .invocation = settings_.invocation},
      log_(settings_.event_log_path),
      object_gateway_(std::make_shared<ObjectGateway>(
          send_notification,
          [](std::shared_ptr<void> garbage) { get_thread_pool().dispose_value(std::move(garbage)); },
          read_allocatable_bytes)),
      workers_(program_,
               {.worker_count = settings_.worker_count,
                .process_start_time = to_time_point(start_time),
                .callbacks = make_worker_callbacks(),
                .make_service =
                    [this, caches = std::make_shared<NodeCaches>(read_allocatable_bytes)](
                        std::uint32_t /*worker_index*/) {
                      return std::make_unique<DelayedWorkerAccess>(object_gateway_, caches);
                    },
                .get_release_time = get_release_time,
                .prepare_thread = [count = settings_.worker_count] { prepare_worker_thread(count); },
                // Spare threads may enlarge the process by a share, toward which table pages do not count.
                .get_resident_bytes =
                    [gateway = object_gateway_] {
                      return get_resident_bytes() -
                             static_cast<std::int64_t>(gateway->get_page_cache().get_byte_count());
                    },
                .process_signals = process_program_ ? process_program_->get_signals() : nullptr}) {}

void NodeContext::end_worker_processes() {
  if (process_program_) {
    workers_.stop();  // So that the losses are not taken for crashes.
    process_program_->end_processes();
  }
}

WorkerPoolCallbacks NodeContext::make_worker_callbacks() {
  return {.wake_network_thread = send_notification,
          .on_first_task = [this] { log_event("first_task"); },
          .on_all_workers_busy = [this] { log_event("all_workers_busy"); },
          .on_task_exception =
              [this](TaskFailure failure) { failure_reporter_.report_exception(std::move(failure)); },
          .on_process_lost =
              [this](const std::string& cause) {
                log_event("worker_crashed", cause);
                log_.write_diagnostic("a worker process has ended with " + cause);
              },
          .request_checkpoint = [this] { object_gateway_->request_checkpoint(); }};
}

void NodeContext::bind_to_job(const JobDefinition& job) {
  fingerprints_.problem = job.fingerprints.problem;
  fingerprints_.job_id = job.fingerprints.job_id;
}

DirectoryState NodeContext::read_directory_state() {
  if (!settings_.is_job_directory_current()) {
    if (earlier_result_fingerprint_.empty()) {
      earlier_result_fingerprint_ = directory_.read_result_fingerprint();
    }
    return {.result = directory_.read_private_result(fingerprints_.job_id, earlier_result_fingerprint_)};
  }
  DirectoryState state = directory_.read_state();
  directory_.check_fingerprints(state, fingerprints_);
  return state;
}

ResultDocument NodeContext::record_result(ResultDocument document) const {
  return settings_.is_job_directory_current()
             ? directory_.record_result(std::move(document))
             : directory_.record_private_result(std::move(document), earlier_result_fingerprint_);
}

void NodeContext::map_input_files(const std::vector<MappedFileInfo>& files) {
  map_job_files(files);
  fingerprints_.mapped_files = list_mapped_files();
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

void NodeContext::log_event(std::string_view name, std::string_view detail,
                            std::optional<NodeStatistics> statistics) {
  log_.write_event({.name = std::string(name),
                    .detail = std::string(detail),
                    .node_id = node_id_,
                    .epoch = epoch_,
                    .unix_time_ns = get_unix_time_ns(),
                    .statistics = std::move(statistics)});
}

}  // namespace lifeline::detail
