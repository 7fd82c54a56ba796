#include "runtime/directory_agent.hpp"

#include <fcntl.h>
#include <fmt/format.h>

#include <algorithm>
#include <tuple>
#include <utility>

#include "os/files.hpp"
#include "os/signals.hpp"
#include "os/system.hpp"
#include "storage/job_identity.hpp"

namespace lifeline::detail {
namespace {

using namespace std::chrono_literals;

constexpr Duration min_pass_interval = 20ms;

/// Members learn of the end from a view, so their passes are rare. Together they make at most 40 a second.
Duration get_member_interval(const View& view) {
  return std::max<Duration>(5s, 25ms * view.members.size());
}

}  // namespace

NodeId get_contact_writer(const View& view) {
  const auto writer = std::ranges::min_element(view.members, {}, [&view](const Member& member) {
    return std::tuple(!member.process.has_shared_directory, member.is_leaving,
                      std::ranges::find(view.voters, member.id) - view.voters.begin());
  });
  return writer == view.members.end() ? NodeId::none : writer->id;
}

DirectoryAgent::DirectoryAgent(NodeHost& host, std::uint32_t run_number, BackgroundThread& disk_thread)
    : host_(&host),
      run_number_(run_number),
      disk_thread_(&disk_thread),
      random_generator_(generate_random_number()),
      joiner_backoff_(min_pass_interval),
      joiner_interval_(joiner_backoff_.take_delay()),
      last_pass_time_(get_monotonic_time()) {}

Time DirectoryAgent::poll(const RunMembership& member, const StartWatch& start_watch,
                          const RunLiveness& liveness, Time now) {
  const bool is_member = member.id != NodeId::none;
  const ViewPointer view = is_member ? member.view : nullptr;
  if (!is_member) {
    is_writer_ = false;
    // The contact may have exited because the job ended. Only the first request counts, to spare the disk.
    if (is_pass_requested_ && !std::exchange(has_restarted_backoff_, true)) {
      joiner_backoff_ = DirectoryBackoff(1ms);
      joiner_interval_ = {};
    }
  } else if (std::exchange(epoch_, view->epoch) != view->epoch) {
    const bool was_writer = std::exchange(is_writer_, get_contact_writer(*view) == member.id);
    is_pass_requested_ |= is_writer_;
    if (is_writer_ && !was_writer) {
      last_pass_time_ = now - min_pass_interval;
    }
  }
  Duration interval = joiner_interval_;
  if (is_member && is_pass_requested_) {
    interval = min_pass_interval;
  } else if (is_writer_) {
    interval = contact_refresh_interval;
  } else if (is_member && !start_watch.needs_observations()) {
    interval = get_member_interval(*view);
  }
  const Time pass_time = last_pass_time_ + interval;
  if (now < pass_time) {
    return pass_time;
  }
  if (const std::lock_guard lock(exchange_->mutex); std::exchange(exchange_->is_pass_running, true)) {
    return never;
  }
  last_pass_time_ = now;
  is_pass_requested_ = false;
  joiner_interval_ = joiner_backoff_.take_delay();
  if (is_writer_ && view->has_seed_member()) {
    flag_seed_members();
  }
  start_pass(is_writer_ ? std::optional(make_contacts(member, start_watch, now)) : std::nullopt,
             !is_member && liveness.needs_write_test());
  return never;
}

RunContacts DirectoryAgent::make_contacts(const RunMembership& member, const StartWatch& start_watch,
                                          Time now) {
  const View& view = *member.view;
  RunContacts contacts{.addresses = sample_contacts(view, random_generator_),
                       .lease_ms = static_cast<std::uint64_t>(member.job->settings.lease / 1ms),
                       .refresh_unix_time_ns = get_unix_time_ns(),
                       .job_id = member.job->fingerprints.job_id,
                       .recovery_timeout_ms = member.job->settings.recovery_timeout / 1ms,
                       .lacks_quorum = member.lacks_quorum,
                       .has_seed_members = view.has_seed_member()};
  if (std::ranges::none_of(view.shards, [](const ShardConfig& shard) { return shard.replicas.empty(); })) {
    const MemoryLimits limits = view.sum_memory_limits(true);
    contacts.total_memory_bytes = limits.total_bytes;
    contacts.max_memory_bytes = limits.max_bytes;
  }
  if (const std::optional<Duration> age = start_watch.get_start_age(now)) {
    contacts.start_age_ms = *age / 1ms;
  }
  return contacts;
}

void DirectoryAgent::flag_seed_members() {
  disk_thread_->post_operation([path = get_seed_member_flag_path(host_->get_directory(), run_number_)] {
    try {
      const FileDescriptor file(path, O_WRONLY | O_CREAT);
    } catch (const std::system_error&) {  // NOLINT(bugprone-empty-catch): the pass reports the cause.
    }
  });
}

void DirectoryAgent::start_pass(std::optional<RunContacts> contacts, bool needs_write_test) {
  disk_thread_->post_operation([host = host_, run_number = run_number_, exchange = exchange_,
                                contacts = std::move(contacts), needs_write_test] {
    const JobDirectory& directory = host->get_directory();
    const auto report_errors = [&](const auto& operation) {
      try {
        operation();
      } catch (const std::exception& error) {
        if (!std::exchange(exchange->has_reported_error, true)) {
          host->write_diagnostic(fmt::format("warning: new nodes may be unable to join: {}", error.what()));
        }
      }
    };
    if (contacts) {
      report_errors([&] { directory.write_contacts(run_number, *contacts); });
    }
    const std::optional<WriteTest> write_test =
        needs_write_test ? std::optional(run_write_test(directory, run_number)) : std::nullopt;
    std::optional<DirectoryObservation> observation;
    report_errors([&] {
      observation = {.read_time = get_monotonic_time(),
                     .state = directory.read_unchecked_state(),
                     .write_test = write_test};
    });
    {
      const std::lock_guard lock(exchange->mutex);
      exchange->observation = std::move(observation);
      exchange->is_pass_running = false;
    }
    send_notification();
  });
}

std::optional<DirectoryObservation> DirectoryAgent::take_observation() {
  const std::lock_guard lock(exchange_->mutex);
  return std::exchange(exchange_->observation, std::nullopt);
}

}  // namespace lifeline::detail
