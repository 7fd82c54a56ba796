#include "node/search_agreement.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

namespace lifeline::detail {
namespace {

/// Whether `reader` has read, and left unchanged, what `writer` has stored in place of an outdated cache.
bool has_loaded_cache(const SearchFile& reader, const SearchFile& writer) {
  return reader.contents_hash == writer.final_hash && reader.final_hash == writer.final_hash;
}

/// A file that both nodes have looked up must be equal, or missing on both. A node that has read fewer files
/// of a name and misses none has not looked up the others.
bool are_conflicting(const SearchFile& left, const SearchFile& right) {
  return left.name == right.name && left.contents_hash != right.contents_hash &&
         (left.read_count == right.read_count ||
          (left.read_count < right.read_count ? left : right).is_missing) &&
         !has_loaded_cache(left, right) && !has_loaded_cache(right, left);
}

/// Returns why a node with `own` must not run the tasks of `job`, if so.
std::optional<std::string> find_difference(const SearchFingerprint& own, const SearchFingerprint& job) {
  if (const auto file = std::ranges::find_first_of(own.files, job.files, are_conflicting);
      file != own.files.end()) {
    return fmt::format(
        "`make_search` opens the file `{}` (without directory and digits), which differs from that of the "
        "job's first node, or is missing on one of the two",
        file->name);
  }
  if (own.hash != job.hash) {
    return fmt::format(
        "the data that it derives from the problem, in `make_search` or in static initializers, has the "
        "fingerprint {:016x}, and that of the job has {:016x}. A file or an environment variable that "
        "`make_search` reads may differ, or it may leave a field or an element uninitialized. Functions "
        "such as `sin` and `exp` round differently on other processors and with other versions of libm",
        own.hash, job.hash);
  }
  return std::nullopt;
}

}  // namespace

void SearchAgreement::set_own_fingerprint(SearchFingerprint fingerprint) {
  const std::scoped_lock lock(mutex_);
  own_fingerprint_ = std::move(fingerprint);
  compare_fingerprints();
}

void SearchAgreement::wait_for_agreement() {
  std::unique_lock lock(mutex_);
  if (!is_agreed_) {
    callbacks_.wake_network_thread();
    condition_.wait(lock, [this] { return is_agreed_; });
  }
}

bool SearchAgreement::is_agreed() const {
  const std::scoped_lock lock(mutex_);
  return is_agreed_;
}

std::optional<SearchFingerprint> SearchAgreement::set_job_fingerprint(std::optional<std::uint64_t> hash,
                                                                      const SearchFiles& files) {
  const std::scoped_lock lock(mutex_);
  if (!hash) {
    job_fingerprint_.reset();
    is_agreed_ = false;
    return own_fingerprint_;
  }
  if (!job_fingerprint_ || job_fingerprint_->hash != *hash || job_fingerprint_->files != files) {
    job_fingerprint_ = {.hash = *hash, .files = files};
    compare_fingerprints();
  }
  return std::nullopt;
}

/// Requires a lock on `mutex_`.
void SearchAgreement::compare_fingerprints() {
  if (!own_fingerprint_ || !job_fingerprint_) {
    return;
  }
  const std::optional<std::string> difference = find_difference(*own_fingerprint_, *job_fingerprint_);
  is_agreed_ = !difference;
  if (!difference) {
    condition_.notify_all();
  } else if (!refusal_) {
    refusal_ = fmt::format(
        "refused: this node computes differently from the job: {}. Derive the data in `validate` and keep "
        "it in the problem, so that all nodes receive one copy. If the difference cannot affect the "
        "result, return only what can from a member `get_derived_data()`",
        *difference);
    callbacks_.leave_job();
  }
}

std::optional<std::string> SearchAgreement::get_refusal() const {
  const std::scoped_lock lock(mutex_);
  return refusal_;
}

}  // namespace lifeline::detail
