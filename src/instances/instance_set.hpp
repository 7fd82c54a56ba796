#pragma once

#include <deque>
#include <map>
#include <memory>
#include <mutex>
#include <set>

#include "instances/instance_list.hpp"
#include "instances/task_write_detector.hpp"
#include "lifeline/detail/program.hpp"

namespace lifeline::detail {

class InstanceVerification;

/// Returns the error for a search with `feature`, which an instance cannot have.
std::string describe_instance_conflict(std::string_view feature);

/// The programs of a job's instances in one process, each of which is constructed on demand. Thread-safe.
class InstanceSet {
 public:
  /// `prototype` needs no problem.
  InstanceSet(std::shared_ptr<const Program> prototype, BytesView problem);

  [[nodiscard]] InstanceIndex get_count() const { return list_.get_count(); }
  [[nodiscard]] const std::shared_ptr<const Program>& get_prototype() const { return prototype_; }

  /// Constructs the sample instances, before any task. Throws InputError if any instance sets static
  /// variables.
  void verify_samples() const;
  /// Empty until verify_samples() has returned.
  [[nodiscard]] std::optional<std::uint64_t> find_fingerprint() const;

  /// Whether each instance needs an InstanceThread. Like the next function, it requires verify_samples().
  [[nodiscard]] bool needs_instance_threads() const;
  /// Throws InputError if a task has changed a static variable.
  void verify_task_writes() const;

  /// Returns the program with its search. Throws the exception of `make_search`, or InputError if the search
  /// cannot be an instance. If `is_recurring`, the program stays for a while after its last use.
  [[nodiscard]] std::shared_ptr<const Program> acquire_program(InstanceIndex index, bool is_recurring) const;

  /// Calls `make_root` with the states of `rand` and `drand48` that the instance's `make_search` has left.
  /// The caller must hold its program.
  void call_make_root(InstanceIndex index, const std::function<void()>& make_root) const;

  /// Whether a new InstanceThread must call load_root() before it runs other code of the instance.
  [[nodiscard]] bool needs_root_call(InstanceIndex index) const;
  /// Loads the root into `bag`, on a new InstanceThread. Returns whether that has changed a thread_local
  /// variable. It never has in a space with moves, whose bag calls `make_root` later.
  bool load_root(InstanceIndex index, WorkerBag& bag) const;

  /// Whether this process has the program of the instance, or is constructing it.
  [[nodiscard]] bool has_program(InstanceIndex index) const;

 private:
  [[nodiscard]] std::shared_ptr<Program> make_program(InstanceIndex index, ProblemRole role) const;
  [[nodiscard]] std::uint64_t compute_fingerprint(InstanceIndex index, ProblemRole role) const;
  void construct_search(InstanceIndex index, const Program& program) const;
  [[nodiscard]] bool does_make_search_read() const;
  /// Returns the hash of their fingerprints.
  [[nodiscard]] std::uint64_t verify_other_instances(const InstanceVerification& verification,
                                                     bool reads_files) const;
  [[nodiscard]] std::shared_ptr<const Program> find_or_make_program(InstanceIndex index,
                                                                    bool is_recurring) const;

  std::shared_ptr<const Program> prototype_;
  InstanceList list_;
  std::uint64_t problem_hash_;
  /// The `make_search` of a program with an interpreter as its template replaces the process's only search.
  bool has_one_search_per_process_;

  mutable std::mutex sample_mutex_;
  mutable std::optional<TaskWriteDetector> task_write_detector_;  ///< Set before `fingerprint_`.
  mutable Bytes initial_generator_states_;                        ///< Guarded by ExclusiveDraws.
  mutable std::mutex mutex_;  ///< Guards the fields below. No user code runs under it.
  mutable std::optional<std::uint64_t> fingerprint_;
  mutable std::map<InstanceIndex, std::weak_ptr<const Program>> programs_;
  mutable std::map<InstanceIndex, Bytes> generator_states_;  ///< Of those whose `make_search` has used one.
  mutable std::set<InstanceIndex> pure_root_indices_;  ///< Those for which load_root() has returned false.
  mutable std::size_t purge_size_ = 0;  ///< The size of `programs_` at which its expired entries are erased.
  mutable std::deque<std::shared_ptr<const Program>> recent_programs_;
};

}  // namespace lifeline::detail
