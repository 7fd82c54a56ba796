#include "workers/cpu_handover.hpp"

#include "os/system.hpp"

namespace lifeline::detail {

void CpuHandover::prepare_sleep() {
  thread_local const pid_t own_thread_id = get_thread_id();
  thread_id_ = own_thread_id;
}

void CpuHandover::pin_to_current_cpu() {
  const int cpu = sched_getcpu();
  cpu_set_t cpus;
  if (cpu < 0 || sched_getaffinity(thread_id_, sizeof(cpus), &cpus) != 0 || !CPU_ISSET(cpu, &cpus) ||
      CPU_COUNT(&cpus) == 1) {
    return;
  }
  original_cpus_ = cpus;
  CPU_ZERO(&cpus);
  CPU_SET(cpu, &cpus);
  sched_setaffinity(thread_id_, sizeof(cpus), &cpus);
}

void CpuHandover::restore_affinity() {
  if (original_cpus_) {
    sched_setaffinity(0, sizeof(cpu_set_t), &*original_cpus_);
    original_cpus_.reset();
  }
}

}  // namespace lifeline::detail
