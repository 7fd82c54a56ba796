#pragma once

#include "lifeline/global_ref.hpp"
#include "scenario.hpp"

namespace lifeline::detail::simulator {

/// Submits the asynchronous operations of typed references as a client, or as a task of a process.
class AsyncCaller final : public CallExecutor {
 public:
  explicit AsyncCaller(ModelClient& client)
      : submit_call_([&client](const CallPointer& call) { client.submit_call(call); }) {}
  explicit AsyncCaller(Process& process)
      : submit_call_([&process](const CallPointer& call) {
          process.get_objects().get_access().start_call(call, false);
        }) {}

  void start_call(const CallPointer& call, bool /*is_set_up*/) override {
    submit_call_(calls_.emplace_back(call));
  }

  void wait_for_call(const Call& /*call*/) override {}
  CallExecutor& get_executor() { return *this; }

  [[nodiscard]] std::ptrdiff_t count_acknowledged_calls() const {
    return std::ranges::count_if(
        calls_, [](const CallPointer& call) { return call->is_done != 0 && is_success(call->status); });
  }

 private:
  std::function<void(const CallPointer&)> submit_call_;
  std::vector<CallPointer> calls_;
};

/// A scenario with a client that operates on integers, which it names by index.
class ClientScenario : public Scenario {
 protected:
  static constexpr std::size_t counter_count = 32;

  ClientScenario() {
    get_settings().workload.uses_objects = true;
    get_settings().job.object_shard_count = 4;
  }

  static CallPointer make_integer_call(std::size_t index, Opcode opcode, Bytes argument = {}) {
    return make_call({.address = make_address(encode(index))}, get_type_id<Register<std::int64_t>>(), opcode,
                     std::move(argument));
  }

  CallPointer start_call(std::size_t index, Opcode opcode, Bytes argument = {}, NodeId home = NodeId::none) {
    CallPointer call = make_integer_call(index, opcode, std::move(argument));
    call->home_node_id = to_number(home);
    get_objects().get_client().submit_call(call);
    return call;
  }

  Bytes wait_for_result(const CallPointer& call) {
    wait_until([&] { return call->is_done != 0; });
    EXPECT_EQ(call->status, CallStatus::ok);
    return call->result;
  }

  Bytes run_call(std::size_t index, Opcode opcode, Bytes argument = {}, NodeId home = NodeId::none) {
    return wait_for_result(start_call(index, opcode, std::move(argument), home));
  }

  /// Runs `call` as set-up code or a task would.
  Bytes run_job_call(const CallPointer& call) {
    get_coordinator().get_objects().get_access().start_call(call, false);
    return wait_for_result(call);
  }

  /// Whether `call` is unanswered after two more seconds.
  bool stays_pending(const CallPointer& call) {
    return !get_cluster().run_until([&] { return call->is_done != 0; }, 2s);
  }

  DiskConditions& get_disk() { return get_directory().get_conditions(); }

  /// Every fourth counter has a chosen home.
  void create_counters() {
    for (std::size_t index = 0; index < counter_count; ++index) {
      run_call(index, Opcode::create, encode(count_),
               index % 4 == 0 ? get_view().members.back().id : NodeId::none);
    }
  }

  /// Fails unless each counter holds every earlier increment once.
  void increment_counters() {
    for (std::size_t index = 0; index < counter_count; ++index) {
      ASSERT_EQ(run_call(index, Opcode::fetch_add, encode(std::int64_t{1})), encode(count_));
    }
    ++count_;
  }

  void save_snapshot() {
    const SnapshotId previous = get_view().recovery.saved_snapshot;
    get_coordinator().apply_input([](Node& node) { node.request_snapshot(); });
    increment_counters();
    wait_until([&] { return get_view().recovery.saved_snapshot > previous; });
  }

 private:
  std::int64_t count_ = 0;
};

}  // namespace lifeline::detail::simulator
