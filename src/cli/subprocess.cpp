#include "cli/subprocess.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <spawn.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <system_error>

#include "os/files.hpp"

namespace lifeline::detail {
namespace {

/// Receives one output stream of a child process. It is in memory, because Slurm's commands exit with 0 when
/// a full disk discards their output.
class CapturedStream {
 public:
  CapturedStream() : descriptor_(::memfd_create("output", MFD_CLOEXEC)) {
    if (descriptor_ < 0) {
      throw std::system_error(errno, std::generic_category(), "cannot create a file in memory");
    }
  }
  ~CapturedStream() { ::close(descriptor_); }
  CapturedStream(const CapturedStream&) = delete;
  CapturedStream& operator=(const CapturedStream&) = delete;

  [[nodiscard]] int get_descriptor() const { return descriptor_; }
  [[nodiscard]] std::string read_text() const {
    return read_file(fmt::format("/proc/self/fd/{}", descriptor_));
  }

 private:
  int descriptor_;
};

bool has_any_prefix(std::string_view text, std::initializer_list<std::string_view> prefixes) {
  return std::ranges::any_of(prefixes, [&](std::string_view prefix) { return text.starts_with(prefix); });
}

/// Whether `variable` would hide jobs from squeue and scancel, or make sbatch wait for a job's end.
bool is_slurm_filter(std::string_view variable) {
  return has_any_prefix(variable, {"SQUEUE_", "SCANCEL_", "SBATCH_WAIT="});
}

/// Whether `variable` can describe the allocation of an enclosing Slurm job. sbatch would export it, and srun
/// would apply it to the new job. The exceptions tell the commands how to reach Slurm.
bool is_allocation_variable(std::string_view variable) {
  return has_any_prefix(variable, {"SLURM_", "SLURMD_", "SRUN_", "SBATCH_CPU_BIND", "SBATCH_MEM_BIND"}) &&
         !has_any_prefix(
             variable, {"SLURM_CONF=", "SLURM_CONF_SERVER=", "SLURM_CLUSTERS=", "SLURM_JWT=", "SLURM_SACK_"});
}

std::vector<char*> make_environment() {
  std::vector<char*> variables;
  for (char** entry = environ; *entry != nullptr; ++entry) {
    variables.push_back(*entry);
  }
  std::erase_if(variables, is_slurm_filter);
  if (std::ranges::any_of(variables, [](const char* variable) {
        return has_any_prefix(variable, {"SLURM_JOB_ID=", "SLURM_JOBID="});
      })) {
    std::erase_if(variables, is_allocation_variable);
  }
  variables.push_back(nullptr);
  return variables;
}

}  // namespace

std::string run_subprocess(std::vector<std::string> arguments) {
  std::signal(SIGCHLD, SIG_DFL);  // If the parent process ignores it, waitpid() fails.
  const CapturedStream output;
  const CapturedStream errors;
  std::vector<char*> pointers(arguments.size() + 1);
  std::ranges::transform(arguments, pointers.begin(), [](std::string& text) { return text.data(); });
  posix_spawn_file_actions_t actions;
  ::posix_spawn_file_actions_init(&actions);
  ::posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  ::posix_spawn_file_actions_adddup2(&actions, output.get_descriptor(), STDOUT_FILENO);
  ::posix_spawn_file_actions_adddup2(&actions, errors.get_descriptor(), STDERR_FILENO);
  pid_t pid = 0;
  const int error =
      ::posix_spawnp(&pid, pointers.front(), &actions, nullptr, pointers.data(), make_environment().data());
  ::posix_spawn_file_actions_destroy(&actions);
  if (error != 0) {
    throw std::system_error(error, std::generic_category(), "cannot run " + arguments.front());
  }
  int wait_status = 0;
  if (::waitpid(pid, &wait_status, 0) != pid || wait_status != 0) {
    const std::string text = errors.read_text();
    throw SubprocessError(arguments.front(), text.substr(0, text.find_last_not_of('\n') + 1), wait_status);
  }
  return output.read_text();
}

}  // namespace lifeline::detail
