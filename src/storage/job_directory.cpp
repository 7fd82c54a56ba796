#include "storage/job_directory.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>

#include "os/files.hpp"
#include "os/json_text.hpp"
#include "os/system.hpp"
#include "transport/address.hpp"

namespace lifeline::detail {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(MappedFileInfo, argument, path, size, fingerprint)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Fingerprints, program, problem, mapped_files)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(JobDescription, fingerprints, start_unix_time_ns)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(RunContacts, addresses, lease_ms, refresh_unix_time_ns)
// NOLINTNEXTLINE(readability-identifier-naming)
NLOHMANN_JSON_SERIALIZE_ENUM(RunEndKind, {{RunEndKind::suspended, "suspended"},
                                          {RunEndKind::vacated, "vacated"},
                                          {RunEndKind::restarting, "restarting"},
                                          {RunEndKind::blocked, "blocked"}})
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(RunEnd, kind, cause)

namespace {

constexpr const char* token_name = "token";
constexpr const char* description_name = "job.json";
constexpr const char* result_name = "result.json";
constexpr const char* contacts_name = "contacts.json";
constexpr const char* run_end_name = "end.json";
constexpr std::string_view run_prefix = "run-";
constexpr std::string_view nonce_prefix = "nonce-";
constexpr std::size_t min_stored_token_size = 32;
constexpr std::size_t max_token_file_size = 4096;

template <typename Record>
std::optional<Record> read_record(const std::filesystem::path& path) {
  const std::optional<std::string> text = read_shared_file(path);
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

/// Returns what `read_existing` finds at `path`. If the file is absent or damaged, writes `contents` and
/// returns nothing.
template <typename Read>
auto write_unless_intact(const std::filesystem::path& path, std::string_view contents, WriteOptions options,
                         const Read& read_existing) {
  auto existing = read_existing();
  if (!existing && !create_file_exclusively(path, contents, options)) {
    existing = read_existing();
    if (!existing) {
      replace_file(path, contents, options);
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
  struct stat status{};
  return ::stat(path.c_str(), &status) == 0 && status.st_uid == ::geteuid() &&
         (status.st_mode & (S_IRWXG | S_IRWXO)) == 0;
}

}  // namespace

std::filesystem::path JobDirectory::get_run_path(std::uint32_t run_number) const {
  return path_ / fmt::format("{}{}", run_prefix, run_number);
}

std::filesystem::path JobDirectory::get_problem_path(const std::string& fingerprint) const {
  return path_ / fmt::format("problem-{}", fingerprint);
}

void JobDirectory::create_directory() const {
  std::error_code error;
  std::filesystem::create_directories(path_, error);
  if (error) {
    throw ArgumentError(fmt::format("--job-dir: cannot create {}: {}", path_.string(), error.message()));
  }
}

std::uint32_t JobDirectory::find_latest_run_number() const {
  const std::vector<std::uint64_t> numbers = list_numbered_entries(path_, run_prefix);
  return numbers.empty() ? 0 : static_cast<std::uint32_t>(std::ranges::max(numbers));
}

DirectoryState JobDirectory::read_state() const {
  // The files are read in the reverse order of their creation, so contacts imply a description.
  DirectoryState state{.run_number = find_latest_run_number()};
  if (state.run_number > 0) {
    state.run_end = read_record<RunEnd>(get_run_path(state.run_number) / run_end_name);
    state.contacts = read_record<RunContacts>(get_run_path(state.run_number) / contacts_name);
  }
  const auto is_address = [](const Address& address) { return parse_address(address).has_value(); };
  if (state.contacts && !std::ranges::all_of(state.contacts->addresses, is_address)) {
    state.contacts.reset();
  }
  state.description = read_record<JobDescription>(path_ / description_name);
  state.result = read_result();
  return state;
}

void JobDirectory::check_fingerprints(const DirectoryState& state, const Fingerprints& fingerprints) const {
  if (!state.result && !state.description) {
    return;
  }
  const Fingerprints& recorded = state.result ? state.result->fingerprints : state.description->fingerprints;
  const auto check_equal = [this](const char* subject, const std::string& expected, const std::string& actual,
                                  const char* advice) {
    if (!expected.empty() && !actual.empty() && actual != expected) {
      throw std::runtime_error(fmt::format(
          "refused: {0} holds a job with a different {1}: its {1} fingerprint is {2}, and that of "
          "this process is {3}{4}",
          path_.string(), subject, expected, actual, advice));
    }
  };
  const bool is_finished = state.result && state.result->state == RunState::finished;
  check_equal("program", recorded.program, fingerprints.program,
              is_finished
                  ? ""
                  : "; `lifeline restart --accept-build` lets a new build resume a job that is not running");
  for (const MappedFileInfo& file : fingerprints.mapped_files) {
    const auto expected = std::ranges::find(recorded.mapped_files, file.argument, &MappedFileInfo::argument);
    if (expected != recorded.mapped_files.end()) {
      check_same_contents(*expected, file);
    }
  }
  check_equal("problem", recorded.problem, fingerprints.problem, "");
}

JobDescription JobDirectory::record_job(const JobDescription& description, BytesView problem) const {
  const std::filesystem::path path = path_ / description_name;
  const std::optional<JobDescription> existing = write_unless_intact(
      path, format_record(description), {}, [&] { return read_record<JobDescription>(path); });
  check_fingerprints({.description = existing}, description.fingerprints);
  if (existing) {
    // The job has been released for a new build, or its input files have moved.
    Fingerprints current = description.fingerprints;
    current.mapped_files =
        current.mapped_files.empty() ? existing->fingerprints.mapped_files : current.mapped_files;
    if (existing->fingerprints.program.empty() ||
        current.mapped_files != existing->fingerprints.mapped_files) {
      replace_file(path, format_record(JobDescription{current, existing->start_unix_time_ns}),
                   {.is_durable = true});
    }
  }
  if (!read_problem(description.fingerprints.problem)) {
    replace_file(get_problem_path(description.fingerprints.problem), problem);
  }
  return existing.value_or(description);
}

std::optional<Bytes> JobDirectory::read_problem(const std::string& fingerprint) const {
  std::optional<Bytes> problem = read_shared_file(get_problem_path(fingerprint));
  return problem && compute_fingerprint(*problem) == fingerprint ? std::move(problem) : std::nullopt;
}

void JobDirectory::clear_program_fingerprint() const {
  if (std::optional<JobDescription> description = read_record<JobDescription>(path_ / description_name)) {
    description->fingerprints.program.clear();
    replace_file(path_ / description_name, format_record(*description), {.is_durable = true});
  }
}

bool JobDirectory::claim_run(std::uint32_t run_number) const {
  return std::filesystem::create_directory(get_run_path(run_number));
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

std::uint64_t JobDirectory::read_run_nonce(std::uint32_t run_number) const {
  const std::vector<std::uint64_t> nonces = list_numbered_entries(get_run_path(run_number), nonce_prefix);
  return nonces.empty() ? 0 : nonces.front();
}

std::optional<std::string> JobDirectory::read_token() const {
  return parse_token(read_shared_file(path_ / token_name).value_or(""));
}

std::string JobDirectory::establish_token(const std::optional<std::string>& required_token) const {
  const std::filesystem::path path = path_ / token_name;
  const std::string stored_token = is_private_file(path) ? read_token().value_or("") : "";
  std::string token =
      required_token.value_or(stored_token.size() >= min_stored_token_size ? stored_token : generate_token());
  if (token != stored_token) {
    replace_file(path, token + '\n', {.mode = 0600});
  }
  return token;
}

void JobDirectory::sync_job(const std::string& problem_fingerprint) const {
  for (const auto& path :
       {path_ / token_name, path_ / description_name, get_problem_path(problem_fingerprint), path_}) {
    sync_path(path);
  }
  // The job directory's own name. Its parent need not be readable.
  if (::access((path_ / "..").c_str(), R_OK) == 0) {
    sync_path(path_ / "..");
  }
}

void JobDirectory::write_contacts(std::uint32_t run_number, const RunContacts& contacts) const {
  replace_file(get_run_path(run_number) / contacts_name, format_record(contacts));
}

void JobDirectory::write_run_end(std::uint32_t run_number, const RunEnd& run_end) const {
  replace_file(get_run_path(run_number) / run_end_name, format_record(run_end));
}

std::optional<ResultDocument> JobDirectory::read_result() const {
  std::optional<std::string> text = read_shared_file(path_ / result_name);
  return text ? parse_result_document(std::move(*text)) : std::nullopt;
}

ResultDocument JobDirectory::record_result(ResultDocument document) const {
  std::optional<ResultDocument> existing = write_unless_intact(
      path_ / result_name, document.text, {.is_durable = !is_temporary_}, [this] { return read_result(); });
  if (!existing && !is_temporary_) {
    sync_path(path_);
  }
  return std::move(existing ? *existing : document);
}

void JobDirectory::delete_result() const {
  std::filesystem::remove(path_ / result_name);
}

std::string read_token_file(const std::filesystem::path& path) {
  std::optional<std::string> token = parse_token(read_file(path, max_token_file_size));
  if (!token) {
    throw std::runtime_error(fmt::format("{} is empty", path.string()));
  }
  return std::move(*token);
}

}  // namespace lifeline::detail
