#include "checkers/object_checker.hpp"

#include "core/check.hpp"
#include "model/transient_write_error.hpp"
#include "object_store/object_machine.hpp"

namespace lifeline::detail::simulator {
namespace {

using Kind = HistoryEntry::Kind;

constexpr std::size_t max_call_count = 4000;  ///< In one run.
constexpr Duration max_client_wait = 30s;

/// From the end of the pause after a snapshot to the first disk operation of the next one.
constexpr Duration max_snapshot_start_delay = 10s;

/// Within one wait of a client. Its session, the batches before its own, a `bind` and a split can each need
/// the running snapshot and the next. Attempts that fail by a transient error of the model disk do not count.
constexpr std::ptrdiff_t max_snapshot_count = 12;

/// Likewise. The second saves the tasks that leavers have finished during the first.
constexpr std::ptrdiff_t max_final_snapshot_count = 2;

/// Reads objects from the replicas that are in sync in a view. It stands in for a client.
class ReplicaReader final : public CallExecutor {
 public:
  ReplicaReader(Cluster& cluster, const View& view)
      : cluster_(&cluster),
        view_(&view),
        table_(make_routing_table(view, cluster.get_settings().job.object_shard_count)) {}

  void start_call(const CallPointer& call, bool /*is_set_up*/) override {
    const ShardId shard = table_.routes.at(table_.find_shard_index(call->key.address).value()).shard;
    for (const NodeId node : view_->find_shard(shard)->replicas) {
      if (Process& process = cluster_->get_process(node); process.is_alive() && process.get_id() == node) {
        process.get_executor().run_jobs();
        auto& machine =
            dynamic_cast<ObjectMachine&>(process.get_node().get_replicas().at(shard)->get_machine());
        const OperationResult result =
            machine.get_state().get_store().execute_operation(make_operation(*call), true);
        if (result.status == CallStatus::has_home) {
          call->key.address.home_index = decode<std::uint32_t>(result.bytes);
          return start_call(call, false);
        }
        return complete_call(*call, result.status, result.bytes);
      }
    }
    is_complete_ = false;
    complete_call(*call, CallStatus::not_found);
  }

  void wait_for_call(const Call& /*call*/) override {}
  CallExecutor& get_executor() { return *this; }

  /// False if every replica of an object has just crashed.
  [[nodiscard]] bool is_complete() const { return is_complete_; }

