#include "checkers/table_checker.hpp"

#include "core/check.hpp"
#include "object_store/object_machine.hpp"

namespace lifeline::detail::simulator {
namespace {

constexpr std::size_t max_call_count = 12'000;
constexpr std::uint64_t key_count = 300;
constexpr std::size_t calls_per_task = 4;

/// The id of the incarnation, and a unique number.
using EntryValue = std::pair<std::uint64_t, std::uint64_t>;

CallPointer make_table_call(const ObjectAddress& table, std::uint64_t key, Opcode opcode,
                            Bytes argument = {}) {
  return make_call(make_entry_key(table, encode(key)), get_type_id<Table<std::uint64_t, EntryValue>>(),
                   opcode, std::move(argument));
}

}  // namespace

TableChecker::TableChecker(Cluster& cluster, Duration interval) : cluster_(&cluster), interval_(interval) {
  tables_ = {make_incarnation(), make_incarnation()};
  start_operations();
}

// A restart takes back entries, so each run has its own tables.
std::shared_ptr<TableChecker::Incarnation> TableChecker::make_incarnation(
    std::optional<ObjectAddress> address) {
  const std::uint64_t id = ++serial_number_;
  return std::make_shared<Incarnation>(Incarnation{
      .address = address.value_or(make_address(encode(cluster_->get_settings().seed, id))), .id = id});
}

// Real set-up code ends its phase only after its `destroy`. If this phase has ended earlier, the state of
// that table is undefined, and another one replaces it.
void TableChecker::begin_phase(std::uint64_t phase_index) {
  std::shared_ptr<Incarnation>& destroyed_table = tables_.at((phase_index_ + 1) % 2);
  if (destruction_ == Destruction::running) {
    destroyed_table = make_incarnation();
  } else if (destruction_ == Destruction::complete) {
    destroyed_table = make_incarnation(destroyed_table->address);
  }
  phase_index_ = phase_index;
  incarnations_[phase_index] = tables_.at(phase_index % 2);
  destruction_ = cluster_->get_random().draw_boolean(0.6) ? Destruction::due : Destruction::skipped;
}

void TableChecker::start_destruction(Process& process) {
  destruction_ = Destruction::running;
  const CallPointer call =
      make_table_call(tables_.at((phase_index_ + 1) % 2)->address, 0, Opcode::destroy_group);
  call->on_done = [this, phase_index = phase_index_](const Call& completed) {
    if (completed.status == CallStatus::ok && cluster_->get_latest_view().phase.index == phase_index) {
      destruction_ = Destruction::complete;
    }
  };
  process.get_objects().get_access().start_call(call, true);
}

void TableChecker::start_operations() {
  Random& random = cluster_->get_random();
  const std::vector<Process*>& processes = cluster_->get_live_processes();
  Process* const process = processes.empty() ? nullptr : processes[random.draw_bits() % processes.size()];
  if (process != nullptr && process->get_state() == ProcessState::running && process->get_node().get_view() &&
      process->get_workers().get_load().busy_worker_count > 0 && call_count_ < max_call_count) {
    if (const std::uint64_t latest_index = cluster_->get_latest_view().phase.index;
        !incarnations_.contains(latest_index)) {
      begin_phase(latest_index);
    }
    const std::uint64_t phase_index = process->get_node().get_view()->phase.index;
    if (phase_index == phase_index_ && destruction_ == Destruction::due) {
      start_destruction(*process);
    }
    for (std::size_t index = 0; index < calls_per_task && incarnations_.contains(phase_index); ++index) {
      start_entry_call(*process, phase_index, random.draw_bits() % key_count,
                       random.draw_boolean(0.25) ? Opcode::get_or_insert : Opcode::read);
    }
  }
  cluster_->get_events().schedule_after(random.draw_duration(0s, 2 * interval_),
                                        [this] { start_operations(); });
}

void TableChecker::start_entry_call(Process& process, std::uint64_t phase_index, std::uint64_t key,
                                    Opcode opcode) {
  const Incarnation& table = *incarnations_.at(phase_index);
  const CallPointer call =
      make_table_call(table.address, key, opcode,
                      opcode == Opcode::read ? Bytes() : encode(EntryValue(table.id, ++serial_number_)));
  call->on_done = [this, phase_index, key,
                   was_seen = table.seen_entries.contains(key)](const Call& completed) {
    if (completed.status != CallStatus::cancelled) {
      check_result(completed, phase_index, key, was_seen);
    }
  };
  ++call_count_;
  process.get_objects().get_access().start_call(call, false);
}

void TableChecker::check_result(const Call& call, std::uint64_t phase_index, std::uint64_t key,
                                bool was_seen) {
  if (call.status != CallStatus::ok) {
    check_property(call.status == CallStatus::not_found && call.opcode == Opcode::read && !was_seen,
                   "table read", "key {} gives {} in phase {}, after a task has got its entry", key,
                   get_status_name(call.status), phase_index);
    return;
  }
  Incarnation& table = *incarnations_.at(phase_index);
  check_property(decode<EntryValue>(call.result).first == table.id, "table read",
                 "key {} has an entry in phase {} that `destroy` has removed", key, phase_index);
  const auto [entry, is_new] = table.seen_entries.try_emplace(key, call.result);
  check_property(entry->second == call.result, "table read", "key {} has two values in phase {}", key,
                 phase_index);
  if (is_new) {  // A node is in the middle of its step.
    cluster_->get_events().schedule_after(
        0s, [this, entry_key = call.key, phase_index] { check_replicas(entry_key, phase_index); });
  }
}

void TableChecker::check_replicas(const ObjectKey& key, std::uint64_t phase_index) const {
  const View& view = cluster_->get_latest_view();
  if (view.phase.index != phase_index) {
    return;
  }
  const RoutingTable routes = make_routing_table(view, cluster_->get_settings().job.object_shard_count);
  const ShardId shard = routes.routes.at(routes.find_shard_index(key.address).value()).shard;
  for (const NodeId node : view.get_shard(shard).replicas) {
    Process& process = cluster_->get_process(node);
    if (process.is_alive() && process.get_id() == node && process.get_node().get_replicas().contains(shard)) {
      process.get_executor().run_jobs();
      auto& machine =
          dynamic_cast<ObjectMachine&>(process.get_node().get_replicas().at(shard)->get_machine());
      const ObjectTable* table = machine.get_state().get_store().find_table(key.group);
      check_property(table != nullptr && table->find_object(key.address), "table read",
                     "a task has got an entry that node {} lacks in shard {}", to_number(node),
                     to_number(shard));
    }
  }
}

}  // namespace lifeline::detail::simulator
