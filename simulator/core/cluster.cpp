#include "core/cluster.hpp"

#include "core/trace.hpp"
#include "lifeline/detail/codec.hpp"

namespace lifeline::detail::simulator {
namespace {

constexpr std::size_t max_contact_count = 16;

}  // namespace

Cluster::Cluster(ClusterSettings settings, JobDirectory& directory)
    : settings_(std::move(settings)),
      directory_(&directory),
      random_(settings_.seed),
      network_(events_, random_),
      views_([this](const ViewPointer& view) { on_new_view(view); }),
      work_context_{.workload = &settings_.workload, .events = &events_, .random = &random_} {
  network_.get_conditions() = settings_.network;
}

Process& Cluster::start_process(ProcessSpec spec) {
  Process& process = processes_.emplace_back(*this, processes_.size(), std::move(spec));
  live_processes_.push_back(&process);
  trace(&process, "started at host{} with {} workers {}", process.get_endpoint(),
        process.get_spec().worker_count, process.get_spec().failure_domain);
  if (process.get_index() == 0) {
    const JobDefinition job{.fingerprints = get_fingerprints(),
                            .problem = SharedBytes(encode(settings_.workload)),
                            .settings = settings_.job,
                            .run_number = directory_->begin_run()};
    process.apply_input(
        [&](Node& node) { node.found_run(RunId{job.run_number}, job, directory_->make_start_state()); });
  }
  poll_job_directory(process);
  return process;
}

void Cluster::poll_job_directory(Process& process) {
  if (process.get_state() == ProcessState::running) {
    // A member normally learns the outcome from its neighbors, so the model gives them time to tell it.
    const Duration grace_period = process.get_id() == NodeId::none ? 0s : 5s;
    if (report_time_ != never && report_time_ + grace_period <= get_time()) {
      process.terminate(ProcessState::exited, CloseMode::reset);
    } else if (process.get_node().get_id() == NodeId::none || process.get_node().needs_contacts()) {
      std::vector<Address> contacts;
      for (const Member& member : latest_view_->members) {
        contacts.push_back(member.process.address);
      }
      contacts = random_.draw_sample(contacts, std::min(contacts.size(), max_contact_count));
      process.apply_input([&contacts](Node& node) {
        node.join_run(contacts);
        node.ping_contacts(contacts);
      });
    }
  }
  if (process.is_alive()) {
    events_.schedule_after(directory_poll_interval, [this, &process] { poll_job_directory(process); });
  }
}

void Cluster::store_result() {
  is_result_stored_ = true;
  for (Process* process : live_processes_) {
    events_.schedule_after(random_.draw_duration(0ms, 5ms),
                           [process] { process->apply_input([](Node& /*node*/) {}); });
  }
}

bool Cluster::run_until(const std::function<bool()>& predicate, Duration timeout) {
  const Time deadline = get_time() + timeout;
  while (!predicate()) {
    if (!events_.run_next_event(deadline)) {
      return predicate();
    }
  }
  return true;
}

void Cluster::run_for(Duration duration) {
  run_until([] { return false; }, duration);
}

void Cluster::notify_step(const Process& process) {
  for (Observer* observer : observers_) {
    observer->on_step(process);
  }
}

void Cluster::notify_end(const Process& process) {
  const std::optional<NodeExit>& exit = process.get_history().exit;
  if (exit && exit->reason == ExitReason::run_ended) {
    report_time_ = std::min(report_time_, get_time());
  }
  std::erase(live_processes_, &process);
  for (Observer* observer : observers_) {
    observer->on_end(process);
  }
}

void Cluster::notify_branch(const Process& process, std::string_view branch) {
  ++branch_counts_[std::string(branch)];
  for (Observer* observer : observers_) {
    observer->on_branch(process, branch);
  }
}

void Cluster::on_new_view(const ViewPointer& view) {
  latest_view_ = view;
  if (view->has_unloaded_shard()) {
    load_end_time_ = never;
  } else if (load_end_time_ == never) {
    load_end_time_ = get_time();
  }
  // R214: a run whose founder lacks the job directory does not wait for one.
  const bool awaits_storage =
      view->find_directory_holder() == nullptr && get_processes().front().get_spec().has_shared_directory;
  storage_return_time_ = awaits_storage ? never : std::min(storage_return_time_, get_time());
  nonce_by_node_id_.resize(to_number(view->last_node_id) + 1);
  for (const Member& member : view->members) {
    nonce_by_node_id_.at(to_number(member.id)) = member.process.nonce;
  }
  if (settings_.trace_level != TraceLevel::none) {
    print_trace_line(nullptr, describe_view(*view));
  }
  for (Observer* observer : observers_) {
    observer->on_view(*view);
  }
}

void Cluster::print_trace_line(const Process* process, std::string_view text) const {
  const std::string subject =
      process == nullptr ? "" : fmt::format("p{}/n{}", process->get_index(), to_number(process->get_id()));
  fmt::print("{:11.6f} {:9} {}\n", to_seconds(get_time()), subject, text);
}

}  // namespace lifeline::detail::simulator