 private:
  Cluster* cluster_;
  const View* view_;
  RoutingTable table_;
  bool is_complete_ = true;
};

/// The group, both parts of the id, whether it is watched, the type and the state.
using CapturedObject = std::tuple<std::uint64_t, std::uint64_t, std::uint32_t, bool, TypeId, Bytes>;

std::vector<CapturedObject> list_objects(ObjectStore& store) {
  std::vector<CapturedObject> objects;
  const std::unique_ptr<StateCapture> capture = store.capture_state();
  capture->read_piece();  // The summary.
  while (const std::optional<SplicedBytes> piece = capture->read_piece()) {
    for (Decoder decoder(*piece); !decoder.get_remainder().empty();) {
      objects.push_back(decoder.read<CapturedObject>());
    }
  }
  std::ranges::sort(objects);
  return objects;
}

/// The leading digits are the run number.
std::int64_t get_history_time(const JobClients& job) {
  return (job.cluster->get_time() + (10'000s * job.cluster->get_directory().get_run_count())).count();
}

/// A restart undoes the operations of tasks that follow its snapshot, so they become unanswered ones.
void begin_next_run(JobClients& job, bool accepts_loss) {
  for (const std::size_t index : std::exchange(job.task_indices, {})) {
    job.history[index].reply_ns = HistoryEntry::no_reply;
  }
  job.reply_count = 0;
  if (accepts_loss) {
    ++job.name_seed;
    job.first_checked_index = job.history.size();
    job.last_values = job.max_acknowledged_values = {};
  }
}

void record_reply(JobClients& job, std::size_t index, const Call& call, bool is_task) {
  HistoryEntry& entry = job.history[index];
  if (index < job.first_checked_index) {
    return;
  }
  if (call.status == CallStatus::ok) {
    entry.observed = entry.kind == Kind::write ? 0 : decode<std::int64_t>(call.result);
    entry.reply_ns = get_history_time(job);
    job.last_values.at(entry.object) = entry.get_resulting_value();
    std::int64_t& max_value = job.max_acknowledged_values.at(entry.object);
    max_value = is_task ? max_value : std::max(max_value, entry.get_resulting_value());
    ++job.reply_count;
  } else if (call.status == CallStatus::not_found) {
    // Equivalent to a read of the initial value, which is stale if an update has completed.
    entry = {.object = entry.object, .invocation_ns = entry.invocation_ns, .reply_ns = get_history_time(job)};
  } else if (call.status == CallStatus::uncommitted_update) {
    // It must have no effect, like an unanswered read.
    entry = {.object = entry.object, .invocation_ns = entry.invocation_ns};
  } else if (call.status == CallStatus::unknown_session && job.first_checked_index == 0) {
    job.has_lost_session = true;
  }
}

}  // namespace

ObjectChecker::ObjectChecker(Cluster& cluster, const FaultBudget& budget, std::shared_ptr<JobClients> job)
    : cluster_(&cluster), budget_(&budget), job_(std::move(job)) {
  job_->cluster = &cluster;
  begin_next_run(*job_, cluster.get_directory().needs_restart_command());
  for (ModelClient& client : job_->clients) {
    client.attach_to_run(cluster);
  }
  while (job_->clients.size() < 2) {
    job_->name_seed = cluster.get_settings().seed;
    job_->clients.emplace_back(cluster, job_->clients.size() + 1);
  }
}

CallPointer ObjectChecker::make_integer_call(std::uint32_t index, Opcode opcode, Bytes argument) const {
  const ObjectAddress address = make_address(encode(index, job_->name_seed));
  return make_call({.address = address}, get_type_id<Register<std::int64_t>>(), opcode, std::move(argument));
}

void ObjectChecker::start_traffic(Duration interval, NodeId home) {
  interval_ = interval;
  for (std::uint32_t index = 0; index < object_count; ++index) {
    CallPointer call = make_integer_call(index, Opcode::create, encode(std::int64_t{0}));
    call->home_node_id = index % 2 == 1 ? to_number(home) : 0;
    get_client().submit_call(std::move(call));
  }
  start_operations();
}

CallPointer ObjectChecker::make_recorded_call(bool is_task) {
  Random& random = cluster_->get_random();
  const auto object = random.draw_integer<std::uint32_t>(0, object_count - 1);
  Kind kind = is_task ? random.draw_element({Kind::read, Kind::update_max})
                      : random.draw_element({Kind::read, Kind::fetch_add, Kind::compare_exchange});
  std::int64_t operand = kind == Kind::fetch_add ? 1 : job_->last_values.at(object) + 1;
  if (is_overwritten_object(object) && kind != Kind::read) {
    kind = kind == Kind::fetch_add ? Kind::write : Kind::update_min;
    // The low bits make the operand unique.
    operand = (random.draw_integer<std::int64_t>(0, 1000) << 32U) + std::ssize(job_->history) + 1;
  }
  const Opcode opcode =
      std::array{Opcode::read,  Opcode::fetch_add, Opcode::update_max, Opcode::compare_exchange,
                 Opcode::write, Opcode::update_min}
          .at(to_number(kind));
  CallPointer call = make_integer_call(
      object, opcode,
      kind == Kind::compare_exchange ? encode(encode(operand - 1), operand) : encode(operand));
  call->on_done = [job = job_.get(), index = job_->history.size(), is_task](const Call& completed) {
    record_reply(*job, index, completed, is_task);
  };
  if (is_task) {
    job_->task_indices.push_back(job_->history.size());
  }
  ++call_count_;
  job_->history.push_back(
      {.object = object, .kind = kind, .operand = operand, .invocation_ns = get_history_time(*job_)});
  return call;
}

void ObjectChecker::start_operations() {
  Random& random = cluster_->get_random();
  const std::vector<Process*>& processes = cluster_->get_live_processes();
  if (call_count_ < max_call_count && !processes.empty()) {
    CallPointer call = make_recorded_call(false);
    repetitions_.watch_client_call(*call);
    client_calls_.emplace_back(cluster_->get_time(), call);
    job_->clients[random.draw_bits() % job_->clients.size()].submit_call(std::move(call));
    Process& process = *processes[random.draw_bits() % processes.size()];
    if (process.get_state() == ProcessState::running &&
        process.get_workers().get_load().busy_worker_count > 0) {
      const CallPointer task_call = make_recorded_call(true);
      repetitions_.watch_task_call(*task_call, process);
      process.get_objects().get_access().start_call(task_call, false);
    }
  }
  check_client_progress();
  cluster_->get_events().schedule_after(random.draw_duration(0s, 2 * interval_),
                                        [this] { start_operations(); });
}

void ObjectChecker::check_client_progress() {
  while (!client_calls_.empty() && client_calls_.front().second->is_done != 0) {
    client_calls_.pop_front();
  }
  if (client_calls_.empty() || budget_->is_exceeded()) {
    return;
  }
  const Time start_time = std::max({client_calls_.front().first, budget_->get_last_fault_end_time(),
                                    cluster_->get_load_end_time(), cluster_->get_storage_return_time()});
  // Clients wait for snapshots. Only the disk operations of the first few attempts count, so one that hangs,
  // or fails or is repeated without end, is caught.
  JobDirectory& directory = cluster_->get_directory();
  const auto count_recent = [start_time](const std::map<SnapshotId, Time>& times) {
    return std::ranges::count_if(times,
                                 [start_time](const auto& entry) { return entry.second > start_time; });
  };
  if (count_recent(start_times_) <= max_snapshot_count &&
      count_recent(final_start_times_) <= max_final_snapshot_count) {
    disk_wait_time_ = std::min(directory.get_busy_end_time(), cluster_->get_time());
    snapshot_start_deadline_ = pause_end_time_ + max_snapshot_start_delay;
  }
  check_property(cluster_->get_time() - max_client_wait < std::max(start_time, disk_wait_time_) ||
                     cluster_->get_time() < snapshot_start_deadline_,
                 "client liveness", "an operation from {:.6f} s is unanswered",
                 to_seconds(client_calls_.front().first));
}

void ObjectChecker::on_view(const View& view) {
  if (view.has_started_final_snapshot()) {
    final_start_times_.try_emplace(view.recovery.started_snapshot, cluster_->get_time());
  }
  start_times_.try_emplace(view.recovery.started_snapshot, cluster_->get_time());
  if (view.recovery.settled_snapshot > settled_snapshot_) {
    settled_snapshot_ = view.recovery.settled_snapshot;
    const Duration duration = cluster_->get_time() - start_times_.lower_bound(settled_snapshot_)->second;
    const Duration shorter_duration = std::min(duration, std::exchange(previous_duration_, duration));
    pause_end_time_ =
        cluster_->get_time() +
        (view.recovery.is_snapshot_failing() ? duration : std::min(duration, shorter_duration * 3 / 2));
    if (view.recovery.failure.cause.ends_with(format_transient_write_error(settled_snapshot_))) {
      start_times_[settled_snapshot_] = Time::min();  // It then counts in no client's wait.
    }
  }
  if (view.outcome.state == RunState::finished) {
    check_final_objects(view);
    check_replica_agreement(view);
  }
}

void ObjectChecker::check_replica_agreement(const View& view) const {
  for (const ShardConfig& shard : view.shards) {
    std::map<LogIndex, std::vector<CapturedObject>> objects_by_index;
    for (const NodeId node : shard.replicas) {
      Process& process = cluster_->get_process(node);
      if (shard.kind != ShardKind::objects || !process.is_alive() || process.get_id() != node) {
        continue;
      }
      process.get_executor().run_jobs();
      Replica& replica = *process.get_node().get_replicas().at(shard.id);
      const std::vector objects =
          list_objects(dynamic_cast<ObjectMachine&>(replica.get_machine()).get_state().get_store());
      check_property(objects_by_index.try_emplace(replica.get_last_index(), objects).first->second == objects,
                     "log agreement", "the objects of shard {} on n{} differ from another replica's",
                     to_number(shard.id), to_number(node));
    }
  }
}

void ObjectChecker::check_final_objects(const View& view) const {
  ReplicaReader reader(*cluster_, view);
  TaskSum total;
  for (std::uint32_t index = 0; index < ModelReferences::total_count; ++index) {
    total += ModelReferences::get_total(index).read(reader).sum;
  }
  const ModelRecord incumbent = ModelReferences().incumbent.read(reader);
  const std::int64_t used_bound =
      ModelReferences().used_bound.read(reader).value.value_or(ModelRecord::worst_value);
  std::vector<std::optional<std::int64_t>> best_results;
  for (const ModelOptimization& optimization : ModelReferences().optimizations) {
    best_results.push_back(optimization.best_result.read(reader).value);
  }
  for (std::uint32_t index = 0; index < object_count && !is_overwritten_object(index); ++index) {
    const CallPointer call = make_integer_call(index, Opcode::read);
    reader.start_call(call, false);
    const std::int64_t acknowledged_value = job_->max_acknowledged_values.at(index);
    check_property(
        !reader.is_complete() || acknowledged_value == 0 ||
            (call->status == CallStatus::ok && decode<std::int64_t>(call->result) >= acknowledged_value),
        "durability", "integer {} ends below {}, which a client has seen", index, acknowledged_value);
  }
  const std::optional<std::int64_t> repeatable_operand = repetitions_.find_uncommitted_operand(reader);
  if (!reader.is_complete()) {
    return;
  }
  check_property(!repeatable_operand, "repeated update",
                 "a client has overwritten update_min({}) of a task that was rolled back",
                 repeatable_operand.value_or(0));
  const Workload& workload = cluster_->get_settings().workload;
  const std::optional<std::int64_t> optimum = find_best_solution(workload.get_all_tasks(), workload);
  for (const std::optional<std::int64_t>& best_result : best_results) {
    check_property(best_result >= optimum, "optimum", "the best result of a committed task is {}, and not {}",
                   best_result.value_or(-1), optimum.value_or(-1));
  }
  const TaskSum expected = compute_task_sum(workload.get_all_tasks());
  check_property(total == expected, "accumulators", "they hold {} of {} tasks, or the checksum differs",
                 total.count, expected.count);
  check_property(used_bound <= incumbent.value.value_or(ModelRecord::worst_value) &&
                     incumbent.witness == -incumbent.value.value_or(0),
                 "witness", "a committed task used the bound {}, but the record holds {}", used_bound,
                 incumbent.value.value_or(0));
}

void ObjectChecker::check_history() const {
  const std::optional<std::string> violation = find_linearizability_violation(
      {job_->history.begin() + static_cast<std::ptrdiff_t>(job_->first_checked_index), job_->history.end()});
  check_property(!job_->has_lost_session, "durability", "a call has failed with unknown_session");
  check_property(!violation, "linearizability", "{}", violation.value_or(""));
}

}  // namespace lifeline::detail::simulator
