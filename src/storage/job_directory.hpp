// The directory through which the nodes of a job find each other.
//
//   token                 the job's secret, mode 0600
//   job.json              see JobDescription
//   problem-FINGERPRINT   the encoded problem
//   epoch                 see run_fence.hpp
//   run-N/nonce-NUMBER    empty; names the nonce of run N, and its members hold a lock on it
//   run-N/contacts.json   a sample of the members of run N, rewritten every second
//   run-N/end.json        present if run N has ended without ending the job
//   run-N/has-seed-members  empty; present once run N has had a member without this directory
//   run-N/from-root       empty; present if `lifeline restart --from-root` has claimed run N
//   run-N/finished.json   a copy of result.json, if run N has finished a job that had ended before
//   pending-N-*           a new file of all runs, which a process of run N is about to rename
//   result.json           present if the job has ended
//   replaced-result.json  the damaged or foreign file that result.json has replaced; later ones get a suffix
//
// recovery_files.hpp lists the snapshots and logs, and solution_parts.hpp the partial solution files.
// instance-batches/ holds the latest append to instances.jsonl.
//
// The only synchronization is exclusive creation, with mkdir and link, and no file time is read. Both are
// reliable on NFS. A damaged file counts as absent, unless that could lose work or an answer (R25).
#pragma once

#include <filesystem>
#include <functional>
#include <optional>
#include <stdexcept>
#include <string>
#include <vector>

#include "os/files.hpp"
#include "storage/job_description.hpp"
#include "storage/result_document.hpp"
#include "storage/run_end.hpp"

namespace lifeline::detail {

inline constexpr Duration contact_refresh_interval = std::chrono::seconds(1);

struct RunContacts {
  std::vector<Address> addresses;  ///< Empty while the founder loads a snapshot.
  std::uint64_t lease_ms = 0;
  /// Makes each refresh differ from the previous one. Never compared with a clock.
  std::uint64_t refresh_unix_time_ns = 0;
  /// The run's age, while it has never tolerated a crash and is younger than the recovery timeout.
  std::optional<std::uint64_t> start_age_ms;
  JobId job_id;                                      ///< Of the processes at `addresses`.
  std::optional<std::uint64_t> recovery_timeout_ms;  ///< Absent if `addresses` is empty, and in old files.
  bool lacks_quorum = false;      ///< The writer has not heard from a majority of the voters for some time.
  bool has_seed_members = false;  ///< The run can continue on members that lack this directory.
  /// The sum and the maximum of the members' memory limits. Both are 0 unless the members hold every shard.
  std::uint64_t total_memory_bytes = 0;
  std::uint64_t max_memory_bytes = 0;

  friend bool operator==(const RunContacts&, const RunContacts&) = default;
};

struct DirectoryState {
  std::uint32_t run_number = 0;           ///< Of the latest run; 0 if there is none.
  std::vector<std::uint64_t> run_nonces;  ///< Of the latest run.
  std::optional<RunContacts> contacts;
  std::optional<RunEnd> run_end;
  std::optional<JobDescription> description;
  std::optional<ResultDocument> result;
  bool has_damaged_result = false;  ///< Also if result.json belongs to another job than `description`.
  bool has_mixed_run = false;  ///< The latest run has two nonces. See JobDirectory::check_run_is_unmixed.

  /// Those of the result, or else of the description; empty without both.
  [[nodiscard]] Fingerprints get_fingerprints() const;
};

/// The job has saved work that cannot be read. The message names the files, and says how to go on.
class UnreadableJobError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

/// The directory belongs to another program or problem.
class OtherJobError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

class SupersededError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

/// Every function may block on the file system, and throws std::system_error if it fails. Thread-safe.
class JobDirectory {
 public:
  /// The result in a temporary directory is not synced, because the launcher prints it and deletes it.
  explicit JobDirectory(const std::filesystem::path& path, bool is_temporary = false)
      : path_(std::filesystem::absolute(path)), is_temporary_(is_temporary) {}

  /// Returns this directory for a writer that acts for `run_number`. Its writes of job.json and the token
  /// throw SupersededError if a later run exists, and take no effect once that run has been claimed (R65).
  [[nodiscard]] JobDirectory restrict_to_run(std::uint32_t run_number) const;

  /// Throws SupersededError if a run follows `run_number`.
  void check_run_is_latest(std::uint32_t run_number) const;

  /// Throws UnreadableJobError if the run has two nonces: the files of another run with this number were
  /// copied into the directory.
  void check_run_is_unmixed(std::uint32_t run_number) const;

  [[nodiscard]] const std::filesystem::path& get_path() const { return path_; }
  [[nodiscard]] bool is_temporary() const { return is_temporary_; }
  [[nodiscard]] std::filesystem::path get_run_path(std::uint32_t run_number) const;

  [[nodiscard]] std::filesystem::path get_description_path() const;
  [[nodiscard]] std::filesystem::path get_result_path() const;

  /// Creates the directory, which only its owner can read, and its parents if needed. Throws ArgumentError if
  /// the path does not allow that, and like check_directory_owner and check_user_files.
  void create_directory() const;

  /// Whether the directory has a token that this user cannot read.
  [[nodiscard]] bool has_other_owner() const;
  /// Throws std::runtime_error if has_other_owner().
  void check_ownership() const;

  /// A directory that does not exist has the empty state. Throws std::runtime_error if result.json is
  /// damaged.
  [[nodiscard]] DirectoryState read_state() const;
  /// Like read_state, but reports a damaged result in the state. Such a file must not stop a running job.
  [[nodiscard]] DirectoryState read_unchecked_state() const;

  /// Returns the N of every entry run-N, also of those that are not in sequence and so belong to no run.
  [[nodiscard]] std::vector<std::uint32_t> list_run_numbers() const;

