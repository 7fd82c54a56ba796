#include "os/system.hpp"

#include <fmt/format.h>
#include <sched.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/utsname.h>
#include <unistd.h>
#include <xxhash.h>

#include <array>
#include <cerrno>
#include <cstdlib>
#include <system_error>

#include "os/files.hpp"
#include "os/kernel_file.hpp"
#include "os/platform.hpp"

namespace lifeline::detail {
namespace {

void check_system_call(bool has_succeeded, const char* name) {
  if (!has_succeeded) {
    throw std::system_error(errno, std::generic_category(), name);
  }
}

/// 0 selects the kernel's default.
void set_time_slice(std::uint64_t duration_ns) {
  // The first version of the kernel's struct sched_attr, which the C library may not declare.
  struct Attributes {
    std::uint32_t size, policy;
    std::uint64_t flags;
    std::int32_t nice;
    std::uint32_t priority;
    std::uint64_t runtime_ns, deadline_ns, period_ns;
  } attributes{};
  if (::syscall(SYS_sched_getattr, 0, &attributes, sizeof(attributes), 0) == 0 &&
      attributes.policy == SCHED_OTHER) {
    attributes.runtime_ns = duration_ns;
    ::syscall(SYS_sched_setattr, 0, &attributes, 0);
  }
}

}  // namespace

Time get_monotonic_time() {
  return get_platform().get_monotonic_time();
}

std::uint64_t get_unix_time_ns() {
  return get_platform().get_unix_time_ns();
}

Duration get_thread_cpu_time() {
  timespec time{};
  check_system_call(::clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time) == 0, "clock_gettime");
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

std::uint64_t count_thread_reads() {
  std::ifstream file = open_kernel_file("/proc/thread-self/io");
  std::uint64_t count = 0;
  for (std::string name; file >> name >> count && name != "syscr:";) {
  }
  return count;
}

std::uint64_t get_peak_resident_bytes() {
  // getrusage() would include the peak of the parent process before exec.
  constexpr std::string_view label = "VmHWM:";
  const std::string status = read_file("/proc/self/status");
  const std::size_t offset = status.find(label);
  return offset == std::string::npos ? 0 : std::stoull(status.substr(offset + label.size())) * 1024;
}

std::uint64_t generate_random_number() {
  return get_platform().generate_random_number();
}

std::uint64_t generate_nonce() {
  return generate_random_number() | 1U;
}

pid_t get_thread_id() {
  return static_cast<pid_t>(::syscall(SYS_gettid));
}

std::vector<unsigned> get_allowed_cpus() {
  std::array<cpu_set_t, max_cpu_count / CPU_SETSIZE> mask{};
  check_system_call(::sched_getaffinity(0, sizeof(mask), mask.data()) == 0, "sched_getaffinity");
  std::vector<unsigned> cpus;
  for (unsigned cpu = 0; cpu < max_cpu_count; ++cpu) {
    if (CPU_ISSET_S(cpu, sizeof(mask), mask.data())) {
      cpus.push_back(cpu);
    }
  }
  return cpus;
}

void raise_descriptor_limit() {
  rlimit limit{};
  if (::getrlimit(RLIMIT_NOFILE, &limit) == 0) {
    limit.rlim_cur = limit.rlim_max;
    ::setrlimit(RLIMIT_NOFILE, &limit);
  }
}

void request_short_time_slice() {
  set_time_slice(100'000);  // The kernel's minimum. journal/node-process.md has the gain.
}

void reset_time_slice() {
  set_time_slice(0);
}

std::string get_host_name() {
  utsname names{};
  check_system_call(::uname(&names) == 0, "uname");
  return names.nodename;
}

std::string get_slurm_job_name() {
  const char* variable = std::getenv("SLURM_JOB_NAME");
  return variable != nullptr ? variable : "";
}

std::string get_default_failure_domain() {
  const char* variable = std::getenv("SLURM_TOPOLOGY_ADDR");
  const std::string topology_address = variable != nullptr ? variable : "";
  const std::size_t separator = topology_address.rfind('.');
  return separator == std::string::npos ? "" : topology_address.substr(0, separator);
}

std::vector<std::string> read_own_command_line() {
  std::vector<std::string> words;
  const std::string text = read_file("/proc/self/cmdline");
  for (std::size_t offset = 0; offset < text.size(); offset += words.back().size() + 1) {
    words.emplace_back(text.c_str() + offset);
  }
  return words;
}

std::filesystem::path get_executable_path() {
  return std::filesystem::read_symlink(executable_link);
}

std::string compute_fingerprint(BytesView bytes) {
  const XXH128_hash_t hash = XXH3_128bits(bytes.data(), bytes.size());
  return fmt::format("{:016x}{:016x}", hash.high64, hash.low64);
}

}  // namespace lifeline::detail
