#include "os/descendants.hpp"

#include <dirent.h>
#include <fcntl.h>
#include <poll.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <charconv>
#include <csignal>
#include <cstring>
#include <mutex>
#include <utility>

#include "os/signals.hpp"
#include "os/system.hpp"

namespace lifeline::detail {
namespace {

using namespace std::chrono_literals;

constexpr Duration thread_stop_timeout = 100ms;
/// A killed process that waits for a file server can take any time to exit.
constexpr Duration kill_timeout = 1s;
/// The children of an ended thread also pass to the main thread, and user code gets this long to reap those.
constexpr Duration orphan_reap_interval = 3s;
/// Listing the children takes about a microsecond for each process of the machine.
constexpr Duration listing_interval = 50ms;
constexpr int peek_options = WEXITED | WNOHANG | WNOWAIT | __WALL;

std::atomic<bool> has_adopted_orphans = false;
std::atomic<unsigned> stopped_thread_count = 0;
std::span<const pid_t> inherited_pids;
bool has_inherited_automatic_reaping = false;

/// The kernel then keeps neither a zombie nor the resource usage of a child that has ended.
bool are_children_reaped_automatically() {
  struct sigaction action{};
  ::sigaction(SIGCHLD, nullptr, &action);
  return action.sa_handler == SIG_IGN || (action.sa_flags & SA_NOCLDWAIT) != 0;
}

bool has_child(idtype_t selector, pid_t pid = 0) {
  siginfo_t information{};
  return ::waitid(selector, pid, &information, peek_options) == 0;
}

/// Calls `visit` with each name in `directory` that is a number. Unlike readdir(), it allocates nothing.
template <typename Visit>
void visit_ids(const char* directory, const Visit& visit) {
  const int descriptor = ::open(directory, O_RDONLY | O_DIRECTORY | O_CLOEXEC);
  alignas(dirent64) std::array<char, 4096> buffer{};
  for (long size = 0; (size = ::syscall(SYS_getdents64, descriptor, buffer.data(), buffer.size())) > 0;) {
    for (const char* entry = buffer.data(); entry < buffer.data() + size;) {
      const char* const name = entry + offsetof(dirent64, d_name);
      if (pid_t id = 0; std::from_chars(name, name + std::strlen(name), id).ec == std::errc()) {
        visit(id);
      }
      std::uint16_t entry_size = 0;
      std::memcpy(&entry_size, entry + offsetof(dirent64, d_reclen), sizeof(entry_size));
      entry += entry_size;
    }
  }
  ::close(descriptor);
}

/// Returns the number of calls of `visit`. Not every kernel has /proc/PID/task/TID/children.
template <typename Visit>
std::size_t visit_children(std::span<const pid_t> omitted_pids, const Visit& visit) {
  std::size_t child_count = 0;
  if (has_child(P_ALL)) {
    visit_ids("/proc", [&](pid_t pid) {
      if (has_child(P_PID, pid) && std::ranges::find(omitted_pids, pid) == omitted_pids.end()) {
        ++child_count;
        visit(pid);
      }
    });
  }
  return child_count;
}

std::size_t count_own_children() {
  return visit_children(inherited_pids, [](pid_t /*pid*/) {});
}

template <typename IsDone>
void poll_until(Duration timeout, const IsDone& is_done) {
  for (const Time deadline = get_monotonic_time() + timeout; !is_done() && get_monotonic_time() < deadline;) {
    ::poll(nullptr, 0, 1);
  }
}

void stop_other_threads() {
  struct sigaction action{};
  action.sa_handler = [](int /*signal_number*/) {
    ++stopped_thread_count;
    while (true) {
      ::pause();
    }
  };
  ::sigaction(SIGRTMAX, &action, nullptr);
  unsigned thread_count = 0;
  visit_ids("/proc/self/task", [&](pid_t thread_id) {
    if (thread_id != get_thread_id() && ::syscall(SYS_tgkill, ::getpid(), thread_id, SIGRTMAX) == 0) {
      ++thread_count;
    }
  });
  poll_until(thread_stop_timeout, [&] { return stopped_thread_count >= thread_count; });
}

/// Runs before the constructors of the program, which may start processes.
[[gnu::constructor(101)]] void record_inherited_children() {
  static const auto* const pids = new std::vector(list_children());
  inherited_pids = *pids;
  has_inherited_automatic_reaping = are_children_reaped_automatically();
}

}  // namespace

void adopt_orphans() {
  ::prctl(PR_SET_CHILD_SUBREAPER, 1);
  has_adopted_orphans = true;
  if (has_inherited_automatic_reaping && are_children_reaped_automatically()) {
    replace_signal_action(SIGCHLD, {});
  }
}

void stop_adopting_orphans() {
  ::prctl(PR_SET_CHILD_SUBREAPER, 0);
  has_adopted_orphans = false;
}

void reap_orphans(Time now) {
  static Time next_time{};
  static pid_t zombie_pid = 0;
  if (now < next_time) {
    return;
  }
  next_time = now + orphan_reap_interval;
  siginfo_t information{};
  ::waitid(P_ALL, 0, &information, peek_options | __WNOTHREAD);
  if (std::exchange(zombie_pid, information.si_pid) == information.si_pid && zombie_pid != 0) {
    while (::waitpid(-1, nullptr, WNOHANG | __WALL | __WNOTHREAD) > 0) {
    }
  }
}

std::vector<pid_t> list_children() {
  std::vector<pid_t> pids;
  visit_children({}, [&pids](pid_t pid) { pids.push_back(pid); });
  return pids;
}

bool has_descendants() {
  if (are_children_reaped_automatically()) {
    return true;
  }
  if (inherited_pids.empty()) {
    return has_child(P_ALL);
  }
  static std::mutex mutex;
  static Time next_listing_time{};
  static bool has_own_children = false;
  const std::scoped_lock lock(mutex);
  if (const Time now = get_monotonic_time(); now >= next_listing_time) {
    next_listing_time = now + listing_interval;
    has_own_children = count_own_children() > 0;
  }
  return has_own_children;
}

long get_reaped_child_counter() {
  rusage usage{};
  ::getrusage(RUSAGE_CHILDREN, &usage);
  return usage.ru_nvcsw + usage.ru_nivcsw + usage.ru_minflt;  // Every process has some of these.
}

void kill_children(std::span<const pid_t> spared_pids) {
  // The children of a killed process pass to this one, and the next round finds them.
  poll_until(kill_timeout, [spared_pids] {
    return visit_children(spared_pids, [](pid_t pid) {
             ::kill(pid, SIGKILL);
             ::waitpid(pid, nullptr, WNOHANG | __WALL);
           }) == 0;
  });
}

void kill_current_descendants() {
  if (has_adopted_orphans) {
    kill_children(inherited_pids);
  }
}

void kill_descendants() {
  if (has_adopted_orphans.exchange(false) && (count_own_children() > 0 || get_reaped_child_counter() > 0)) {
    stop_other_threads();
    kill_children(inherited_pids);
  }
}

}  // namespace lifeline::detail
