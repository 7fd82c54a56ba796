#include "core/process.hpp"

#include "core/check.hpp"
#include "core/cluster.hpp"
#include "core/trace.hpp"
#include "model/blocking_workers.hpp"
#include "model/tree_workers.hpp"

namespace lifeline::detail::simulator {
namespace {

constexpr Duration maximum_batching_delay = 200us;

/// A node that asks to be polled at once is polled after this time, so that a busy loop advances the clock.
constexpr Duration minimum_poll_interval = 1us;

/// The measured CPU times of installing and of planning a view, for each of its members and shards.
constexpr Duration view_cpu_time_per_entry = 300ns;
constexpr Duration plan_cpu_time_per_entry = 3us;

}  // namespace

Process::Process(Cluster& cluster, std::uint32_t index, ProcessSpec spec)
    : cluster_(&cluster),
      index_(index),
      spec_(std::move(spec)),
      clock_offset_(cluster.get_random().draw_duration(0h, 1000h)),
      history_{.start_time = cluster.get_time()},
      executor_(cluster.get_events(), cluster.get_random(), cluster.get_settings().maximum_job_delay,
                [this] { apply_input([](Node& /*node*/) {}); }),
      objects_([this] {
        cluster_->get_events().schedule_after(0s, [this] { apply_input([](Node& /*node*/) {}); });
      }),
      workers_(make_workers()),
      store_(cluster.get_directory(), cluster.get_events(), cluster.get_random(),
             [this] { apply_input([](Node& /*node*/) {}); }),
      solution_store_(
          cluster.get_settings().solution_files.get(), cluster.get_events(), cluster.get_random(),
          [this](const ModelSolutionStore::Step& step) { apply_input([step](Node& /*node*/) { step(); }); }) {
  Network& network = cluster.get_network();
  if (!spec_.endpoint) {
    spec_.endpoint = network.add_endpoint();
  }
  network.bind_endpoint(get_endpoint(), *this);
  NodeOptions options{.process = {.nonce = get_nonce(),
                                  .address = network.get_address(get_endpoint()),
                                  .pid = index,
                                  .worker_count = spec_.worker_count,
                                  .host = fmt::format("host{}", get_endpoint()),
                                  .failure_domain = spec_.failure_domain,
                                  .has_shared_directory = spec_.has_shared_directory,
                                  .memory_limit_bytes = spec_.memory_limit_bytes},
                      .fingerprints = Cluster::get_fingerprints(),
                      .random_seed = cluster.get_random().draw_bits()};
  node_ = std::make_unique<Node>(
      std::move(options), NodeDependencies{.environment = this,
                                           .workers = workers_.get(),
                                           .application = &application_,
                                           .view_factory = &cluster.get_views(),
                                           .snapshot_store = spec_.has_shared_directory ? &store_ : nullptr,
                                           .timeline_observer = spec_.timeline_observer,
                                           .object_gateway = objects_.get_gateway(),
                                           .solution_store = &solution_store_,
                                           .poll_search_construction = spec_.poll_search_construction});
}

std::unique_ptr<SimulatedWorkers> Process::make_workers() {
  const ClusterSettings& settings = cluster_->get_settings();
  const auto get_message_time = [this] { return cluster_->get_network().get_cpu_time(get_endpoint()); };
  if (settings.calls) {
    return std::make_unique<BlockingWorkers>(cluster_->get_work_context(), *settings.calls,
                                             objects_.get_gateway(), spec_.worker_count, get_message_time);
  }
  if (settings.has_tree_workers()) {
    TreeWorkers::Search search = settings.tree.get();
    if (settings.rounds) {
      search = RoundSearch(*settings.rounds, settings.workload, objects_);
    }
    return std::make_unique<TreeWorkers>(cluster_->get_work_context(), std::move(search), spec_.worker_count,
                                         get_message_time);
  }
  return std::make_unique<ModelWorkers>(cluster_->get_work_context(), application_, spec_.worker_count,
                                        settings.workload.uses_objects ? &objects_ : nullptr);
}

void Process::apply_input(std::function<void(Node&)> input) {
  if (state_ == ProcessState::paused) {
    deferred_inputs_.push_back(std::move(input));
  } else if (state_ == ProcessState::running) {
    input(*node_);
    finish_input();
  }
}

void Process::announce_leave() {
  history_.leave_time = std::min(history_.leave_time, cluster_->get_time());
  apply_input([](Node& node) { node.leave_run(); });
}

void Process::pause() {
  is_pause_requested_ = true;
  stop_threads();
}

void Process::stall_for(Duration duration) {
  if (state_ != ProcessState::running) {
    return;
  }
  cluster_->trace(this, "stalled for {:.3f} s", to_seconds(duration));
  if (duration >= cluster_->get_settings().job.get_heartbeat_interval()) {
    history_.long_stall_time = cluster_->get_time();
  }
  is_stalled_ = true;
  stop_threads();
  cluster_->get_events().schedule_after(duration, [this] {
    is_stalled_ = false;
    continue_threads();
  });
}

void Process::stop_threads() {
  if (state_ == ProcessState::running) {
    pause_workers();
    state_ = ProcessState::paused;
  }
}

void Process::pause_workers() {
  update_thread_times();
  if (is_alive() && worker_pause_count_++ == 0) {
    workers_->pause();
  }
}

void Process::resume_workers() {
  update_thread_times();
  if (is_alive() && --worker_pause_count_ == 0) {
    workers_->resume();
    schedule_timer();
  }
}

void Process::update_thread_times() {
  const Time now = cluster_->get_time();
  const Duration elapsed_time = now - std::exchange(thread_times_update_time_, now);
  if (state_ == ProcessState::running) {
    (worker_pause_count_ == 0 ? thread_times_.running : thread_times_.runnable) += elapsed_time;
  }
}

ResourceUsage Process::read_usage() {
  update_thread_times();
  ResourceUsage usage = cluster_->get_network().get_link_usage(get_endpoint());
  usage.all_threads = thread_times_;
  usage.network_thread.running = cluster_->get_network().get_cpu_time(get_endpoint());
  return usage;
}

Time Process::get_worker_event_time() const {
  return worker_pause_count_ == 0 ? workers_->get_next_event_time() : never;
}

void Process::resume() {
  is_pause_requested_ = false;
  continue_threads();
}

void Process::continue_threads() {
  if (state_ != ProcessState::paused || is_pause_requested_ || is_stalled_) {
    return;
  }
  resume_workers();
  state_ = ProcessState::running;
  // An expired timer may run before or after the sockets are read.
  if (cluster_->get_random().draw_boolean(0.5)) {
    poll_node();
  }
  for (auto& input : std::exchange(deferred_inputs_, {})) {
    apply_input(std::move(input));
  }
  if (is_alive()) {
    poll_node();
  }
}

void Process::terminate(ProcessState final_state, CloseMode mode) {
  if (!is_alive()) {
    return;
  }
  state_ = final_state;
  history_.end_time = cluster_->get_time();
  history_.exit = node_->get_exit();
  cluster_->trace(this, "{}{}", final_state == ProcessState::crashed ? "crashed" : "exited",
                  history_.exit ? ": " + describe_exit(*history_.exit) : "");
  cluster_->get_network().close_endpoint(get_endpoint(), mode);
  workers_->discard_bags();
  store_.shut_down();
  solution_store_.shut_down();
  cluster_->notify_end(*this);
  executor_.shut_down();
  node_.reset();
  workers_.reset();
  deferred_inputs_.clear();
}

Time Process::get_time() const {
  const Time now = cluster_->get_time();
  return clock_offset_ + now + std::chrono::duration_cast<Duration>(now * (spec_.clock_rate - 1));
}

Time Process::to_simulation_time(Time local_time) const {
  if (local_time == never) {
    return never;
  }
  const Duration local_delay = std::max(local_time, get_time()) - get_time();
  return cluster_->get_time() + minimum_poll_interval +
         std::chrono::duration_cast<Duration>(local_delay / spec_.clock_rate);
}

void Process::send(const Address& address, Bytes message, Lane lane) {
  Network& network = cluster_->get_network();
  ++history_.traffic.sent_message_count;
  history_.traffic.sent_byte_count += message.size();
  network.send_packet({.source = get_endpoint(),
                       .destination = network.get_endpoint(address),
                       .lane = lane,
                       .message = std::move(message)});
}

void Process::log_event(std::string_view event, std::string_view detail) {
  cluster_->trace(this, "event {} {}", event, detail);
  if (event == "view_changed") {
    charge_view(plan_cpu_time_per_entry);
  }
  if (event == "slow") {
    ++history_.straggler_count;
    history_.straggler_time = cluster_->get_time();
  }
  history_.is_straggler = event == "slow" || (history_.is_straggler && event != "joined");
}

void Process::trace_branch(std::string_view branch) {
  cluster_->trace(this, "branch {}", branch);
  cluster_->notify_branch(*this, branch);
}

void Process::on_packet(const Packet& packet) {
  ++history_.traffic.received_message_count;
  if (state_ == ProcessState::paused) {
    deferred_inputs_.emplace_back([this, packet](Node& node) {
      node.on_message(cluster_->get_network().get_address(packet.source), packet.message);
    });
    return;
  }
  if (cluster_->get_settings().trace_level == TraceLevel::messages) {
    cluster_->trace(this, "received {}", describe_message(packet.message));
  }
  node_->on_message(cluster_->get_network().get_address(packet.source), packet.message);
  finish_input();
}

void Process::on_connection_closed(EndpointIndex peer) {
  apply_input([this, peer](Node& node) {
    node.on_connection_closed(cluster_->get_network().get_address(peer));
    node.on_connection_lost(cluster_->get_network().get_address(peer));
  });
}

void Process::on_connection_lost(EndpointIndex peer) {
  apply_input(
      [this, peer](Node& node) { node.on_connection_lost(cluster_->get_network().get_address(peer)); });
}

void Process::on_connection_refused(EndpointIndex peer) {
  apply_input(
      [this, peer](Node& node) { node.on_connection_refused(cluster_->get_network().get_address(peer)); });
}

void Process::finish_input() {
  Random& random = cluster_->get_random();
  if (random.draw_boolean(cluster_->get_settings().batching_probability)) {
    poll_time_ =
        std::min(poll_time_, cluster_->get_time() + random.draw_duration(0ns, maximum_batching_delay));
    finish_step();
  } else {
    poll_node();
  }
}

void Process::poll_node() {
  if (!node_->get_exit()) {
    workers_->catch_up();
    poll_time_ = to_simulation_time(node_->poll());
  }
  finish_step();
}

void Process::finish_step() {
  if (const NodeId id = node_->get_id(); id != id_) {
    history_.fencing_count += id_ != NodeId::none && !is_leaving() ? 1 : 0;
    history_.join_time = id == NodeId::none ? never : cluster_->get_time();
    id_ = id;
  }
  if (id_ != NodeId::none &&
      std::exchange(charged_epoch_, node_->get_view()->epoch) != node_->get_view()->epoch) {
    charge_view(view_cpu_time_per_entry);
  }
  cluster_->notify_step(*this);
  if (node_->get_exit()) {
    terminate(ProcessState::exited, CloseMode::reset);
  } else {
    follow_result_writer_role();
    schedule_timer();
  }
}

void Process::charge_view(Duration cpu_time_per_entry) {
  const View& view = cluster_->get_latest_view();
  cluster_->get_network().add_cpu_work(
      get_endpoint(), cpu_time_per_entry * (std::ssize(view.members) + std::ssize(view.shards)));
}

void Process::follow_result_writer_role() {
  if (id_ == NodeId::none || has_ended_result_writer_role_ ||
      !is_final_state(node_->get_view()->outcome.state)) {
    return;
  }
  const ResultWriterRole role = node_->get_result_writer_role();
  const bool is_stored = spec_.has_shared_directory ? cluster_->is_result_stored() : has_own_result_;
  const bool needs_confirmation = !spec_.has_shared_directory && node_->get_view()->outcome.has_clients;
  if (is_stored || role.kind == ResultWriterRole::Kind::lost ||
      (needs_confirmation && role.kind == ResultWriterRole::Kind::observe)) {
    has_ended_result_writer_role_ = true;
    node_->end_result_writer_role(is_stored);
    poll_time_ = cluster_->get_time();
  } else if (role.kind == ResultWriterRole::Kind::store &&
             !std::exchange(history_.has_begun_result_write, true)) {
    check_property(node_->get_view()->outcome.state != RunState::finished ||
                       node_->get_view()->is_round_finished ||
                       role.text == SharedBytes(cluster_->get_settings().workload.get_expected_result()),
                   "exact result", "p{} stores another result than the expected one", index_);
    check_property(!needs_confirmation || cluster_->is_result_stored(), "result handover",
                   "p{} stores a result that the job directory lacks (R133)", index_);
    cluster_->get_events().schedule_after(cluster_->get_settings().result_write_time, [this] {
      apply_input([this](Node& node) {
        if (cluster_->get_settings().is_result_disk_full) {
          has_ended_result_writer_role_ = true;
          node.end_result_writer_role(false);
        } else if (spec_.has_shared_directory) {
          cluster_->store_result();
        } else {
          has_own_result_ = true;
        }
      });
    });
  }
}

void Process::schedule_timer() {
  const Time due_time = std::min(poll_time_, get_worker_event_time());
  if (due_time < timer_time_) {
    timer_time_ = std::max(due_time, cluster_->get_time());
    cluster_->get_events().schedule_at(timer_time_, [this, time = timer_time_] { on_timer(time); });
  }
}

// The node is polled only when it or the workers asked for it. An extra poll would hide a missing timer.
void Process::on_timer(Time scheduled_time) {
  if (scheduled_time != timer_time_) {
    return;
  }
  timer_time_ = never;
  if (state_ != ProcessState::running) {
    return;
  }
  const Time now = cluster_->get_time();
  bool must_poll = poll_time_ <= now;
  if (get_worker_event_time() <= now) {
    must_poll = workers_->advance_tasks() || must_poll;
    if (workers_->get_load().busy_worker_count == spec_.worker_count) {
      history_.all_workers_busy_time = std::min(history_.all_workers_busy_time, now);
    }
  }
  if (must_poll) {
    poll_node();
  } else {
    schedule_timer();
  }
}

}  // namespace lifeline::detail::simulator
