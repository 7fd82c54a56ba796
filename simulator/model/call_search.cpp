#include "model/call_search.hpp"

#include <cmath>

#include "core/check.hpp"
#include "wire/hash.hpp"

namespace lifeline::detail::simulator {
namespace {

constexpr std::uint64_t fill_phase_index = 1;
/// One task of the search with accumulators in this many reads one.
constexpr std::uint64_t read_period = 100;

using ModelTable = Table<std::uint64_t, std::string>;

class ModelCounter : public GlobalRef<Accumulator<std::uint64_t>> {
 public:
  explicit ModelCounter(std::uint64_t key) : GlobalRef("counter", key) {}

  [[nodiscard]] CallPointer make_read_call() const {
    CallPointer call = make_call({.address = get_address()}, get_type_id(), Opcode::read, {});
    call->is_read_only = true;
    return call;
  }
};

}  // namespace

std::vector<std::uint64_t> CallSettings::list_task_counts(std::uint64_t task_count) const {
  if (kind == Kind::accumulators) {
    return {1, task_count, 1};
  }
  const std::uint64_t table_task_count = (key_count + keys_per_task - 1) / keys_per_task;
  return {1, table_task_count, 1, table_task_count, 1, table_task_count, 1};
}

void CallSearch::begin_phase(const Phase& phase) {
  phase_index_ = phase.index;
  tasks_ = workload_->get_phase_range(phase.index);
  unstarted_calls_ = {};
  pending_calls_.clear();
  objects_.get_access().begin_phase(phase);
}

Duration CallSearch::get_task_duration() const {
  const bool is_fill = settings_->kind == CallSettings::Kind::table && phase_index_ == fill_phase_index;
  return is_set_up() || is_fill ? thread_wakeup_delay : workload_->task_duration;
}

std::uint64_t CallSearch::draw_key(std::uint64_t seed, bool is_skewed) const {
  const std::uint64_t bits = hash_pair(seed, phase_index_);
  if (!is_skewed) {
    return bits % settings_->key_count;
  }
  const double rank = std::pow(static_cast<double>(settings_->key_count + 1), std::ldexp(bits >> 11U, -53));
  return std::min(static_cast<std::uint64_t>(rank), settings_->key_count) - 1;
}

void CallSearch::start_entry_call(std::uint64_t index) {
  static const ObjectAddress table = make_address("table");
  const bool is_insertion = phase_index_ == fill_phase_index;
  const std::uint64_t key = is_insertion ? index : draw_key(index, settings_->is_skewed);
  std::string value = std::to_string(key);
  value.resize(std::max(value.size(), settings_->value_size), ' ');
  const CallPointer call =
      make_call(make_entry_key(table, encode(key)), get_type_id<ModelTable>(),
                is_insertion ? Opcode::get_or_insert : Opcode::read, is_insertion ? encode(value) : Bytes());
  call->is_read_only = !is_insertion;
  pending_calls_.push_back({.call = call, .expected_result = encode(value)});
  objects_.get_access().start_call(call, false);
}

void CallSearch::start_accumulator_read(std::uint64_t key) {
  objects_.get_access().start_call(pending_calls_.emplace_back(ModelCounter(key).make_read_call()).call,
                                   is_set_up());
}

void CallSearch::start_accumulator_task(std::uint64_t task) {
  const std::uint64_t key = draw_key(task, true);
  if (const auto value = static_cast<std::int64_t>(key); value > objects_.get_cached_bound()) {
    objects_.propose_solution(value);
  }
  ModelCounter(key).add(objects_, std::uint64_t{1});
  if (task % read_period == 0) {
    start_accumulator_read(key);
  }
}

void CallSearch::start_task(std::uint64_t task) {
  if (settings_->kind == CallSettings::Kind::accumulators) {
    if (!is_set_up()) {
      return start_accumulator_task(task);
    }
    for (std::uint64_t key = 0; phase_index_ > 0 && key < settings_->key_count; ++key) {
      start_accumulator_read(key);
    }
  } else if (!is_set_up()) {
    const std::uint64_t first_index = (task - tasks_.begin) * settings_->keys_per_task;
    unstarted_calls_ = {first_index, std::min(first_index + settings_->keys_per_task, settings_->key_count)};
    while (start_next_call() && (settings_->is_batched || phase_index_ == fill_phase_index)) {
    }
  }
}

bool CallSearch::start_next_call() {
  if (unstarted_calls_.get_size() == 0) {
    return false;
  }
  start_entry_call(unstarted_calls_.begin++);
  return true;
}

bool CallSearch::poll_calls() {
  for (; !pending_calls_.empty() && pending_calls_.back().call->is_done != 0; pending_calls_.pop_back()) {
    const auto& [call, expected_result] = pending_calls_.back();
    check_property(!expected_result || call->status == CallStatus::cancelled ||
                       (call->status == CallStatus::ok && call->result == *expected_result),
                   "table read", "a call has the status {} or another entry than the inserted one",
                   get_status_name(call->status));
  }
  return !pending_calls_.empty();
}

}  // namespace lifeline::detail::simulator
