#pragma once

#include <condition_variable>
#include <cstdint>
#include <functional>
#include <mutex>
#include <optional>
#include <string>

#include "membership/search_file.hpp"

namespace lifeline::detail {

struct SearchFingerprint {
  std::uint64_t hash = 0;
  SearchFiles files;
};

/// Keeps a process from using its search until the job has the same fingerprint of it. The first fingerprint
/// that a member reports becomes the job's. Thread-safe.
class SearchAgreement {
 public:
  struct Callbacks {
    std::function<void()> wake_network_thread;
    std::function<void()> leave_job;  ///< The fingerprints differ.
  };

  explicit SearchAgreement(Callbacks callbacks) : callbacks_(std::move(callbacks)) {}

  void set_own_fingerprint(SearchFingerprint fingerprint);

  /// For threads that run user code. Never returns if the job has another fingerprint.
  void wait_for_agreement();
  [[nodiscard]] bool is_agreed() const;

  /// Takes the fingerprint of the current view. If that has none, returns the one to report, if any.
  std::optional<SearchFingerprint> set_job_fingerprint(std::optional<std::uint64_t> hash,
                                                       const SearchFiles& files);

  /// Returns an error message once `leave_job` has been called.
  [[nodiscard]] std::optional<std::string> get_refusal() const;

 private:
  void compare_fingerprints();

  Callbacks callbacks_;
  mutable std::mutex mutex_;
  std::condition_variable condition_;
  std::optional<SearchFingerprint> own_fingerprint_;
  std::optional<SearchFingerprint> job_fingerprint_;
  bool is_agreed_ = false;
  std::optional<std::string> refusal_;
};

}  // namespace lifeline::detail
