#include "object_access/worker_access.hpp"

#include <chrono>
#include <optional>

#include "lifeline/objects/constant.hpp"
#include "object_store/set_up_step.hpp"
#include "objects/table_messages.hpp"
#include "wire/hash.hpp"
#include "wire/user_code.hpp"

namespace lifeline::detail {
namespace {

bool has_constants = false;  // NOLINT(*-avoid-non-const-global-variables): set during static initialization.

/// Whether a task's `call` stores a value by which other tasks may prune.
bool stores_bound(const Call& call) {
  if (call.opcode == Opcode::create) {
    return is_record_type(call.type) &&
           get_value_key(call.type, call.argument) != get_value_key(call.type, {});
  }
  return call.opcode == Opcode::combine || call.opcode == Opcode::update_min ||
         call.opcode == Opcode::update_max;
}

/// Returns the error of the call whose hash `agreement` has proposed, and its detail, or `ok`.
OperationResult check_agreement(const Call& agreement, std::uint64_t call_hash) {
  if (agreement.status != CallStatus::ok) {
    return {agreement.status, agreement.result};
  }
  return {decode<std::uint64_t>(agreement.result) == call_hash ? CallStatus::ok
                                                               : CallStatus::nondeterministic_set_up};
}

/// Returns a copy of `read` to submit beside `agreement`. The later of the two completes `read`.
CallPointer make_concurrent_read(const CallPointer& read, Call& agreement, std::uint64_t call_hash) {
  struct Outcome {
    std::atomic<int> pending_count = 2;
    CallStatus read_status = CallStatus::ok;
    CallStatus agreement_status = CallStatus::ok;
    Bytes value, error_detail;
  };
  const auto outcome = std::make_shared<Outcome>();
  const auto complete_part = [read, outcome] {
    if (--outcome->pending_count == 0) {
      outcome->agreement_status == CallStatus::ok
          ? complete_call(*read, outcome->read_status, outcome->value)
          : complete_call(*read, outcome->agreement_status, outcome->error_detail);
    }
  };
  agreement.on_done = [=](const Call& agreed) {
    const OperationResult result = check_agreement(agreed, call_hash);
    outcome->agreement_status = result.status;
    outcome->error_detail = result.bytes;
    complete_part();
  };
  CallPointer copy = make_call(read->key, read->type, read->opcode, read->argument);
  copy->is_guarded_read = read->is_guarded_read;
  copy->set_up_step = read->set_up_step;
  copy->on_done = [=](Call& completed) {
    outcome->read_status = completed.status;
    outcome->value = std::move(completed.result);
    complete_part();
  };
  return copy;
}

}  // namespace

bool enable_constant_collection() noexcept {
  return has_constants = true;
}

/// While it exists, another thread may run in place of the worker.
class WorkerAccess::BlockingScope {
 public:
  explicit BlockingScope(WorkerAccess& access) : access_(&access) {
    access.is_blocking_ = true;
    if (access.wait_listener_ != nullptr) {
      access.wait_listener_->begin_blocking();
    }
  }

  BlockingScope(const BlockingScope&) = delete;
  BlockingScope& operator=(const BlockingScope&) = delete;

  ~BlockingScope() {
    WaitListener* const listener = access_->wait_listener_;
    access_->record_wait(start_time_ + (listener == nullptr ? Duration() : listener->end_blocking()));
    access_->is_blocking_ = false;
  }

