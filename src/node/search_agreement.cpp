#include "node/search_agreement.hpp"

#include <fmt/format.h>

#include <utility>

namespace lifeline::detail {
namespace {

bool are_compatible(std::uint64_t left, std::uint64_t right) {
  const bool have_equal_names = ((left ^ right) & file_names_mask) == 0;
  return ((left ^ right) & (have_equal_names ? UINT64_MAX : ~file_fingerprint_mask)) == 0;
}

}  // namespace

void SearchAgreement::wait_for_agreement(std::uint64_t fingerprint) {
  std::unique_lock lock(mutex_);
  own_fingerprint_ = fingerprint;
  if (job_fingerprint_ != fingerprint) {
    callbacks_.wake_network_thread();
  }
  condition_.wait(lock, [&] { return job_fingerprint_ && are_compatible(*job_fingerprint_, fingerprint); });
}

std::optional<std::uint64_t> SearchAgreement::set_job_fingerprint(std::optional<std::uint64_t> fingerprint) {
  const std::scoped_lock lock(mutex_);
  if (std::exchange(job_fingerprint_, fingerprint) != fingerprint) {
    condition_.notify_all();
  }
  if (fingerprint && own_fingerprint_ && !are_compatible(*fingerprint, *own_fingerprint_) && !refusal_) {
    refusal_ = fmt::format(
        "refused: this node computes differently from the job: the data that it derives from the problem, in "
        "`make_search` or in static initializers, has the fingerprint {:016x}, and that of the job has "
        "{:016x}. "
        "A file or an environment variable that `make_search` reads may differ. Functions such as `sin` and "
        "`exp` round differently on "
        "other processors and with other versions of "
        "libm. Derive the data in `validate` and keep it in the problem, so that all nodes receive one copy. "
        "If "
        "the difference cannot affect the result, return only what can from a member `get_derived_data()`",
        *own_fingerprint_, *fingerprint);
    callbacks_.leave_job();
  }
  return fingerprint ? std::nullopt : own_fingerprint_;
}

std::optional<std::string> SearchAgreement::get_refusal() const {
  const std::scoped_lock lock(mutex_);
  return refusal_;
}

}  // namespace lifeline::detail