  /// Throws OtherJobError, with the differences, if `state` belongs to another program or problem.
  void check_fingerprints(const DirectoryState& state, const Fingerprints& fingerprints) const;

  /// Records the job unless one is recorded already, and returns the recorded one. Throws like
  /// check_fingerprints if that is a different job. Replaces a damaged record, so it requires
  /// SnapshotCatalog::check_directory.
  JobDescription record_job(const JobDescription& description, BytesView problem) const;
  [[nodiscard]] std::optional<JobDescription> read_description() const;
  /// Durable, except at the start of a job in a temporary directory.
  void write_description(const JobDescription& description) const;

  /// Returns that of `state`, or else that of the only problem file, or else an empty string.
  [[nodiscard]] std::string find_problem_fingerprint(const DirectoryState& state) const;
  /// Returns nothing if the file is missing or damaged.
  [[nodiscard]] std::optional<Bytes> read_problem(const std::string& fingerprint) const;
  [[nodiscard]] std::filesystem::path get_problem_path(const std::string& fingerprint) const;

  /// Returns true in at most one process for each `run_number`: the founder of that run. Revokes the
  /// pending writes of the earlier runs.
  [[nodiscard]] bool claim_run(std::uint32_t run_number) const;

  /// For the founder of `run_number`: stores a new nonce. Returns the nonces of runs 1 to `run_number`.
  [[nodiscard]] std::vector<std::uint64_t> create_run_nonce(std::uint32_t run_number) const;
  [[nodiscard]] std::vector<std::uint64_t> list_run_nonces(std::uint32_t run_number) const;
  /// For the founder of a run that never starts.
  void delete_run_nonces(std::uint32_t run_number) const;
  /// Returns 0 if the run has no nonce.
  [[nodiscard]] std::uint64_t read_run_nonce(std::uint32_t run_number) const;
  [[nodiscard]] std::filesystem::path get_nonce_path(std::uint32_t run_number, std::uint64_t nonce) const;

  [[nodiscard]] std::optional<std::string> read_token() const;

  /// For a founder: returns the token of the new run, after storing it if needed. That is `required_token` if
  /// present, else the stored one if it is intact and private, else a new one.
  [[nodiscard]] std::string establish_token(const std::optional<std::string>& required_token) const;

  /// Flushes the files that record_job and establish_token wrote, which they skip for a fast start.
  void sync_job(const std::string& problem_fingerprint) const;

  /// Returns nothing if the file is missing or damaged.
  [[nodiscard]] std::optional<RunContacts> read_contacts(std::uint32_t run_number) const;
  void write_contacts(std::uint32_t run_number, const RunContacts& contacts) const;
  [[nodiscard]] bool has_run_end(std::uint32_t run_number) const;
  /// Returns nothing if the file is missing or damaged.
  [[nodiscard]] std::optional<RunEnd> read_run_end(std::uint32_t run_number) const;
  void write_run_end(std::uint32_t run_number, const RunEnd& run_end) const;

  /// Returns nothing if the file is missing, is damaged, or belongs to another job than job.json.
  [[nodiscard]] std::optional<ResultDocument> read_result() const;

  /// Writes result.json durably unless read_result() finds one, and returns the document that it then holds.
  /// Throws std::system_error if job.json describes another job, and SupersededError like a write after
  /// restrict_to_run(document.run_number).
  ResultDocument record_result(ResultDocument document) const;

  /// For the result of read_state(). Rewrites result.json if a backup has replaced it with an earlier end.
  void restore_result(const ResultDocument& document) const;

  /// Returns the fingerprint of the text of result.json, which is empty if the file is absent.
  [[nodiscard]] std::string read_result_fingerprint() const;

  /// For the directory of a node with seeds, whose other files may be those of any earlier job (R71). Returns
  /// result.json only if it has `job_id`, which must be known for that. `earlier_fingerprint` is that of the
  /// file before the process joined: a job keeps its id when `lifeline restart` takes back its end.
  [[nodiscard]] std::optional<ResultDocument> read_private_result(
      JobId job_id, const std::string& earlier_fingerprint) const;
  /// Like record_result, with read_private_result().
  ResultDocument record_private_result(ResultDocument document, const std::string& earlier_fingerprint) const;

  /// Creates or replaces a file that all runs share, with the fence of restrict_to_run.
  void replace_job_file(const std::filesystem::path& path, std::string_view contents,
                        WriteOptions options) const;

  /// Has the fence of restrict_to_run.
  void delete_result() const;
  /// Links result.json into the directory of `run_number`.
  void keep_damaged_result(std::uint32_t run_number) const;

 private:
  [[nodiscard]] DirectoryState read_files_once() const;
  void sync_own_name() const;
  void check_fence() const;
  [[nodiscard]] std::string get_pending_prefix() const;
  ResultDocument write_result(ResultDocument document,
                              const std::function<std::optional<ResultDocument>()>& read_own_result) const;
  /// Writes a file that all runs share, with the fence of restrict_to_run. Returns false if the file exists,
  /// unless `may_replace`.
  [[nodiscard]] bool write_job_file(const std::filesystem::path& path, std::string_view contents,
                                    WriteOptions options, bool may_replace) const;

  std::filesystem::path path_;
  bool is_temporary_;
  std::optional<std::uint32_t> writer_run_number_;
};

/// Returns the problem of the job in `directory`, if there is one. Throws std::runtime_error if its file is
/// missing or damaged.
std::optional<Bytes> read_recorded_problem(const JobDirectory& directory, const DirectoryState& state);

/// Returns the file's contents without surrounding whitespace. Throws std::runtime_error if too little
/// remains.
std::string read_token_file(const std::filesystem::path& path);

}  // namespace lifeline::detail