 private:
  WorkerAccess* access_;
  std::chrono::steady_clock::time_point start_time_ = std::chrono::steady_clock::now();
};

void WorkerAccess::begin_phase(const Phase& phase) {
  const auto [generation, proposer, entry_generation] = gateway_->get_session(phase.index);
  // R36: the entries of tasks that were rolled back, and those that they still insert, are invisible.
  const std::uint64_t execution =
      phase.execution_number != 0 ? phase.execution_number : cache_scope_.generation + 1;
  exchange_cache_scope(
      {cache_scope_.caches, execution, entry_generation != 0 ? entry_generation : execution});
  bounds_.clear();
  constants_.clear();
  confirmations_.clear();
  next_publication_.reset();
  creations_.clear();
  generation_ = generation;
  proposer_ = proposer;
  set_up_step_count_ = wait_ns_ = 0;
  step_counts_.clear();
  agreement_ = {};
}

void WorkerAccess::set_cache_epoch(std::uint64_t cache_epoch) {
  if (std::exchange(cache_epoch_, cache_epoch) != cache_epoch) {
    exchange_cache_scope(cache_scope_);
  }
}

WorkerAccess::CacheScope WorkerAccess::exchange_cache_scope(CacheScope scope) {
  clear_caches();
  open_caches_.clear();
  return std::exchange(cache_scope_, std::move(scope));
}

Bytes WorkerAccess::take_deferred_updates() {
  Bytes batch = ObjectAccess::take_deferred_updates();
  next_publication_.reset();
  creations_.clear();
  if (confirmations_.take_updates(batch)) {
    gateway_->request_checkpoint();
  }
  return batch;
}

void WorkerAccess::announce_confirmation() {
  if (wait_listener_ != nullptr && confirmations_.is_empty()) {
    wait_listener_->end_batch();
  }
}

// R28: the initial value of a register is often neutral, and so is not provisional. An update with that value
// shows that it is not, but would have no effect. So the task first repeats the creation as a provisional
// one.
void WorkerAccess::track_creation(const CallPointer& call) {
  if (call->opcode == Opcode::create && !is_record_type(call->type)) {
    creations_.add_creation(call);
  } else if ((call->opcode == Opcode::update_min || call->opcode == Opcode::update_max) &&
             creations_.take_creation(*call, [this](const Call& creation) { wait_for_call(creation); })) {
    const CallPointer repetition = make_call(call->key, call->type, Opcode::create, call->argument);
    make_call_provisional(*repetition, *proposer_);
    gateway_->submit_call(generation_, repetition);
  }
}

/// The callbacks cannot outlive this object, because a task waits for its calls.
void WorkerAccess::track_provisional_value(Call& call) {
  if (call.is_guarded_read) {
    if (call.key.group == 0) {
      call.argument = Bytes(guarded_read_argument);
    }
    call.on_provisional = [this, &call](const Call& read, bool /*has_changed_object*/) {
      announce_confirmation();
      confirmations_.add_read(read.key.address, read.type, read.result);
      if (read.status == CallStatus::ok && read.result.empty() && is_record_type(read.type)) {
        call.status = CallStatus::not_found;
      }
    };
  } else if (call.opcode == Opcode::read && call.argument == witness_read_argument) {
    call.on_provisional = [this, phase_index = gateway_->get_phase_index()](const Call& read,
                                                                            bool /*has_changed_object*/) {
      announce_confirmation();
      confirmations_.add_witness_read(read.key.address, read.type, read.result, phase_index);
    };
  } else if (stores_bound(call)) {
    const bool is_record = is_record_type(call.type);
    if (const auto bound = bounds_.find(remove_home(call.key.address));
        call.opcode == Opcode::combine && bound != bounds_.end() && bound->second->type == call.type) {
      gateway_->add_own_record(generation_, call.key.address, *bound->second, call.argument);
    }
    make_call_provisional(call, *proposer_);
    call.on_provisional = [this, is_record](const Call& update, bool has_changed_object) {
      announce_confirmation();
      confirmations_.add_update(update.key.address, update.type, decode<ProvisionalUpdate>(update.argument),
                                has_changed_object);
      if (is_record) {
        gateway_->request_checkpoint();
      }
    };
  }
}

Bytes WorkerAccess::encode_running_task() const {
  const TaskOrigin* const origin = get_thread_role().origin;
  return origin == nullptr || origin->running_bag == nullptr ? Bytes()
                                                             : origin->running_bag->encode_running_task();
}

void WorkerAccess::track_uncommitted_update(Call& call) {
  if (call.is_read_only || !find_task_update(make_operation(call))) {
    return;
  }
  if (!next_publication_) {
    next_publication_ = {.id = hash_bytes(encode(*proposer_, gateway_->allocate_serial_number()))};
  }
  auto& [id, hashed_byte_count] = *next_publication_;
  const Bytes task = hashed_byte_count < max_hashed_byte_count ? encode_running_task() : Bytes();
  hashed_byte_count += task.size();
  call.origin = {.task_hash = task.empty() ? id : hash_bytes(task),
                 .publication_id = id,
                 .term = to_number(proposer_->term)};
  call.on_unconfirmed = [this](const Call& update, BytesView result) {
    announce_confirmation();
    confirmations_.add_unconfirmed_call(update, decode<UnconfirmedResult>(result));
  };
}

PhaseOutcome WorkerAccess::run_set_up(const Phase& phase, const std::function<PhaseOutcome()>& set_up) {
  if (!has_constants) {
    return set_up();
  }
  ConstantCollector& collector = constant_collector_.emplace(*this, phase);
  PhaseOutcome outcome = set_up();
  collector.save_registry();
  constant_collector_.reset();
  return outcome;
}

PageLookup WorkerAccess::find_paged_entry(const ObjectKey& key, TypeId type, Bytes& entry) {
  return page_reader_.find_entry(generation_, key, type, entry);
}

bool WorkerAccess::complete_from_pages(Call& call) {
  Bytes entry;
  const PageLookup lookup =
      is_entry_call(call) ? find_paged_entry(call.key, call.type, entry) : PageLookup::missing;
  if (lookup == PageLookup::missing) {
    return false;
  }
  call.entry_cache = lookup == PageLookup::repeated ? call.entry_cache : CacheHandle();
  complete_call(call, CallStatus::ok, entry);
  return true;
}

void WorkerAccess::start_call(const CallPointer& call, bool is_set_up) {
  if (!is_set_up && complete_from_pages(*call)) {
    return;
  }
  if (!is_set_up && proposer_) {
    track_creation(call);
    track_provisional_value(*call);
    track_uncommitted_update(*call);
  }
  const std::size_t argument_bytes = call->argument.size();
  is_set_up ? submit_set_up_call(call) : gateway_->submit_call(generation_, call);
  limit_pending_calls(call, argument_bytes);
}

// R223: only the shard of a call has its record, so all executions first agree on each call at one shard.
// Those agreements complete in order. Constants need none, since their content names them. An insertion may
// repeat, so it needs none either, but repeats the latest one to stay behind a call that is still waiting.
// A read has no effect, so only its result waits for the agreement.
void WorkerAccess::submit_set_up_call(const CallPointer& call) {
  const Operation operation = make_operation(*call);
  const std::uint64_t sequence = get_step_sequence(operation);
  const CallStep step{.sequence_number = ++step_counts_[sequence], .call_number = ++set_up_step_count_};
  call->set_up_step = step.pack_numbers();
  const bool is_insertion = operation.opcode == Opcode::get_or_insert;
  const std::shared_ptr<const Call> previous_call = agreement_.call.lock();
  const bool has_waiting_call = previous_call && previous_call->is_done == 0;
  if (sequence != 0 || (is_insertion && !has_waiting_call)) {
    return gateway_->submit_call(generation_, call);
  }
  if (!is_insertion) {
    ++agreement_.number;
    agreement_.call_hash = hash_pair(hash_repeated_step(operation), step.sequence_number);
  }
  agreement_.call = call;
  const std::uint64_t call_hash = agreement_.call_hash;
  const CallPointer agreement = make_call({.address = make_address("steps", constant_registry_type)},
                                          constant_registry_type, Opcode::agree_on_value, encode(call_hash));
  agreement->set_up_step = call_agreement_step_base + agreement_.number;
  if (call->opcode == Opcode::read && !has_waiting_call) {
    gateway_->submit_call(generation_, make_concurrent_read(call, *agreement, call_hash));
  } else {
    agreement->on_done = [gateway = gateway_, generation = generation_, call, call_hash](const Call& agreed) {
      const OperationResult result = check_agreement(agreed, call_hash);
      result.status == CallStatus::ok ? gateway->submit_call(generation, call)
                                      : complete_call(*call, result.status, result.bytes);
    };
  }
  gateway_->submit_call(generation_, agreement);
}

void WorkerAccess::limit_pending_calls(const CallPointer& call, std::size_t argument_bytes) {
  window_.add_call(call, argument_bytes, [this](const Call& oldest) { wait_for_call(oldest); });
}

void WorkerAccess::wait_for_call(const Call& call) {
  // Relaxed: the wait below acquires the result.
  const auto is_done = [&] { return call.is_done.load(std::memory_order_relaxed) != 0; };
  std::optional<BlockingScope> blocking_scope;
  if (!is_blocking_) {
    const auto start_time = std::chrono::steady_clock::now();
    if (wait_listener_ != nullptr) {
      wait_listener_->on_wait();
    }
    spin_waiter_.spin_until(is_done);
    record_wait(start_time);
    if (!is_done()) {
      blocking_scope.emplace(*this);
    }
  }
  call.is_done.wait(0, std::memory_order_acquire);
}

void WorkerAccess::record_wait(std::chrono::steady_clock::time_point start_time) {
  const Duration duration = std::chrono::steady_clock::now() - start_time;
  wait_ns_ += static_cast<std::uint64_t>(std::max(duration, Duration()).count());
}

const BoundCell* WorkerAccess::load_bound(ObjectAddress address, TypeId type,
                                          Bytes (*encode_empty_record)()) {
  std::shared_ptr<WorkerBound>& bound = bounds_[remove_home(address)];
  if (!bound) {
    bound = gateway_->watch_bound(generation_,
                                  {.address = address, .type = type, .record = encode_empty_record()});
  }
  if (bound->type != type) {
    throw_object_error(CallStatus::type_mismatch);
  }
  return &bound->cell;
}

Bytes WorkerAccess::get_cached_record(ObjectAddress address, RecordScope scope) {
  return gateway_->get_record(generation_, address, *bounds_.at(remove_home(address)), scope);
}

void WorkerAccess::add_own_record(ObjectAddress address, BytesView record) {
  gateway_->add_own_record(generation_, address, *bounds_.at(remove_home(address)), record);
}

void WorkerAccess::propose_record(ObjectAddress address, TypeId type, BytesView record) {
  std::optional<ProvisionalMark> mark;
  if (proposer_ && find_operation(type, Opcode::get_provisional_bound) != nullptr) {
    mark = {.proposer = *proposer_};
  }
  const BoundUpdate proposal{.address = address, .type = type, .record = Bytes(record), .mark = mark};
  const CallPointer call = gateway_->propose_record(generation_, proposal);
  if (proposal.mark || !call) {
    add_own_record(address, record);
  }
  if (proposal.mark) {
    announce_confirmation();
    confirmations_.add_update(address, type, {.operand = record}, false);
    gateway_->request_checkpoint();
  }
  if (call) {
    limit_pending_calls(call, record.size());
  }
}

const CacheHandle* WorkerAccess::load_cache(ObjectAddress address, const void* type,
                                            const CacheLayout& layout) {
  if (address.id_high == 0) {
    throw_object_error(CallStatus::null_reference);
  }
  auto& [partition, handle] = open_caches_[{address, type}];
  if (!partition) {
    const bool is_of_execution = layout.lifetime == CacheLifetime::execution;
    const bool is_of_process = layout.lifetime == CacheLifetime::process;
    NodeCaches& caches = is_of_process ? *process_caches_ : *cache_scope_.caches;
    // The generations of another scope do not tell which of these caches are unused.
    const std::uint64_t use_generation = &caches == cache_scope_.caches.get() ? cache_scope_.generation : 0;
    partition =
        caches.open_partition({address, type}, layout, use_generation, is_of_execution ? cache_epoch_ : 0);
    const std::uint64_t lasting_generation = is_of_process ? 1 : cache_scope_.entry_generation;
    handle = {.store = partition->store.get(),
              .generation = is_of_execution ? cache_scope_.generation : lasting_generation,
              .partition = partition->index};
  }
  return &handle;
}

const void* WorkerAccess::load_constant(ObjectAddress address, TypeId type, std::uint32_t chunk_count,
                                        ConstantDecoder decode_constant) {
  std::shared_ptr<const void>& value = constants_[{address, type}];
  if (!value) {
    const std::shared_ptr<ObjectGateway::Constant> constant = gateway_->get_constant({address, type});
    // The scope ends after the lock, for which the holders of all permits may be waiting. They keep their
    // permits, because further tasks would probably need the same constant.
    std::optional<BlockingScope> blocking_scope;
    const std::scoped_lock lock(constant->mutex);
    if (!constant->value) {
      blocking_scope.emplace(*this);
      const ConstantHandle handle{
          .id_high = address.id_high, .id_low = address.id_low, .chunk_count = chunk_count};
      ConstantReader reader(*this, handle, Opcode::read_constant);
      constant->value = decode_constant(reader);
    }
    value = constant->value;
  }
  return value.get();
}

}  // namespace lifeline::detail
