#include <fmt/format.h>

#include <cmath>

#include "cli/job_options.hpp"
#include "cli/subcommands.hpp"
#include "client/object_connection.hpp"
#include "lifeline/detail/callers.hpp"
#include "os/console.hpp"
#include "os/files.hpp"
#include "os/system.hpp"

namespace lifeline::detail {
namespace {

using namespace std::chrono_literals;

/// A result with a list is several times as large as its witness.
constexpr std::size_t max_file_size = 4 * max_object_size;

std::string read_witness_file(const std::string& path) {
  try {
    return read_file(path == "-" ? "/dev/stdin" : path, max_file_size);
  } catch (const std::runtime_error& error) {
    throw InputError(error.what());
  }
}

/// The tool has no code of the search, so a member evaluates the witness.
Proposal request_evaluation(const JobOptions& job, const std::string& path) {
  const double timeout_s = std::clamp(std::ceil(to_seconds(job.timeout)), 1.0, 1e6);
  const ProposalRequest request{read_witness_file(path), static_cast<std::uint32_t>(timeout_s)};
  JobClient client(job.get_existing_location());
  std::optional<ProposalReply> reply = client.ask_any_member(request, job.timeout + 2s);
  if (!reply) {
    throw std::runtime_error(describe_job_end(client.get_end().value()));
  }
  if (!reply->error.empty()) {
    const std::string message = fmt::format("{}: {}", path, reply->error);
    reply->is_input_error ? throw InputError(message) : throw std::runtime_error(message);
  }
  return std::move(reply->proposal);
}

/// As for any client's update, the reply means that no crash takes it back.
void update_incumbent(const JobOptions& job, const Proposal& proposal) {
  ObjectConnection connection(job.get_existing_location(), job.timeout, false);
  const CallPointer call =
      make_call({.address = make_address("incumbent")}, proposal.type_id, Opcode::combine, proposal.record);
  bool is_done = false;
  call->on_done = [&is_done](const Call& /*call*/) { is_done = true; };
  for (connection.submit_call(call); !is_done;) {
    connection.run_handlers(true);
  }
  get_call_result(*call);
}

}  // namespace

CommandAction define_propose_command(CLI::App& command) {
  const auto path = std::make_shared<std::string>();
  command
      .add_option("file", *path,
                  "A witness in JSON, or a result or status that has one; - for standard input")
      ->required();
  return [job = add_job_options(command, 30s), path] {
    const Proposal proposal = request_evaluation(*job, *path);
    update_incumbent(*job, proposal);
    print_output(fmt::format("proposed a solution with the value {}\n", proposal.value));
    return ExitCode::success;
  };
}

}  // namespace lifeline::detail
