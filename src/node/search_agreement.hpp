#pragma once

#include <condition_variable>
#include <cstdint>
#include <functional>
#include <mutex>
#include <optional>
#include <string>

namespace lifeline::detail {

/// These bits of a search's fingerprint cover the names and the contents of the files that `make_search` has
/// read. The contents are compared only if the names are equal, since one node may compute a table that the
/// others load.
inline constexpr std::uint64_t file_names_mask = 0xFFFF'0000;
inline constexpr std::uint64_t file_contents_mask = 0xFFFF;
inline constexpr std::uint64_t file_fingerprint_mask = file_names_mask | file_contents_mask;

/// Keeps a process from using its search until the job has the same fingerprint of it. The first fingerprint
/// that a member reports becomes the job's. Thread-safe.
class SearchAgreement {
 public:
  struct Callbacks {
    std::function<void()> wake_network_thread;
    std::function<void()> leave_job;  ///< The fingerprints differ.
  };

  explicit SearchAgreement(Callbacks callbacks) : callbacks_(std::move(callbacks)) {}

  /// For threads that run user code. Never returns if the job has another fingerprint.
  void wait_for_agreement(std::uint64_t fingerprint);

  /// Takes the fingerprint of the current view. If that has none, returns the one to report, if any.
  std::optional<std::uint64_t> set_job_fingerprint(std::optional<std::uint64_t> fingerprint);

  /// Returns an error message once `leave_job` has been called.
  [[nodiscard]] std::optional<std::string> get_refusal() const;

 private:
  Callbacks callbacks_;
  mutable std::mutex mutex_;
  std::condition_variable condition_;
  std::optional<std::uint64_t> own_fingerprint_;
  std::optional<std::uint64_t> job_fingerprint_;
  std::optional<std::string> refusal_;
};

}  // namespace lifeline::detail
