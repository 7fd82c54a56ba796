// Aborts if the main thread, which is a node's network thread, calls any function of a user's type.
#include <unistd.h>

#include <chrono>
#include <cstdint>
#include <cstdlib>
#include <filesystem>
#include <lifeline/lifeline.hpp>
#include <map>
#include <optional>
#include <thread>

namespace {

void abort_on_main_thread() {
  if (::gettid() == ::getpid()) {
    std::abort();
  }
}

class ProbedSum {
 public:
  ProbedSum() { abort_on_main_thread(); }
  explicit ProbedSum(std::uint64_t sum) : sum_(sum) { abort_on_main_thread(); }
  ProbedSum(const ProbedSum& other) : ProbedSum(other.sum_) {}
  ProbedSum(ProbedSum&& other) noexcept : ProbedSum(other.sum_) {}
  ProbedSum& operator=(const ProbedSum&) = default;
  ProbedSum& operator=(ProbedSum&&) = default;
  ~ProbedSum() { abort_on_main_thread(); }

  [[nodiscard]] std::uint64_t get_sum() const { return sum_; }

  void combine(const ProbedSum& other) {
    abort_on_main_thread();
    sum_ += other.sum_;
  }
  void encode(lifeline::Encoder& encoder) const {
    abort_on_main_thread();
    encoder.write(sum_);
  }
  void decode(lifeline::Decoder& decoder) {
    abort_on_main_thread();
    decoder.read_into(sum_);
  }

 private:
  std::uint64_t sum_ = 0;
};

/// Counts the leaves of a binary tree in each round. Those of the first wait for the file `release`.
struct ThreadProbeSearch {
  using Round = ProbedSum;  ///< The leaves of the earlier rounds.
  using Task = ProbedSum;   ///< The height of the subtree.
  struct Result {
    ProbedSum leaf_count;
    std::map<std::uint64_t, ProbedSum> task_counts;
  };

  static constexpr std::uint64_t height = 6;
  static constexpr std::uint64_t round_count = 20;

  [[nodiscard]] static Task make_root() { return Task(height); }

  static void execute(const Task& task, lifeline::Context<ThreadProbeSearch>& context) {
    const ProbedSum one(1);
    lifeline::GlobalRef<lifeline::Accumulator<ProbedSum>>("sum").add(context, one);
    lifeline::GlobalRef<lifeline::MaximumRecord<std::uint64_t, ProbedSum>>("incumbent")
        .propose(context, context.get_round().get_sum() + height - task.get_sum(), one);
    lifeline::GlobalRef<lifeline::Table<std::uint64_t, ProbedSum>>("table").get_or_insert(
        context, task.get_sum(), one);
    context.get_result().task_counts[task.get_sum()].combine(one);
    if (task.get_sum() > 0) {
      context.spawn(Task(task.get_sum() - 1));
      return context.spawn(Task(task.get_sum() - 1));
    }
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
    std::filesystem::exists("release") ? context.get_result().leaf_count.combine(one) : context.spawn(task);
  }

  static std::optional<Round> set_up_next_round(const Round& round, const Result& result,
                                                lifeline::SetupContext& /*context*/) {
    const std::uint64_t leaf_count = report(round, result);
    return leaf_count < (round_count << height) ? std::optional(Round(leaf_count)) : std::nullopt;
  }

  static std::uint64_t report(const Round& round, const Result& result) {
    return round.get_sum() + result.leaf_count.get_sum();
  }
};

}  // namespace

int main(int argc, char** argv) {
  return lifeline::run_main<ThreadProbeSearch>(argc, argv);
}
