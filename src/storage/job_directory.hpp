// The directory through which the nodes of a job find each other.
//
//   token                 the job's secret, mode 0600
//   job.json              fingerprints and start time
//   problem-FINGERPRINT   the encoded problem
//   run-N/nonce-NUMBER    empty; names the nonce of run N, and its members hold a lock on it
//   run-N/contacts.json   a sample of the members of run N, rewritten every second
//   run-N/end.json        present if run N has ended without ending the job
//   result.json           present if the job has ended
//
// recovery_files.hpp lists the snapshots and markers.
//
// The only synchronization is exclusive creation, with mkdir and link, and no file time is read. Both are
// reliable on NFS. A damaged file counts as absent.
#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "membership/job_definition.hpp"
#include "storage/result_document.hpp"
#include "storage/run_end.hpp"

namespace lifeline::detail {

inline constexpr Duration contact_refresh_interval = std::chrono::seconds(1);

struct JobDescription {
  Fingerprints fingerprints;  ///< `program` is empty while any build may resume the job.
  std::uint64_t start_unix_time_ns = 0;
};

struct RunContacts {
  std::vector<Address> addresses;  ///< Empty while the founder loads a snapshot.
  std::uint64_t lease_ms = 0;
  /// Makes each refresh differ from the previous one. Never compared with a clock.
  std::uint64_t refresh_unix_time_ns = 0;

  friend bool operator==(const RunContacts&, const RunContacts&) = default;
};

struct DirectoryState {
  std::uint32_t run_number = 0;  ///< Of the latest run; 0 if there is none.
  std::optional<RunContacts> contacts;
  std::optional<RunEnd> run_end;
  std::optional<JobDescription> description;
  std::optional<ResultDocument> result;
};

/// Every function may block on the file system, and throws std::system_error if it fails. Thread-safe.
class JobDirectory {
 public:
  /// The result in a temporary directory is not synced, because the launcher prints it and deletes it.
  explicit JobDirectory(const std::filesystem::path& path, bool is_temporary = false)
      : path_(std::filesystem::absolute(path)), is_temporary_(is_temporary) {}

  [[nodiscard]] const std::filesystem::path& get_path() const { return path_; }
  [[nodiscard]] bool is_temporary() const { return is_temporary_; }
  [[nodiscard]] std::filesystem::path get_run_path(std::uint32_t run_number) const;

  /// Creates the directory and its parents if needed. Throws ArgumentError if that fails.
  void create_directory() const;

  /// A directory that does not exist has the empty state.
  [[nodiscard]] DirectoryState read_state() const;

  /// Throws std::runtime_error, with both fingerprints, if `state` belongs to another program or problem.
  void check_fingerprints(const DirectoryState& state, const Fingerprints& fingerprints) const;

  /// Records the job unless one is recorded already, and returns the recorded one. Throws like
  /// check_fingerprints if that is a different job.
  JobDescription record_job(const JobDescription& description, BytesView problem) const;
  [[nodiscard]] std::optional<Bytes> read_problem(const std::string& fingerprint) const;

  /// Lets the next record_job replace the recorded program.
  void clear_program_fingerprint() const;

  /// Returns true in at most one process for each `run_number`: the founder of that run.
  [[nodiscard]] bool claim_run(std::uint32_t run_number) const;

  /// For the founder of `run_number`: stores a new nonce. Returns the nonces of runs 1 to `run_number`.
  [[nodiscard]] std::vector<std::uint64_t> create_run_nonce(std::uint32_t run_number) const;
  /// Returns 0 if the run has no nonce.
  [[nodiscard]] std::uint64_t read_run_nonce(std::uint32_t run_number) const;
  [[nodiscard]] std::filesystem::path get_nonce_path(std::uint32_t run_number, std::uint64_t nonce) const;

  [[nodiscard]] std::optional<std::string> read_token() const;

  /// For a founder: returns the token of the new run, after storing it if needed. That is `required_token` if
  /// present, else the stored one if it is intact and private, else a new one.
  [[nodiscard]] std::string establish_token(const std::optional<std::string>& required_token) const;

  /// Flushes the files that record_job and establish_token wrote, which they skip for a fast start.
  void sync_job(const std::string& problem_fingerprint) const;

  void write_contacts(std::uint32_t run_number, const RunContacts& contacts) const;
  void write_run_end(std::uint32_t run_number, const RunEnd& run_end) const;

  [[nodiscard]] std::optional<ResultDocument> read_result() const;

  /// Writes result.json durably unless it exists, and returns the document that it then holds.
  ResultDocument record_result(ResultDocument document) const;
  void delete_result() const;

 private:
  [[nodiscard]] std::uint32_t find_latest_run_number() const;
  [[nodiscard]] std::filesystem::path get_problem_path(const std::string& fingerprint) const;

  std::filesystem::path path_;
  bool is_temporary_;
};

/// Returns the file's contents without surrounding whitespace. Throws std::runtime_error if nothing remains.
std::string read_token_file(const std::filesystem::path& path);

}  // namespace lifeline::detail
