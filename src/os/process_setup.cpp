#include "os/process_setup.hpp"

#include <fcntl.h>
#include <pthread.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <ucontext.h>
#include <unistd.h>

#include <algorithm>
#include <span>
#include <system_error>

#include "os/elf_file.hpp"
#include "os/kernel_file.hpp"
#include "os/system.hpp"
#include "wire/thread_reserve.hpp"

// AddressSanitizer defines these. Unless it knows the stack, an exception leaves that stack's frames
// poisoned. NOLINTBEGIN(*-reserved-identifier, cert-dcl37-c, cert-dcl51-cpp, readability-identifier-naming)
extern "C" [[gnu::weak]] void __sanitizer_start_switch_fiber(void** fake_stack, const void* bottom,
                                                             std::size_t size);
extern "C" [[gnu::weak]] void __sanitizer_finish_switch_fiber(void* fake_stack, const void** previous_bottom,
                                                              std::size_t* previous_size);
// NOLINTEND(*-reserved-identifier, cert-dcl37-c, cert-dcl51-cpp, readability-identifier-naming)

namespace lifeline::detail {
namespace {

constexpr std::size_t min_unlimited_stack_bytes = std::size_t{8} << 20U;
constexpr std::size_t max_unlimited_stack_bytes = std::size_t{1} << 30U;
/// For the frames of the runtime below a task.
constexpr std::size_t runtime_stack_bytes = std::size_t{64} << 10U;

std::size_t get_soft_limit(int resource) {
  rlimit limit{};
  ::getrlimit(resource, &limit);
  return limit.rlim_cur;
}

/// An unused stack takes no memory, but counts toward the limits on the address space. Where there is one,
/// the stacks get an eighth of it.
std::size_t choose_unlimited_stack_size() {
  constexpr int strict_overcommit_mode = 2;
  constexpr std::size_t other_thread_count = 16;
  const auto physical_bytes = static_cast<std::size_t>(::sysconf(_SC_PHYS_PAGES) * ::sysconf(_SC_PAGESIZE));
  int overcommit_mode = 0;
  open_kernel_file("/proc/sys/vm/overcommit_memory") >> overcommit_mode;
  const std::size_t address_space_bytes =
      std::min({get_soft_limit(RLIMIT_AS), get_soft_limit(RLIMIT_DATA),
                overcommit_mode == strict_overcommit_mode ? physical_bytes : SIZE_MAX});
  const std::size_t share_bytes = address_space_bytes / 8 / (get_allowed_cpus().size() + other_thread_count);
  return std::clamp(std::min(share_bytes, physical_bytes / 2), min_unlimited_stack_bytes,
                    max_unlimited_stack_bytes);
}

std::size_t count_thread_local_bytes() {
  std::size_t byte_count = 0;
  for (const dl_phdr_info& object : list_loaded_objects()) {
    for (const auto& segment : std::span(object.dlpi_phdr, object.dlpi_phnum)) {
      byte_count += segment.p_type == PT_TLS ? segment.p_memsz : 0;
    }
  }
  return byte_count;
}

struct StackRange {
  const void* bottom = nullptr;
  std::size_t size = 0;
};

/// `fake_stack` is null if the current stack is not used again.
void begin_stack_switch(void** fake_stack, StackRange next_stack) {
  if (&__sanitizer_start_switch_fiber != nullptr) {
    __sanitizer_start_switch_fiber(fake_stack, next_stack.bottom, next_stack.size);
  }
}

/// Returns the previous stack.
StackRange finish_stack_switch(void* fake_stack) {
  StackRange previous_stack;
  if (&__sanitizer_finish_switch_fiber != nullptr) {
    __sanitizer_finish_switch_fiber(fake_stack, &previous_stack.bottom, &previous_stack.size);
  }
  return previous_stack;
}

}  // namespace

void set_default_stack_size(std::size_t extra_size) {
  const std::size_t limit = get_soft_limit(RLIMIT_STACK);
  const std::size_t size = (limit == RLIM_INFINITY ? choose_unlimited_stack_size() : limit) +
                           count_thread_local_bytes() + runtime_stack_bytes + extra_size;
  pthread_attr_t attributes;
  if (::pthread_getattr_default_np(&attributes) == 0) {
    std::size_t default_size = 0;
    ::pthread_attr_getstacksize(&attributes, &default_size);
    ::pthread_attr_setstacksize(&attributes, std::max(size, default_size));
    ::pthread_setattr_default_np(&attributes);
    ::pthread_attr_destroy(&attributes);
  }
}

void call_on_new_stack(const std::function<void()>& function) {
  constexpr std::size_t guard_size = std::size_t{1} << 20U;
  const std::size_t size = get_default_stack_size() + guard_size;
  void* const stack = ::mmap(nullptr, size, PROT_READ | PROT_WRITE,
                             MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE | MAP_STACK, -1, 0);
  if (stack == MAP_FAILED) {
    throw std::system_error(errno, std::generic_category(),
                            "cannot allocate a stack for the program's values");
  }
  ::mprotect(stack, guard_size, PROT_NONE);
  thread_local const std::function<void()>* called_function = nullptr;  // makecontext passes only integers.
  called_function = &function;
  ucontext_t caller{};
  ucontext_t callee{};
  ::getcontext(&callee);
  callee.uc_stack = {.ss_sp = stack, .ss_flags = 0, .ss_size = size};
  callee.uc_link = &caller;
  const auto run_function = +[] {
    const StackRange caller_stack = finish_stack_switch(nullptr);
    (*called_function)();
    begin_stack_switch(nullptr, caller_stack);
  };
  ::makecontext(&callee, run_function, 0);
  void* fake_stack = nullptr;
  begin_stack_switch(&fake_stack, {.bottom = stack, .size = size});
  ::swapcontext(&caller, &callee);
  finish_stack_switch(fake_stack);
  called_function = nullptr;
  ::munmap(stack, size);
}

/// Also runs before the constructors of the program, which may open files.
[[gnu::constructor(101)]] void reserve_standard_descriptors() {
  for (const int descriptor : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    if (::fcntl(descriptor, F_GETFD) < 0) {
      ::open("/dev/null",
             descriptor == STDERR_FILENO ? O_WRONLY : O_RDONLY);  // Takes the lowest free number.
    }
  }
}

}  // namespace lifeline::detail
