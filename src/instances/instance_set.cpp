#include "instances/instance_set.hpp"

#include <fmt/format.h>

#include "os/system.hpp"
#include "program/generator_states.hpp"
#include "program/instance_verification.hpp"
#include "program/search_fingerprint.hpp"
#include "wire/hash.hpp"

namespace lifeline::detail {
namespace {

/// Workers alternate between the chunks of the instances that have spread, and `make_search` may be slow.
constexpr std::size_t max_recent_program_count = 32;

/// Every node spends up to this much CPU time on the verification before it joins.
constexpr std::chrono::seconds max_verification_duration{10};

}  // namespace

std::string describe_instance_conflict(std::string_view feature) {
  return fmt::format("{} does not support a search with {}; run it as a job of its own", instances_option,
                     feature);
}

InstanceSet::InstanceSet(std::shared_ptr<const Program> prototype, BytesView problem)
    : prototype_(std::move(prototype)),
      list_(InstanceList::decode_list(problem)),
      problem_hash_(hash_bytes(problem)),
      has_one_search_per_process_(!prototype_->get_template_command().empty()) {}

void InstanceSet::verify_samples() const {
  const std::scoped_lock sample_lock(sample_mutex_);
  if (find_fingerprint()) {
    return;
  }
  InstanceVerification verification;  // NOLINT(misc-const-correctness): `make_search` begins it.
  std::uint64_t fingerprint = problem_hash_;
  for (const InstanceIndex index : std::set{InstanceIndex{0}, get_count() - 1}) {
    fingerprint =
        combine_search_fingerprints(fingerprint, compute_fingerprint(index, ProblemRole::sample_instance));
    verification.verify_variables();
  }
  // An interpreter imports its modules, and gives each instance a search of its own.
  const bool reads_files = !has_one_search_per_process_ && get_count() > 2 && does_make_search_read();
  if (verification.is_required() || reads_files) {
    fingerprint = combine_search_fingerprints(fingerprint, verify_other_instances(verification, reads_files));
  }
  if (!verification.is_waived() && !has_one_search_per_process_ && get_count() > 1) {
    task_write_detector_.emplace(find_constant_tables(
        get_count(), [this](InstanceIndex index) { return make_program(index, ProblemRole::instance); }));
  }
  const std::scoped_lock lock(mutex_);
  fingerprint_ = fingerprint;
}

// The first construction has made the reads that libraries make once, which differ between machines.
bool InstanceSet::does_make_search_read() const {
  const std::uint64_t first_count = count_file_accesses();
  const std::uint64_t second_count = count_file_accesses();
  std::ignore = compute_fingerprint(0, ProblemRole::instance);
  return count_file_accesses() - second_count > second_count - first_count;
}

// Later, the writes of `make_search` could not be told from those of running tasks, and only one node would
// read the files of most instances.
std::uint64_t InstanceSet::verify_other_instances(const InstanceVerification& verification,
                                                  bool reads_files) const {
  std::uint64_t fingerprint = 0;
  const Duration deadline = get_thread_cpu_time() + max_verification_duration;
  for (InstanceIndex index = 1; index + 1 < get_count(); ++index) {
    if (get_thread_cpu_time() > deadline) {
      const std::string cause = fmt::format("{} s of `make_search` have verified only {} of the {} instances",
                                            max_verification_duration.count(), index + 1, get_count());
      if (reads_files) {
        throw InputError(
            fmt::format("{}: every node must compare the files that `make_search` reads, and {}. Read them "
                        "with `add_file`, "
                        "which sends their contents to the nodes",
                        instances_option, cause));
      }
      InstanceVerification::refuse_instances(cause);
    }
    fingerprint = combine_search_fingerprints(fingerprint, compute_fingerprint(index, ProblemRole::instance));
    verification.verify_variables();
  }
  return fingerprint;
}

bool InstanceSet::needs_instance_threads() const {
  return task_write_detector_ && StaticVariables::has_thread_local_variables();
}

void InstanceSet::verify_task_writes() const {
  if (task_write_detector_) {
    task_write_detector_->verify_variables();
  }
}

std::uint64_t InstanceSet::compute_fingerprint(InstanceIndex index, ProblemRole role) const {
  const std::shared_ptr<const Program> program = make_program(index, role);
  try {
    construct_search(index, *program);
  } catch (...) {
    return 0;  // The instance fails alone. A node on which only this has happened is refused.
  }
  return program->get_search_fingerprint().value();
}

std::optional<std::uint64_t> InstanceSet::find_fingerprint() const {
  const std::scoped_lock lock(mutex_);
  return fingerprint_;
}

std::shared_ptr<const Program> InstanceSet::acquire_program(InstanceIndex index, bool is_recurring) const {
  std::shared_ptr<const Program> program = find_or_make_program(index, is_recurring);
  construct_search(index, *program);
  if (const char* const feature = program->find_instance_conflict()) {
    throw InputError(describe_instance_conflict(feature));
  }
  return program;
}

// Each instance draws the numbers that it would draw as a job of its own.
void InstanceSet::construct_search(InstanceIndex index, const Program& program) const {
  const ExclusiveDraws draws([this] { restore_or_store_states(initial_generator_states_); });
  program.construct_search();
  if (draws.has_call()) {
    const std::scoped_lock lock(mutex_);
    if (programs_.contains(index)) {
      generator_states_[index] = encode_generator_states(true, true);
    }
  }
}

void InstanceSet::call_make_root(InstanceIndex index, const std::function<void()>& make_root) const {
  const ExclusiveDraws draws([&] {
    const std::scoped_lock lock(mutex_);
    const auto entry = generator_states_.find(index);
    restore_or_store_states(entry != generator_states_.end() ? entry->second : initial_generator_states_);
  });
  make_root();
}

bool InstanceSet::needs_root_call(InstanceIndex index) const {
  if (!needs_instance_threads()) {
    return false;
  }
  const std::scoped_lock lock(mutex_);
  return !pure_root_indices_.contains(index);
}

bool InstanceSet::load_root(InstanceIndex index, WorkerBag& bag) const {
  const StaticVariables values = StaticVariables::record_thread_values();
  call_make_root(index, [&] { bag.load_chunk({}); });
  if (values.find_changed_variable()) {
    return true;
  }
  const std::scoped_lock lock(mutex_);
  pure_root_indices_.insert(index);
  return false;
}

bool InstanceSet::has_program(InstanceIndex index) const {
  const std::scoped_lock lock(mutex_);
  const auto entry = programs_.find(index);
  return entry != programs_.end() && !entry->second.expired();
}

std::shared_ptr<Program> InstanceSet::make_program(InstanceIndex index, ProblemRole role) const {
  std::shared_ptr<Program> program = prototype_->make_instance_program(role);
  program->load_problem(list_.get_problem(index));
  return program;
}

std::shared_ptr<const Program> InstanceSet::find_or_make_program(InstanceIndex index,
                                                                 bool is_recurring) const {
  std::shared_ptr<const Program> evicted_program;  // Its destructor runs after the unlock.
  const std::scoped_lock lock(mutex_);
  if (has_one_search_per_process_ && !programs_.contains(index)) {
    programs_.clear();
  } else if (programs_.size() >= purge_size_) {
    std::erase_if(programs_, [](const auto& entry) { return entry.second.expired(); });
    std::erase_if(generator_states_, [this](const auto& entry) { return !programs_.contains(entry.first); });
    std::erase_if(pure_root_indices_, [this](InstanceIndex entry) { return !programs_.contains(entry); });
    purge_size_ = (2 * programs_.size()) + 1;
  }
  std::shared_ptr<const Program> program = programs_[index].lock();
  if (!program) {
    programs_[index] = program = make_program(index, ProblemRole::instance);
  }
  if (is_recurring) {
    std::erase(recent_programs_, program);
    recent_programs_.push_back(program);
    if (recent_programs_.size() > (has_one_search_per_process_ ? 1 : max_recent_program_count)) {
      evicted_program = std::move(recent_programs_.front());
      recent_programs_.pop_front();
    }
  }
  return program;
}

}  // namespace lifeline::detail
