#pragma once

#include <memory>
#include <mutex>
#include <optional>
#include <random>

#include "os/background_thread.hpp"
#include "runtime/directory_backoff.hpp"
#include "runtime/node_host.hpp"
#include "runtime/start_watch.hpp"
#include "storage/job_directory.hpp"

namespace lifeline::detail {

/// Returns the member that refreshes the contact file: the first that shares the job directory, taking
/// staying members before leaving ones and voters before others. That is normally the coordinator.
NodeId get_contact_writer(const View& view);

/// What a node knows of its run. The other fields are meaningful only with an `id`.
struct RunMembership {
  NodeId id = NodeId::none;
  ViewPointer view;
  const JobDefinition* job = nullptr;
  bool lacks_quorum = false;
};

struct DirectoryObservation {
  Time read_time{};  ///< Just before the read.
  DirectoryState state;
  std::optional<WriteTest> write_test;  ///< Precedes the read.
};

/// The periodic job-directory work of a node in one run: reading the state, and refreshing the contact file.
/// The I/O runs on `disk_thread`, one pass at a time, and ends with send_notification(). The arguments must
/// live until the process exits, since the destructor does not wait for a pass.
class DirectoryAgent {
 public:
  DirectoryAgent(NodeHost& host, std::uint32_t run_number, BackgroundThread& disk_thread);

  /// Starts a pass if one is due, and returns the time of the next call.
  Time poll(const RunMembership& member, const StartWatch& start_watch, const RunLiveness& liveness,
            Time now);

  [[nodiscard]] bool is_writer() const { return is_writer_; }

  /// Makes the next pass due soon.
  void request_pass() { is_pass_requested_ = true; }

  std::optional<DirectoryObservation> take_observation();

 private:
  /// Shared with the disk thread.
  struct Exchange {
    std::mutex mutex;
    bool is_pass_running = false;
    std::optional<DirectoryObservation> observation;
    bool has_reported_error = false;  ///< Disk thread only.
  };

  RunContacts make_contacts(const RunMembership& member, const StartWatch& start_watch, Time now);
  void flag_seed_members();
  void start_pass(std::optional<RunContacts> contacts, bool needs_write_test);

  NodeHost* host_;
  std::uint32_t run_number_;
  BackgroundThread* disk_thread_;
  std::shared_ptr<Exchange> exchange_ = std::make_shared<Exchange>();
  std::mt19937_64 random_generator_;
  DirectoryBackoff joiner_backoff_;
  Duration joiner_interval_;
  Time last_pass_time_;
  Epoch epoch_ = 0;
  bool is_writer_ = false;
  bool is_pass_requested_ = false;
  bool has_restarted_backoff_ = false;
};

}  // namespace lifeline::detail
