#include "storage/job_directory.hpp"
#include "storage/link_or_copy.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <fnmatch.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <charconv>

#include "lifeline/detail/text_file.hpp"
#include "os/console.hpp"
#include "os/file_system.hpp"
#include "os/files.hpp"
#include "os/json_text.hpp"
#include "os/system.hpp"
#include "storage/directory_access.hpp"
#include "storage/invocation_json.hpp"
#include "storage/restart_approval.hpp"
#include "transport/address.hpp"

namespace lifeline::detail {

void to_json(nlohmann::json& json, const RunContacts& contacts) {
  json = {{"addresses", contacts.addresses},
          {"lease_ms", contacts.lease_ms},
          {"refresh_unix_time_ns", contacts.refresh_unix_time_ns}};
  json["job_id"] = format_job_id(contacts.job_id);
  if (contacts.start_age_ms) {
    json["start_age_ms"] = *contacts.start_age_ms;
  }
  if (contacts.recovery_timeout_ms) {
    json["recovery_timeout_ms"] = *contacts.recovery_timeout_ms;
  }
  if (contacts.lacks_quorum) {
    json["lacks_quorum"] = true;
  }
  if (contacts.has_seed_members) {
    json["has_seed_members"] = true;
  }
  if (contacts.total_memory_bytes > 0) {
    json["total_memory_bytes"] = contacts.total_memory_bytes;
    json["max_memory_bytes"] = contacts.max_memory_bytes;
  }
}

void from_json(const nlohmann::json& json, RunContacts& contacts) {
  // No job has this id, so no job at the addresses is taken for that of a release without ids.
  constexpr JobId unmatched_job_id{.lineage = 0, .instance = 1};
  contacts = {.addresses = json.at("addresses"),
              .lease_ms = json.at("lease_ms"),
              .refresh_unix_time_ns = json.at("refresh_unix_time_ns"),
              .job_id = parse_job_id(json.value("job_id", format_job_id(unmatched_job_id)))};
  if (json.contains("start_age_ms")) {
    contacts.start_age_ms = json.at("start_age_ms").get<std::uint64_t>();
  }
  if (json.contains("recovery_timeout_ms")) {
    contacts.recovery_timeout_ms = json.at("recovery_timeout_ms").get<std::uint64_t>();
  }
  contacts.lacks_quorum = json.value("lacks_quorum", false);
  contacts.has_seed_members = json.value("has_seed_members", false);
  contacts.total_memory_bytes = json.value("total_memory_bytes", std::uint64_t{0});
  contacts.max_memory_bytes = json.value("max_memory_bytes", std::uint64_t{0});
}

// NLOHMANN_JSON_SERIALIZE_ENUM has a static table, which `exit` would destroy under a background thread.
constexpr std::array<std::string_view, 5> run_end_names{"suspended", "vacated", "restarting", "blocked",
                                                        "unreadable"};
static_assert(run_end_names.size() == to_number(RunEndKind::unreadable) + 1);

void to_json(nlohmann::json& json, const RunEnd& end) {
  json = {{"kind", run_end_names.at(to_number(end.kind))}, {"cause", end.cause}};
}

void from_json(const nlohmann::json& json, RunEnd& end) {
  const auto* name = std::ranges::find(run_end_names, json.at("kind").get<std::string>());
  end = {.kind = name == run_end_names.end() ? RunEndKind::suspended
                                             : static_cast<RunEndKind>(name - run_end_names.begin()),
         .cause = json.at("cause")};
}

namespace {

constexpr const char* token_name = "token";
constexpr const char* description_name = "job.json";
constexpr const char* result_name = "result.json";
constexpr const char* result_copy_name = "finished.json";
constexpr const char* contacts_name = "contacts.json";
constexpr const char* run_end_name = "end.json";
constexpr std::string_view run_prefix = "run-";
constexpr std::string_view problem_prefix = "problem-";
constexpr std::string_view nonce_prefix = "nonce-";
/// Not hidden, so that `rm -r DIR/*` revokes the writes that would reach the next job there.
constexpr std::string_view pending_prefix = "pending-";

/// Returns N if `name` is that of a TemporaryFile with the prefix "pending-N-". Any other may be the user's.
std::optional<std::uint32_t> parse_pending_run_number(const std::string& name) {
  std::string pattern = fmt::format("{}+([0-9])-*.", pending_prefix);
  for (int digit_index = 0; digit_index < 16; ++digit_index) {
    pattern += "[0-9a-f]";
  }
  std::uint32_t run_number = 0;
  const bool is_pending =
      ::fnmatch(pattern.c_str(), name.c_str(), FNM_EXTMATCH) == 0 &&
      std::from_chars(name.data() + pending_prefix.size(), name.data() + name.size(), run_number).ec ==
          std::errc();
  return is_pending ? std::optional(run_number) : std::nullopt;
}

constexpr std::size_t min_token_size = 32;
constexpr std::size_t max_token_file_size = 4096;

template <typename Record>
std::optional<Record> read_record(const std::filesystem::path& path) {
  const std::optional<std::string> text = read_file_if_present(path);
  try {
    return text ? std::optional(nlohmann::json::parse(*text).get<Record>()) : std::nullopt;
  } catch (const nlohmann::json::exception&) {
    return std::nullopt;
  }
}

template <typename Record>
std::string format_record(const Record& record) {
  return dump_json(nlohmann::json(record)) + '\n';
}

/// Needs no new block on most file systems, but a concurrent reader may find the file damaged. Does nothing
/// if that fails, or if a copy of the job directory shares the file.
void overwrite_record(const std::filesystem::path& path, std::string text) {
  try {
    const FileDescriptor file(path, O_WRONLY);
    if (read_required_status(path).st_nlink > 1) {
      return;
    }
    // The file grows by blanks first, so a failure leaves the old record intact.
    const std::uint64_t size = file.read_size();
    text.resize(std::max<std::uint64_t>(text.size(), size), ' ');
    file.write_range(size, std::string(text.size() - size, ' '));
    file.write_range(0, text);
  } catch (const std::system_error&) {  // NOLINT(bugprone-empty-catch): the caller reports the full disk.
  }
}

/// Returns what `read_existing` finds at `path`. If the file is absent or damaged, writes `contents` and
/// returns nothing.
template <typename Read, typename Write>
auto write_unless_intact(const std::filesystem::path& path, std::string_view contents, WriteOptions options,
                         const Read& read_existing, const Write& write_file) {
  auto existing = read_existing();
  if (!existing && !write_file(path, contents, options, false)) {
    existing = read_existing();
    if (!existing) {
      write_file(path, contents, options, true);
    }
  }
  return existing;
}

std::optional<std::string> parse_token(std::string_view text) {
  constexpr std::string_view whitespace = " \t\r\n";
  const std::size_t first = text.find_first_not_of(whitespace);
  if (first == std::string_view::npos) {
    return std::nullopt;
  }
  return std::string(text.substr(first, text.find_last_not_of(whitespace) - first + 1));
}

std::string generate_token() {
  return fmt::format("{:016x}{:016x}{:016x}{:016x}", generate_random_number(), generate_random_number(),
                     generate_random_number(), generate_random_number());
}

bool is_private_file(const std::filesystem::path& path) {
  const std::optional<struct stat> status = try_read_status(path);
  return status && status->st_uid == ::geteuid() && (status->st_mode & (S_IRWXG | S_IRWXO)) == 0;
}

bool is_existing_directory(const std::filesystem::path& path) {
  const std::optional<struct stat> status = read_file_status(path);
  return status && S_ISDIR(status->st_mode);
}

/// Their names must survive a power failure, like the snapshots below them. A directory need not be readable.
void create_parent_directories(const std::filesystem::path& path) {
  std::filesystem::path parent;
  for (const std::filesystem::path& name : path.parent_path()) {
    parent /= name;
    if (!std::filesystem::exists(parent) && create_directory_exclusively(parent, ACCESSPERMS) &&
        get_file_system().check_access(parent / "..", R_OK) == 0) {
      sync_path(parent / "..");
    }
  }
}

/// Whether `code` says that a path is unsuitable, and not that its file system has failed or is full.
bool is_path_error(const std::error_code& code) {
  constexpr std::array codes{EACCES, EEXIST, EINVAL, ELOOP, ENAMETOOLONG, ENOENT, ENOTDIR, EPERM, EROFS};
  return std::ranges::count(codes, code.value()) > 0;
}

bool contains_name(const std::vector<std::string>& names, std::string_view name) {
  return std::ranges::find(names, name) != names.end();
}

/// Returns nothing if `text` is damaged, or is the result of another job than that of `description`.
std::optional<ResultDocument> parse_own_result(std::string text,
                                               const std::optional<JobDescription>& description) {
  std::optional<ResultDocument> result = parse_result_document(std::move(text));
  if (!result || !description) {
    return result;
  }
  Fingerprints expected = description->fingerprints;
  // A backup may have brought job.json of a build that `lifeline restart --accept-build` has replaced since.
  if (result->state == RunState::finished && result->run_number > description->run_number &&
      expected.job_id.is_known() && expected.job_id.lineage == result->fingerprints.job_id.lineage) {
    expected.program.clear();
  }
  return describe_mismatch(expected, result->fingerprints) ? std::nullopt : std::move(result);
}

/// Links `path` to the first name `replaced-*` that is free or refers to it, and returns that. The file may
/// be the only copy of another job or of the user.
std::filesystem::path keep_replaced_file(const std::filesystem::path& path) {
  const std::filesystem::path first_path = path.parent_path() / ("replaced-" + path.filename().native());
  std::filesystem::path kept_path = first_path;
  for (unsigned number = 2; has_shared_file(kept_path) && !are_same_file(path, kept_path); ++number) {
    kept_path = fmt::format("{}.{}", first_path.native(), number);
  }
  try {
    link_unless_present(path, kept_path);
  } catch (const std::system_error& error) {
    if (error.code().value() != ENOENT) {  // Else `lifeline restart` has just deleted it.
      throw;
    }
  }
  return kept_path;
}

/// Returns the answer of a run after that of the end in `state`, which a backup may have brought back.
std::optional<ResultDocument> find_later_answer(const JobDirectory& directory, const DirectoryState& state) {
  if (!state.result || state.result->state == RunState::finished) {
    return std::nullopt;
  }
  for (std::uint32_t run = state.run_number; run > state.result->run_number; --run) {
    if (std::optional<std::string> text = read_shared_file(directory.get_run_path(run) / result_copy_name)) {
      return parse_own_result(std::move(*text), state.description);
    }
  }
  return std::nullopt;
}

/// R132: returns the latest run of `directory` that has not replaced the run of `document`.
std::uint32_t find_writer_run_number(const JobDirectory& directory, const ResultDocument& document) {
  const DirectoryState state = directory.read_unchecked_state();
  // Members with seeds number their further runs without a claim, so only a nonce identifies a run.
  std::uint32_t run = std::min<std::size_t>(state.run_number, document.run_nonces.size());
  // A deleted run may have had the nonce.
  while (run > 0 && has_shared_file(directory.get_run_path(run)) &&
         !has_shared_file(directory.get_nonce_path(run, document.run_nonces[run - 1]))) {
    --run;
  }
  const std::uint32_t claimed_run_number = run > 0 ? run : document.run_number;
  const bool is_successor_refused = state.description &&
                                    state.description->run_number <= claimed_run_number && state.run_end &&
                                    state.run_end->is_refusal();
  return is_successor_refused ? state.run_number : claimed_run_number;
}

/// R65: a superseded run ends nothing. Its answer may lack updates that a later run has acknowledged.
JobDirectory restrict_result_writer(const JobDirectory& directory, const ResultDocument& document) {
  return directory.restrict_to_run(find_writer_run_number(directory, document));
}

/// Runs are numbered in sequence, so an entry such as a backup named by its date is not the latest run.
std::uint32_t find_latest_run_number(const std::vector<std::string>& names,
                                     std::uint32_t recorded_run_number) {
  const auto has_run = [&](std::uint32_t number) {
    return contains_name(names, fmt::format("{}{}", run_prefix, number));
  };
  std::uint32_t run_number = has_run(recorded_run_number) ? recorded_run_number : 0;
  while (has_run(run_number + 1)) {
    ++run_number;
  }
  return run_number;
}

}  // namespace

Fingerprints DirectoryState::get_fingerprints() const {
  if (result) {
    return result->fingerprints;
  }
  return description ? description->fingerprints : Fingerprints{};
}

JobDirectory JobDirectory::restrict_to_run(std::uint32_t run_number) const {
  JobDirectory directory = *this;
  directory.writer_run_number_ = run_number;
  return directory;
}

void JobDirectory::check_run_is_latest(std::uint32_t run_number) const {
  // The next run's directory may have been deleted, once job.json names a later one.
  const std::uint32_t latest_run_number =
      has_shared_file(get_run_path(run_number + 1)) ? run_number + 1 : read_unchecked_state().run_number;
  if (latest_run_number > run_number) {
    throw SupersededError(fmt::format("run {} supersedes this run", latest_run_number));
  }
}

void JobDirectory::check_run_is_unmixed(std::uint32_t run_number) const {
  if (list_run_nonces(run_number).size() > 1) {
    throw UnreadableJobError(fmt::format(
        "{} has two files {}*, so it mixes the files of two jobs: one was copied into the directory of the "
        "other. Nothing was deleted. Copy the job again into an empty directory, and start nodes once the "
        "copy is complete. To discard the saved work of both, run `lifeline restart --from-root`",
        get_run_path(run_number).string(), nonce_prefix));
  }
}

void JobDirectory::check_fence() const {
  if (writer_run_number_) {
    check_run_is_latest(*writer_run_number_);
  }
}

std::string JobDirectory::get_pending_prefix() const {
  return writer_run_number_ ? fmt::format("{}{}-", pending_prefix, *writer_run_number_) : ".";
}

/// R65: the writer creates its pending file and then looks for a successor. A successor creates its run and
/// then removes the pending files. So the rename either precedes the successor's reads, or fails.
bool JobDirectory::write_job_file(const std::filesystem::path& path, std::string_view contents,
                                  WriteOptions options, bool may_replace) const {
  const TemporaryFile file(path, get_pending_prefix());
  bool is_written = true;
  try {
    file.write_contents(contents, options);
    check_fence();
    if (may_replace) {
      file.rename_to(path);
    } else {
      is_written = file.link_to(path);
    }
  } catch (const std::system_error&) {
    check_fence();
    throw;
  }
  check_fence();  // rename_to() takes a removed file for a renamed one.
  return is_written;
}

void JobDirectory::replace_job_file(const std::filesystem::path& path, std::string_view contents,
                                    WriteOptions options) const {
  static_cast<void>(write_job_file(path, contents, options, true));
}

std::filesystem::path JobDirectory::get_description_path() const {
  return path_ / description_name;
}

std::filesystem::path JobDirectory::get_result_path() const {
  return path_ / result_name;
}

std::filesystem::path JobDirectory::get_run_path(std::uint32_t run_number) const {
  return path_ / fmt::format("{}{}", run_prefix, run_number);
}

std::filesystem::path JobDirectory::get_problem_path(const std::string& fingerprint) const {
  return path_ / fmt::format("{}{}", problem_prefix, fingerprint);
}

void JobDirectory::create_directory() const {
  try {
    const std::filesystem::path path = path_.has_filename() ? path_ : path_.parent_path();
    create_parent_directories(path);
    if (!create_directory_exclusively(path, 0700) && !is_existing_directory(path)) {
      throw std::system_error(ENOTDIR, std::generic_category());
    }
  } catch (const std::system_error& error) {
    const std::string action = fmt::format("--job-dir: cannot create {}", path_.string());
    if (is_path_error(error.code())) {
      throw ArgumentError(fmt::format("{}: {}", action, error.code().message()));
    }
    throw std::system_error(error.code(), action);
  }
  check_directory_owner(path_);
  check_user_files(path_);
}

bool JobDirectory::has_other_owner() const {
  return get_file_system().check_access(path_ / token_name, R_OK) != 0 && errno == EACCES;
}

void JobDirectory::check_ownership() const {
  if (has_other_owner()) {
    throw std::runtime_error(
        fmt::format("refused: only its owner may change a job, and this user cannot read {}",
                    (path_ / token_name).string()));
  }
}

std::vector<std::uint32_t> JobDirectory::list_run_numbers() const {
  std::vector<std::uint32_t> run_numbers;
  for (const std::uint64_t number : list_numbered_entries(path_, run_prefix)) {
    if (number <= UINT32_MAX) {
      run_numbers.push_back(number);
    }
  }
  return run_numbers;
}

/// job.json is read after the listing, so it may name a run that has begun in between.
DirectoryState JobDirectory::read_unchecked_state() const {
  for (std::uint32_t missing_run_number = 0;;) {
    DirectoryState state = read_files_once();
    const std::uint32_t recorded_run_number = state.description ? state.description->run_number : 0;
    if (recorded_run_number <= std::max(state.run_number, missing_run_number)) {
      return state;
    }
    missing_run_number = recorded_run_number;
  }
}

/// Thousands of nodes repeat this, so it opens only the files that the listings show. A listing may miss a
/// file that is being replaced.
DirectoryState JobDirectory::read_files_once() const {
  const auto read_recorded_job = [this] {
    return parse_job_description(read_file_if_present(get_description_path()).value_or(""));
  };
  const std::vector<std::string> names = list_directory(path_);
  if (names.empty()) {
    return {};
  }
  DirectoryState state{.description = read_recorded_job()};
  state.run_number = find_latest_run_number(names, state.description ? state.description->run_number : 0);
  if (state.run_number > 0) {
    const std::filesystem::path run_path = get_run_path(state.run_number);
    const std::vector<std::string> run_names = list_directory(run_path);
    if (contains_name(run_names, run_end_name)) {
      state.run_end = read_record<RunEnd>(run_path / run_end_name);
    }
    state.run_nonces = parse_numbered_names(run_names, nonce_prefix);
    state.has_mixed_run = state.run_nonces.size() > 1;
    state.contacts = read_record<RunContacts>(run_path / contacts_name);
  }
  const auto is_address = [](const Address& address) { return parse_address(address).has_value(); };
  if (state.contacts && !std::ranges::all_of(state.contacts->addresses, is_address)) {
    state.contacts.reset();
  }
  if (state.contacts && !state.description) {
    state.description = read_description();  // The founder has written it before the contacts.
  }
  if (state.contacts && are_different_lineages(state.contacts->job_id, state.get_fingerprints().job_id)) {
    state.contacts.reset();  // A member of the job that had this path before has written them.
  }
  if (std::optional<std::string> text =
          contains_name(names, result_name) ? read_file_if_present(get_result_path()) : std::nullopt) {
    const bool is_empty = text->empty();  // As after a shell's redirection. It holds nothing to lose.
    state.result = parse_own_result(std::move(*text), state.description);
    state.has_damaged_result = !state.result && !is_empty;
  }
  if (std::optional<ResultDocument> answer = find_later_answer(*this, state)) {
    state.result = std::move(answer);
  }
  return state;
}

DirectoryState JobDirectory::read_state() const {
  DirectoryState state = read_unchecked_state();
  if (state.has_damaged_result) {
    throw std::runtime_error(fmt::format(
        "the job has ended, but {} is damaged or belongs to another job. Complete the copy or restore the "
        "file. To compute the result again from the saved work, run `lifeline restart`",
        get_result_path().string()));
  }
  return state;
}

void JobDirectory::check_fingerprints(const DirectoryState& state, const Fingerprints& fingerprints) const {
  const Fingerprints recorded = state.get_fingerprints();
  if (const std::optional<std::string> mismatch = describe_mismatch(recorded, fingerprints)) {
    const bool is_other_build = !recorded.program.empty() && recorded.program != fingerprints.program;
    const bool can_accept_build =
        is_other_build && !(state.result && state.result->state == RunState::finished);
    const bool is_other_problem = !fingerprints.problem.empty() && recorded.problem != fingerprints.problem;
    const char* const other_difference = is_other_problem ? "problem" : "id";
    throw OtherJobError(fmt::format(
        "refused: {} holds a job with a different {}; {}{}",
        (state.result ? get_result_path() : get_description_path()).string(),
        is_other_build ? "program" : other_difference, *mismatch,
        can_accept_build
            ? "; `lifeline restart --accept-build` lets a new build resume a job that is not running"
            : ""));
  }
}

JobDescription JobDirectory::record_job(const JobDescription& description, BytesView problem) const {
  restrict_access(path_, !read_description());
  const Fingerprints& given = description.fingerprints;
  const std::optional<JobDescription> existing = write_unless_intact(
      get_description_path(), format_job_description(description), {}, [this] { return read_description(); },
      [this](const auto&... arguments) { return write_job_file(arguments...); });
  check_fingerprints({.description = existing}, given);
  // The job may have been released for a new build, and its input files may have moved.
  JobDescription job = existing.value_or(description);
  Fingerprints& recorded = job.fingerprints;
  if (recorded.program.empty() && !recorded.invocation.program.empty()) {
    recorded.invocation.program = get_executable_path();
  }
  recorded.program = given.program;
  recorded.problem = given.problem;
  recorded.mapped_files = given.mapped_files.empty() ? recorded.mapped_files : given.mapped_files;
  recorded.invocation = recorded.invocation.program.empty() ? given.invocation : recorded.invocation;
  if (existing && format_job_description(job) != format_job_description(*existing)) {
    write_description(job);
  }
  if (!read_problem(given.problem)) {
    // A later sync could succeed without the data, after an earlier one has reported their loss.
    replace_job_file(get_problem_path(given.problem), problem, {.is_durable = !is_temporary_});
  }
  return job;
}

std::optional<JobDescription> JobDirectory::read_description() const {
  return parse_job_description(read_shared_file(get_description_path()).value_or(""));
}

void JobDirectory::write_description(const JobDescription& description) const {
  const bool is_durable = !is_temporary_ || description.run_number != 1 || !description.snapshots.empty();
  replace_job_file(get_description_path(), format_job_description(description), {.is_durable = is_durable});
  if (is_durable) {
    sync_path(path_);
  }
}

std::string JobDirectory::find_problem_fingerprint(const DirectoryState& state) const {
  if (std::string fingerprint = state.get_fingerprints().problem; !fingerprint.empty()) {
    return fingerprint;
  }
  std::vector<std::string> names = list_directory(path_);
  std::erase_if(names, [](const std::string& name) {
    return !name.starts_with(problem_prefix) ||
           name.size() != problem_prefix.size() + compute_fingerprint("").size();
  });
  return names.size() == 1 ? names.front().substr(problem_prefix.size()) : "";
}

std::optional<Bytes> JobDirectory::read_problem(const std::string& fingerprint) const {
  std::optional<Bytes> problem = read_shared_file(get_problem_path(fingerprint));
  return problem && compute_fingerprint(*problem) == fingerprint ? std::move(problem) : std::nullopt;
}

bool JobDirectory::claim_run(std::uint32_t run_number) const {
  if (!create_directory_exclusively(get_run_path(run_number))) {
    // A founder that has died just after its claim can leave the listing of an NFS 3 client stale for good.
    if (!contains_name(list_directory(path_), get_run_path(run_number).filename().native())) {
      sync_path(path_);
    }
    return false;
  }
  for (const std::string& name : list_directory(path_)) {
    if (parse_pending_run_number(name).value_or(run_number) < run_number) {
      remove_files(path_ / name);
    }
  }
  return true;
}

std::filesystem::path JobDirectory::get_nonce_path(std::uint32_t run_number, std::uint64_t nonce) const {
  return get_run_path(run_number) / fmt::format("{}{}", nonce_prefix, nonce);
}

std::vector<std::uint64_t> JobDirectory::create_run_nonce(std::uint32_t run_number) const {
  const std::uint64_t nonce = generate_nonce();
  const FileDescriptor file(get_nonce_path(run_number, nonce), O_WRONLY | O_CREAT);
  std::vector<std::uint64_t> nonces;
  for (std::uint32_t run = 1; run < run_number; ++run) {
    nonces.push_back(read_run_nonce(run));
  }
  nonces.push_back(nonce);
  return nonces;
}

std::vector<std::uint64_t> JobDirectory::list_run_nonces(std::uint32_t run_number) const {
  return list_numbered_entries(get_run_path(run_number), nonce_prefix);
}

void JobDirectory::delete_run_nonces(std::uint32_t run_number) const {
  for (const std::uint64_t nonce : list_run_nonces(run_number)) {
    remove_files(get_nonce_path(run_number, nonce));
  }
}

std::uint64_t JobDirectory::read_run_nonce(std::uint32_t run_number) const {
  const std::vector<std::uint64_t> nonces = list_run_nonces(run_number);
  return nonces.empty() ? 0 : nonces.front();
}

std::optional<std::string> JobDirectory::read_token() const {
  return parse_token(read_shared_file(path_ / token_name).value_or(""));
}

std::string JobDirectory::establish_token(const std::optional<std::string>& required_token) const {
  const std::filesystem::path path = path_ / token_name;
  const std::string stored_token = is_private_file(path) ? read_token().value_or("") : "";
  std::string token =
      required_token.value_or(stored_token.size() >= min_token_size ? stored_token : generate_token());
  if (token != stored_token) {
    // No run precedes the first, so the file is the user's.
    if (writer_run_number_ == 1U && read_token().value_or(token) != token) {
      check_fence();
      print_diagnostic(fmt::format("{} is not the job's token, and is kept as {}", path.string(),
                                   keep_replaced_file(path).filename().string()));
    }
    replace_job_file(path, token + '\n', {.mode = 0600});
  }
  return token;
}

void JobDirectory::sync_job(const std::string& problem_fingerprint) const {
  for (const auto& path :
       {path_ / token_name, path_ / description_name, get_problem_path(problem_fingerprint), path_}) {
    sync_path(path);
  }
  sync_own_name();
}

/// The parent need not be readable.
void JobDirectory::sync_own_name() const {
  if (get_file_system().check_access(path_ / "..", R_OK) == 0) {
    sync_path(path_ / "..");
  }
}

std::optional<RunContacts> JobDirectory::read_contacts(std::uint32_t run_number) const {
  const std::filesystem::path path = get_run_path(run_number) / contacts_name;
  return has_shared_file(path) ? read_record<RunContacts>(path) : std::nullopt;
}

void JobDirectory::write_contacts(std::uint32_t run_number, const RunContacts& contacts) const {
  const std::filesystem::path path = get_run_path(run_number) / contacts_name;
  try {
    replace_file(path, format_record(contacts));
  } catch (const std::system_error& error) {
    if (error.code() == std::errc::no_space_on_device || error.code().value() == EDQUOT) {
      overwrite_record(path, format_record(contacts));
    }
    throw;
  }
}

bool JobDirectory::has_run_end(std::uint32_t run_number) const {
  return has_shared_file(get_run_path(run_number) / run_end_name);
}

std::optional<RunEnd> JobDirectory::read_run_end(std::uint32_t run_number) const {
  return has_run_end(run_number) ? read_record<RunEnd>(get_run_path(run_number) / run_end_name)
                                 : std::nullopt;
}

void JobDirectory::write_run_end(std::uint32_t run_number, const RunEnd& run_end) const {
  replace_file(get_run_path(run_number) / run_end_name, format_record(run_end));
}

std::optional<ResultDocument> JobDirectory::read_result() const {
  std::optional<std::string> text = read_shared_file(path_ / result_name);
  return text ? parse_own_result(std::move(*text), read_description()) : std::nullopt;
}

ResultDocument JobDirectory::record_result(ResultDocument document) const {
  const Fingerprints recorded = read_description().value_or(JobDescription{}).fingerprints;
  if (const std::optional<std::string> mismatch = describe_mismatch(recorded, document.fingerprints)) {
    throw std::system_error(EEXIST, std::generic_category(),
                            fmt::format("the result is not stored, because {} describes another job: {}",
                                        get_description_path().string(), *mismatch));
  }
  const JobDirectory writer = restrict_result_writer(*this, document);
  ResultDocument stored = writer.write_result(std::move(document), [this] { return read_result(); });
  // Only a job that `lifeline restart` has reopened can have a backup with another end.
  if (stored.state == RunState::finished && read_restart_approval(*this, stored.run_number).run_number > 0) {
    try {
      replace_file(get_run_path(stored.run_number) / result_copy_name, stored.text, {.is_durable = true});
    } catch (const std::system_error& error) {
      print_diagnostic(fmt::format("warning: the result has no second copy: {}", error.what()));
    }
  }
  return stored;
}

void JobDirectory::restore_result(const ResultDocument& document) const {
  if (document.state != RunState::finished ||
      !has_shared_file(get_run_path(document.run_number) / result_copy_name)) {
    return;
  }
  if (const std::optional<ResultDocument> stored = read_result();
      stored && stored->state != RunState::finished) {
    replace_job_file(get_result_path(), document.text, {.is_durable = true});
  }
}

std::string JobDirectory::read_result_fingerprint() const {
  return compute_fingerprint(read_shared_file(get_result_path()).value_or(""));
}

std::optional<ResultDocument> JobDirectory::read_private_result(
    JobId job_id, const std::string& earlier_fingerprint) const {
  std::optional<std::string> text = job_id.is_known() ? read_shared_file(get_result_path()) : std::nullopt;
  if (!text || compute_fingerprint(*text) == earlier_fingerprint) {
    return std::nullopt;
  }
  std::optional<ResultDocument> result = parse_result_document(std::move(*text));
  return result && result->fingerprints.job_id == job_id ? std::move(result) : std::nullopt;
}

ResultDocument JobDirectory::record_private_result(ResultDocument document,
                                                   const std::string& earlier_fingerprint) const {
  restrict_access(path_, false);
  const JobId job_id = document.fingerprints.job_id;
  const DirectoryState state = read_unchecked_state();
  // A foreign result.json would keep an unfinished job of this directory from resuming.
  const bool has_other_unfinished_job = state.run_number > 0 && !state.result && !state.has_damaged_result &&
                                        state.get_fingerprints().job_id.lineage != job_id.lineage;
  if (!has_other_unfinished_job) {
    const auto read_own_result = [&] { return read_private_result(job_id, earlier_fingerprint); };
    if (state.get_fingerprints().job_id != job_id) {
      return write_result(std::move(document), read_own_result);
    }
    try {  // A node with seeds has been given the job's shared directory.
      return restrict_result_writer(*this, document).write_result(document, read_own_result);
    } catch (const SupersededError&) {  // NOLINT(bugprone-empty-catch): its run has become a separate job.
    }
  }
  replace_file(path_ / fmt::format("result-{}.json", format_job_id(job_id)), document.text,
               {.is_durable = true});
  return document;
}

ResultDocument JobDirectory::write_result(
    ResultDocument document, const std::function<std::optional<ResultDocument>()>& read_own_result) const {
  const auto read_existing = [&] {
    // The size comes first: a file that another writer creates after the read is no foreign one.
    const std::optional<struct stat> status = try_read_status(get_result_path());
    const bool has_content = status && S_ISREG(status->st_mode) && status->st_size > 0;
    std::optional<ResultDocument> result = read_own_result();
    if (!result && has_content) {
      keep_replaced_file(get_result_path());
    }
    return result;
  };
  std::optional<ResultDocument> existing;
  try {
    existing =
        write_unless_intact(get_result_path(), document.text, {.is_durable = !is_temporary_}, read_existing,
                            [this](const auto&... arguments) { return write_job_file(arguments...); });
  } catch (const SupersededError&) {
    // A successor that was claimed after the write finds the result, and does not start.
    existing = read_own_result();
    if (!existing || existing->state != RunState::finished) {
      throw;
    }
  }
  if (!is_temporary_) {  // The writer of an existing file may have died before this.
    sync_path(path_);
    sync_own_name();
  }
  return std::move(existing ? *existing : document);
}

/// R65: the file moves into a pending directory, which a successor removes like a pending file. So a late
/// deletion fails, and cannot hit the result of a later run.
void JobDirectory::delete_result() const {
  const TemporaryFile pending_directory(get_result_path(), get_pending_prefix());
  create_directory_exclusively(pending_directory.get_path());
  check_fence();
  const std::filesystem::path path = pending_directory.get_path() / result_name;
  if (get_file_system().rename_file(get_result_path(), path) != 0 && errno != ENOENT) {
    throw std::system_error(errno, std::generic_category(), "cannot remove " + get_result_path().string());
  }
  sync_path(path_);
  discard_files(path);
  check_fence();
}

void JobDirectory::keep_damaged_result(std::uint32_t run_number) const {
  replace_with_link_or_copy(get_run_path(run_number) / "damaged-result.json", get_result_path());
}

std::optional<Bytes> read_recorded_problem(const JobDirectory& directory, const DirectoryState& state) {
  const std::string fingerprint = directory.find_problem_fingerprint(state);
  std::optional<Bytes> problem = fingerprint.empty() ? std::nullopt : directory.read_problem(fingerprint);
  if (!fingerprint.empty() && !problem) {
    throw std::runtime_error(fmt::format(
        "{}, which {} names, is missing or damaged. Complete the copy, restore the file, or give the "
        "problem's "
        "arguments again",
        directory.get_problem_path(fingerprint).string(),
        (state.result ? directory.get_result_path() : directory.get_description_path()).filename().string()));
  }
  return problem;
}

std::string read_token_file(const std::filesystem::path& path) {
  std::optional<std::string> token = parse_token(decode_text_file(read_file(path, max_token_file_size)));
  if (!token || token->size() < min_token_size) {
    throw std::runtime_error(fmt::format(
        "{} {}, and whoever guesses the token controls the job; write at least {} random characters, as with "
        "`openssl rand -hex 32`",
        path.string(), token ? "is too short" : "is empty", min_token_size));
  }
  return std::move(*token);
}

}  // namespace lifeline::detail
