// Usage: sample-machine OUTPUT DURATION_S INTERFACE. Records this machine's counters twice a second, as
// differences. The columns are the tick (half seconds of Unix time); the idle, iowait, steal and all busy CPU
// time; the CPU time of the search's workers, network threads and other threads; the packets and kilobytes
// sent; and the kilobytes written to disk. CPU times are in units of 10 ms. A process belongs to the search
// if its program is in the directory of this one.
#include <unistd.h>

#include <array>
#include <cctype>
#include <chrono>
#include <cstdint>
#include <filesystem>
#include <fstream>
#include <iostream>
#include <map>
#include <sstream>
#include <string>
#include <thread>
#include <vector>

namespace {

namespace fs = std::filesystem;
using Counters = std::vector<std::int64_t>;

std::string read_line(const fs::path& path) {
  std::ifstream file(path);
  std::string line;
  std::getline(file, line);
  return line;
}

Counters parse_counters(const std::string& text) {
  std::istringstream stream(text);
  Counters counters;
  for (std::int64_t counter = 0; stream >> counter;) {
    counters.push_back(counter);
  }
  return counters;
}

/// The entries of /proc can vanish at any time.
std::vector<fs::path> list_entries(const fs::path& directory) {
  std::vector<fs::path> paths;
  std::error_code error;
  for (fs::directory_iterator entry(directory, error), end; !error && entry != end; entry.increment(error)) {
    paths.push_back(entry->path());
  }
  return paths;
}

class ThreadSampler {
 public:
  /// Returns the CPU time of the workers, the network threads and the other threads so far, in nanoseconds.
  std::array<std::int64_t, 3> sample_threads() {
    constexpr int max_mismatch_count = 3;  // A process may not have executed its program yet.
    for (const fs::path& process : list_entries("/proc")) {
      const std::string pid = process.filename();
      if (std::isdigit(pid[0]) == 0 || std::stoi(pid) <= ::getpid() ||
          mismatch_counts_[pid] > max_mismatch_count) {
        continue;
      }
      if (std::error_code error;
          fs::read_symlink(process / "exe", error).parent_path() == program_directory_) {
        add_thread_times(process);
      } else {
        ++mismatch_counts_[pid];
      }
    }
    return totals_ns_;
  }

 private:
  void add_thread_times(const fs::path& process) {
    for (const fs::path& thread : list_entries(process / "task")) {
      const Counters schedule = parse_counters(read_line(thread / "schedstat"));
      std::int64_t& previous_ns = previous_times_ns_[thread.filename()];
      if (!schedule.empty() && schedule.front() > previous_ns) {
        const bool is_worker = read_line(thread / "comm") == "lifeline-worker";
        const bool is_network_thread = thread.filename() == process.filename();
        totals_ns_.at(is_worker ? 0 : is_network_thread ? 1 : 2) += schedule.front() - previous_ns;
        previous_ns = schedule.front();
      }
    }
  }

  fs::path program_directory_ = fs::read_symlink("/proc/self/exe").parent_path();
  std::map<std::string, std::int64_t> previous_times_ns_;
  std::map<std::string, int> mismatch_counts_;
  std::array<std::int64_t, 3> totals_ns_{};
};

/// Returns the numbers that follow `label` on the first line of the file that starts with it.
Counters read_labeled_counters(const fs::path& path, const std::string& label) {
  std::ifstream file(path);
  for (std::string line; std::getline(file >> std::ws, line);) {
    if (line.starts_with(label)) {
      return parse_counters(line.substr(label.size()));
    }
  }
  throw std::runtime_error(path.string() + " has no line for " + label);
}

Counters sample_counters(ThreadSampler& threads, const std::string& interface) {
  constexpr std::int64_t ns_per_unit = 10'000'000;
  const auto [worker_ns, network_ns, other_ns] = threads.sample_threads();
  const Counters cpu = read_labeled_counters("/proc/stat", "cpu ");
  const Counters network = read_labeled_counters("/proc/net/dev", interface + ':');
  const std::int64_t busy_time = cpu.at(0) + cpu.at(1) + cpu.at(2) + cpu.at(5) + cpu.at(6);
  return {cpu.at(3),
          cpu.at(4),
          cpu.at(7),
          busy_time,
          worker_ns / ns_per_unit,
          network_ns / ns_per_unit,
          other_ns / ns_per_unit,
          network.at(9),
          network.at(8) / 1000,
          read_labeled_counters("/proc/vmstat", "pgpgout ").at(0)};
}

}  // namespace

int main(int argc, char** argv) {
  using Clock = std::chrono::system_clock;
  constexpr std::chrono::milliseconds interval(500);
  if (argc != 4) {
    std::cerr << "usage: sample-machine OUTPUT DURATION_S INTERFACE\n";
    return 2;
  }
  std::ofstream output(argv[1]);
  const Clock::time_point end_time = Clock::now() + std::chrono::seconds(std::stoi(argv[2]));
  ThreadSampler threads;
  Counters previous;
  for (std::int64_t previous_tick = 0; Clock::now() < end_time;) {
    const std::int64_t tick = (Clock::now().time_since_epoch() / interval) + 1;
    std::this_thread::sleep_until(Clock::time_point(tick * interval));
    const Counters current = sample_counters(threads, argv[3]);
    previous.resize(current.size());
    output << tick - previous_tick;
    for (std::size_t index = 0; index < current.size(); ++index) {
      output << ' ' << current[index] - previous[index];
    }
    output << '\n' << std::flush;
    previous = current;
    previous_tick = tick;
  }
}
