// What the runtime asks of the operating system.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <filesystem>
#include <string>
#include <vector>

#include "wire/types.hpp"

namespace lifeline::detail {

inline constexpr std::size_t max_cpu_count = 8192;
inline constexpr const char* executable_link = "/proc/self/exe";

Time get_monotonic_time();
std::uint64_t get_unix_time_ns();
Duration get_thread_cpu_time();
std::uint64_t get_peak_resident_bytes();

/// Returns the number of system calls by which the calling thread has read from a file, a pipe or a socket.
std::uint64_t count_thread_reads();

inline std::chrono::steady_clock::time_point to_time_point(Time time) {
  return std::chrono::steady_clock::time_point(time);
}

/// Returns 64 bits from the kernel's cryptographic generator.
std::uint64_t generate_random_number();
/// Returns a random identifier other than 0, which stands for "none".
std::uint64_t generate_nonce();

/// Returns the kernel's id of the calling thread. Async-signal-safe. glibc has gettid() only since 2.30.
pid_t get_thread_id();

/// Returns the CPUs in the calling thread's affinity mask.
std::vector<unsigned> get_allowed_cpus();

/// Raises the soft limit on open descriptors to the hard limit.
void raise_descriptor_limit();

/// Lets the calling thread preempt a running thread as soon as it wakes, without a larger share of the CPU.
/// Needs no privilege. Has no effect before Linux 6.12.
void request_short_time_slice();

/// Undoes that, also for a thread or a process that has inherited it.
void reset_time_slice();

std::string get_host_name();

/// Returns SLURM_TOPOLOGY_ADDR without its last component, which is the node. Empty if that is not set.
std::string get_default_failure_domain();

/// Is empty outside a Slurm job.
std::string get_slurm_job_name();

std::filesystem::path get_executable_path();

/// Returns the arguments with which this process was executed.
std::vector<std::string> read_own_command_line();

/// Returns 32 hexadecimal digits.
std::string compute_fingerprint(BytesView bytes);

}  // namespace lifeline::detail
