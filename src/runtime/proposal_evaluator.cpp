#include "runtime/proposal_evaluator.hpp"

#include <fmt/format.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <cstring>

#include "os/files.hpp"
#include "processes/process_program.hpp"
#include "workers/task_failure.hpp"

namespace lifeline::detail {
namespace {

[[noreturn]] void run_child(const ProgressReporter& reporter, const ProposalRequest& request,
                            int descriptor) {
  const rlimit no_core_file{};
  ::setrlimit(RLIMIT_CORE, &no_core_file);
  sigset_t signals;
  ::sigemptyset(&signals);
  ::pthread_sigmask(SIG_SETMASK, &signals, nullptr);
  ::alarm(request.timeout_s);
  ProposalReply reply;
  try {
    reply.proposal = reporter.evaluate_proposal(request.json_text);
  } catch (...) {
    reply.error = describe_current_exception();
  }
  write_fully(descriptor, encode(reply));
  std::_Exit(EXIT_SUCCESS);
}

std::string describe_child_end(int wait_status, const ProposalRequest& request) {
  if (!WIFSIGNALED(wait_status)) {
    return "`evaluate_witness` has ended its process";
  }
  return WTERMSIG(wait_status) == SIGALRM
             ? fmt::format("`evaluate_witness` has not returned within {} s", request.timeout_s)
             : fmt::format("`evaluate_witness` has crashed: {}", ::strsignal(WTERMSIG(wait_status)));
}

ProposalReply evaluate_in_worker(const ProcessProgram& program, const ProposalRequest& request) {
  try {
    return {.proposal =
                program.evaluate_in_worker(request.json_text, std::chrono::seconds(request.timeout_s))};
  } catch (const std::exception& error) {
    return {.error = error.what()};
  }
}

}  // namespace

ProposalReply evaluate_proposal(const ProgressReporter* reporter, const ProposalRequest& request) {
  if (reporter == nullptr) {
    return {.error = "the job is no branch-and-bound"};
  }
  if (const auto* program = dynamic_cast<const ProcessProgram*>(reporter)) {
    return evaluate_in_worker(*program, request);
  }
  const int descriptor = ::memfd_create("proposal", MFD_CLOEXEC);
  const pid_t pid = descriptor < 0 ? -1 : ::fork();
  if (pid == 0) {
    run_child(*reporter, request, descriptor);
  }
  ProposalReply reply;
  try {
    if (pid < 0) {
      throw std::system_error(errno, std::generic_category(), "the node cannot start a child process");
    }
    int wait_status = 0;
    TEMP_FAILURE_RETRY(::waitpid(pid, &wait_status, 0));
    const std::string contents = read_file(fmt::format("/proc/self/fd/{}", descriptor));
    reply = contents.empty() ? ProposalReply{.error = describe_child_end(wait_status, request)}
                             : decode<ProposalReply>(contents);
  } catch (const std::exception& error) {
    reply = {.error = error.what(), .is_input_error = false};
  }
  ::close(descriptor);
  return reply;
}

}  // namespace lifeline::detail
