#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <variant>

#include "os/static_variables.hpp"

namespace lifeline::detail {

/// Finds a `make_search` that changes a static variable, which all instances would share. One must exist on
/// the thread that constructs a ProblemRole::sample_instance.
class InstanceVerification {
 public:
  InstanceVerification();
  InstanceVerification(const InstanceVerification&) = delete;
  InstanceVerification& operator=(const InstanceVerification&) = delete;
  ~InstanceVerification();

  /// Precedes each `make_search` of a sample, unless its problem has declared that it sets no variable.
  void begin_verification();
  [[nodiscard]] bool is_required() const { return values_.has_value(); }

  /// The problem has declared `ignore_task_writes`.
  void waive_verification() { is_waived_ = true; }
  [[nodiscard]] bool is_waived() const { return is_waived_; }

  /// Throws InputError if a variable may have changed since the first begin_verification().
  void verify_variables() const;

  /// `marker` is what the declaration must list to waive the failed check.
  [[noreturn]] static void refuse_instances(std::string_view cause, std::string_view marker = {});

 private:
  std::optional<std::variant<StaticVariables, std::string>> values_;  ///< Or why they are unknown.
  bool is_waived_ = false;
};

/// From now on, a `make_search` on the calling thread throws InputError if it changes a thread_local
/// variable. The other threads that share the search would lack that value.
void enable_thread_local_check();

/// Counts a call of `mmap` with a file, while the thread has an InstanceVerification.
void note_file_mapping();

/// Returns how often the calling thread has read or mapped a file.
std::uint64_t count_file_accesses();

}  // namespace lifeline::detail
