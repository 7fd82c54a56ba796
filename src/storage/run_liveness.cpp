// R64: A run's silence counts only while its observer runs and can itself write to the job directory. Without
// it, a full disk or a pause of all processes makes a waiting node end a healthy run.
#include "storage/run_liveness.hpp"

#include <algorithm>
#include <utility>

#include "os/files.hpp"

namespace lifeline::detail {

std::optional<Duration> get_start_timeout(const std::optional<RunContacts>& contacts,
                                          unsigned failed_start_count) {
  using std::chrono::milliseconds;
  constexpr Duration min_start_timeout = 3 * contact_refresh_interval;
  constexpr unsigned max_doubling_count = 8;
  const RunContacts known = contacts.value_or(RunContacts{.start_age_ms = 0});
  if (!known.start_age_ms) {
    return std::nullopt;
  }
  // A run that has become able to evict its founder meanwhile does so within these 1.5 leases.
  return std::max<Duration>({min_start_timeout * (1U << std::min(failed_start_count, max_doubling_count)),
                             milliseconds(known.lease_ms) * 3 / 2, milliseconds(*known.start_age_ms)});
}

WriteTest run_write_test(const JobDirectory& directory, std::uint32_t run_number) {
  try {
    const std::filesystem::path run_path = directory.get_run_path(run_number);
    // An NFS 3 client can list a run, and still cache its absence until the job directory changes again.
    if (!has_shared_file(run_path)) {
      sync_path(directory.get_path());
    }
    check_write_access(run_path);
    return {};
  } catch (const std::system_error& error) {
    return {.error = error.what()};
  }
}

void RunLiveness::observe_contacts(const std::optional<RunContacts>& contacts, Time read_time, Time now,
                                   std::optional<Time> last_answer_time) {
  if (!change_time_ || contacts != contacts_) {
    min_refresh_time_ = change_time_ ? std::optional(last_read_time_) : std::nullopt;
    change_time_ = now;
    contacts_ = contacts;
    file_silence_ = {};
    reset_silence();
  }
  if (last_answer_time > last_answer_time_) {
    last_answer_time_ = last_answer_time;
    reset_silence();
  }
  const auto get_observed_time = [&](Time start_time) {
    return std::clamp<Duration>(read_time - std::max(start_time, last_read_time_), {},
                                max_observation_interval);
  };
  file_silence_ += get_observed_time(*change_time_);
  silence_ += get_observed_time(std::max(*change_time_, last_answer_time_.value_or(Time{})));
  last_read_time_ = read_time;
}

void RunLiveness::observe_write_test(WriteTest test) {
  write_test_ = std::move(test);
  if (write_test_.error) {
    reset_silence();
  } else if (needs_write_test()) {
    tested_silence_ = silence_;
  }
}

void RunLiveness::record_quorum_loss(std::optional<RunContacts> outage_contacts) {
  has_lost_quorum_ = true;
  outage_contacts_ = std::move(outage_contacts);
}

/// If the writer crashes, the refreshes resume after its eviction, which takes a lease and a takeover.
Duration RunLiveness::get_stale_timeout() const {
  const Duration lease = std::chrono::milliseconds(contacts_ ? contacts_->lease_ms : 0);
  return std::max(min_stale_timeout, lease * 5 / 2);
}

Duration RunLiveness::get_recovery_timeout(Duration default_recovery_timeout) const {
  if (!contacts_) {
    return default_recovery_timeout;
  }
  // Any other file shows that the run has had a quorum since, on the other side of a partition.
  if (has_lost_quorum_ && (contacts_->lacks_quorum || contacts_ == outage_contacts_)) {
    return {};
  }
  return contacts_->recovery_timeout_ms ? std::chrono::milliseconds(*contacts_->recovery_timeout_ms)
                                        : default_recovery_timeout;
}

bool RunLiveness::is_dead(bool are_all_contacts_absent, Duration default_recovery_timeout) const {
  return get_silence() >= get_stale_timeout() &&
         (are_all_contacts_absent || get_silence() >= get_recovery_timeout(default_recovery_timeout));
}

bool RunLiveness::have_members_exited() const {
  // A founder that is still loading lists no address. Members with --seed hold no lock, and may be unlisted.
  return contacts_ && !contacts_->addresses.empty() && !contacts_->has_seed_members &&
         get_silence() >= contact_refresh_interval * 3 / 2;
}

bool RunLiveness::has_start_failed(unsigned failed_start_count) const {
  const std::optional<Duration> timeout = get_start_timeout(contacts_, failed_start_count);
  return timeout && get_silence() >= *timeout;
}

}  // namespace lifeline::detail
