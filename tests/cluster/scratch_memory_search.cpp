// A search that is not thread-safe, all of whose reducers, serializers and operations use the same static
// scratch memory. The process aborts if two threads use it at once.
#include <atomic>
#include <cstdlib>
#include <lifeline/lifeline.hpp>
#include <thread>

namespace {

using namespace std::chrono_literals;

std::atomic<bool> is_scratch_in_use = false;
std::atomic<std::uint64_t> use_count = 0;

/// Only sleeps in some calls, since a large map has many values.
void use_scratch_memory(std::uint64_t sleep_period) {
  if (is_scratch_in_use.exchange(true)) {
    std::abort();
  }
  if (++use_count % sleep_period == 0) {
    std::this_thread::sleep_for(200us);
  }
  is_scratch_in_use = false;
}

template <std::uint64_t SleepPeriod>
class Sum {
 public:
  Sum(std::uint64_t value = 0) : value_(value) {}  // NOLINT(*-explicit-*)

  void combine(const Sum& other) {
    use_scratch_memory(SleepPeriod);
    value_ += other.value_;
  }

  void encode(lifeline::Encoder& encoder) const {
    use_scratch_memory(SleepPeriod);
    encoder.write(value_);
  }

  void decode(lifeline::Decoder& decoder) {
    use_scratch_memory(SleepPeriod);
    decoder.read_into(value_);
  }

  [[nodiscard]] std::uint64_t get_value() const { return value_; }

 private:
  std::uint64_t value_;
};

using SlowSum = Sum<1>;
using SumMap = std::map<std::uint64_t, Sum<1000>>;

std::uint64_t add_values(const SumMap& sums) {
  std::uint64_t total = 0;
  for (const auto& [key, sum] : sums) {
    total += sum.get_value();
  }
  return total;
}

struct Maximum {
  static constexpr std::string_view name = "maximum";
  std::uint64_t value = 0;
};

struct RaiseMaximum {
  static constexpr std::string_view name = "raise";
  static constexpr bool is_idempotent = true;
  std::uint64_t value = 0;

  void apply(Maximum& maximum) const {
    use_scratch_memory(1);
    maximum.value = std::max(maximum.value, value);
  }
};

struct ScratchMemorySearch {
  static constexpr bool is_thread_safe = false;
  static constexpr std::uint32_t leaf_count = 512;
  static constexpr std::uint32_t object_count = 8;

  std::string site;

  struct Task {
    std::uint32_t first_leaf = 0;
    std::uint32_t leaf_count = 0;
  };

  struct Result {
    SlowSum sum;
    SumMap sums;
  };

  using Context = lifeline::Context<ScratchMemorySearch>;

  static auto get_accumulator(std::uint32_t index) {
    return lifeline::GlobalRef<lifeline::Accumulator<SumMap>>("sums" + std::to_string(index % object_count));
  }

  static auto get_maximum(std::uint32_t index) {
    return lifeline::GlobalRef<Maximum>("maximum" + std::to_string(index % object_count));
  }

  void declare_arguments(lifeline::Arguments& arguments) {
    arguments.add("site", "What a leaf uses: result, large_result, accumulator or operation", site);
  }

  static Task make_root() { return {0, leaf_count}; }

  void execute(const Task& task, Context& context) const {
    if (task.leaf_count == 1) {
      return visit_leaf(task.first_leaf, context);
    }
    context.spawn({task.first_leaf, task.leaf_count / 2});
    context.spawn({task.first_leaf + (task.leaf_count / 2), task.leaf_count / 2});
  }

  void visit_leaf(std::uint32_t index, Context& context) const {
    std::this_thread::sleep_for(3ms);
    SumMap sums;
    for (std::uint64_t key = 0; key < 200; ++key) {
      sums[site == "accumulator" ? key : (key * leaf_count) + index] = 1;
    }
    if (site == "accumulator") {
      get_accumulator(index).add(context, sums);
    } else if (site == "operation") {
      get_maximum(index).apply(context, RaiseMaximum{index});
    } else {
      context.add(site == "result" ? Result{1, {}} : Result{0, std::move(sums)});
    }
  }

  std::uint64_t report(const Result& result, lifeline::SetupContext& context) const {
    std::uint64_t total = result.sum.get_value() + add_values(result.sums);
    for (std::uint32_t index = 0; index < object_count; ++index) {
      total += site == "accumulator" ? add_values(get_accumulator(index).read(context)) : 0;
      total += site == "operation" ? get_maximum(index).read(context).value : 0;
    }
    return total;
  }
};

}  // namespace

int main(int argc, char** argv) {
  return lifeline::run_main<ScratchMemorySearch>(argc, argv);
}
