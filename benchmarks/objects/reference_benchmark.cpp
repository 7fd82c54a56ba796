// Measures global references from inside tasks. The result lists the median, the 99th percentile and the
// maximum of each measurement, in nanoseconds.
//
//   local    the cost of `add`, `get_cached_bound`, caches and remembered entries, and the latency of remote
//            operations
//   bounds   the time from `propose` until each other task sees the bound (on one machine)
#include <lifeline/lifeline.hpp>
#include <set>
#include <thread>

#include "object_history.hpp"

namespace {

using lifeline::GlobalRef;
using object_history::get_time_ns;
using Sum = GlobalRef<lifeline::Accumulator<std::uint64_t>>;

constexpr std::uint32_t accumulator_count = 20'000;

struct ReferenceBenchmark {
  std::string mode;
  std::uint64_t task_count = 1;
  GlobalRef<lifeline::MaximumRecord<std::int64_t>> bound{"incumbent"};

  struct Task {
    std::uint64_t first = 0;
    std::uint64_t count = 0;
  };
  using Result = std::map<std::string, std::multiset<double>>;
  using Context = lifeline::Context<ReferenceBenchmark>;

  void declare_arguments(lifeline::Arguments& arguments) {
    arguments.add("mode", "local or bounds", mode);
    arguments.add("--tasks", "The number of measuring tasks; for `bounds`, the number of workers", task_count,
                  1);
  }

  void validate() const {
    if (mode != "local" && mode != "bounds") {
      throw lifeline::InputError("mode: expected local or bounds");
    }
  }

  [[nodiscard]] Task make_root() const { return {.count = task_count}; }

  void execute(const Task& task, Context& context) const {
    if (task.count > 1) {
      context.spawn({task.first + (task.count / 2), task.count - (task.count / 2)});
      context.spawn({task.first, task.count / 2});
    } else if (mode == "local") {
      measure_operations(context);
      measure_caches(context);
    } else {
      measure_bounds(task, context);
    }
  }

  /// A Zipf-distributed sample of the accumulators.
  static const std::vector<Sum>& get_sums() {
    static const std::vector<Sum> sums = [] {
      std::vector<Sum> sample;
      std::mt19937_64 random(1);  // NOLINT(cert-msc51-cpp, cert-msc32-c)
      auto zipf = object_history::make_zipf_distribution(accumulator_count);
      std::generate_n(std::back_inserter(sample), 1U << 16U, [&] { return Sum("sum", zipf(random)); });
      return sample;
    }();
    return sums;
  }

  template <typename Function>
  static void measure_calls(Context& context, const std::string& name, int sample_count, int call_count,
                            Function call) {
    for (int sample = 0; sample < sample_count; ++sample) {
      const std::int64_t start_ns = get_time_ns();
      // A narrower counter can be spilled, and then loaded as a whole word, which stalls for longer than a
      // call.
      for (std::int64_t index = 0; index < call_count; ++index) {
        call(static_cast<std::uint16_t>(index));
      }
      const auto duration_ns = static_cast<double>(get_time_ns() - start_ns);
      context.get_result()[name].insert(duration_ns / call_count);
    }
  }

  void measure_operations(Context& context) const {
    const std::vector<Sum>& sums = get_sums();
    const GlobalRef<lifeline::Table<int, int>> table("table");
    volatile std::int64_t sink = 0;
    int key = 0;
    measure_calls(context, "get_cached_bound", 50, 1 << 20,
                  [&](auto) { sink = bound.get_cached_bound(context); });
    measure_calls(context, "add_one", 50, 1 << 20, [&](auto) { sums[0].add(context, 1U); });
    measure_calls(context, "add_zipf", 50, 1 << 20, [&](auto index) { sums[index].add(context, 1U); });
    measure_calls(context, "read", 3000, 1, [&](auto) { sink = table.find(context, ++key).value_or(0); });
    measure_calls(context, "claim", 3000, 1, [&](auto) { sink = table.claim(context, ++key, 0) ? 1 : 0; });
    measure_calls(context, "claim_4096", 100, 1, [&](auto) {
      key += 4096;
      sink = table.claim_all(context, std::views::iota(key - 4096, key), 0).back() ? 1 : 0;
    });
  }

  /// The 1,024 keys fit into the processor's cache, and the 2^23 do not.
  static void measure_caches(Context& context) {
    const lifeline::Cache<std::uint64_t, std::uint64_t> cache("cache");
    const lifeline::Cache<std::uint64_t, std::uint64_t> large_cache("large_cache");
    const lifeline::Cache<std::string, int> text_cache("text_cache");
    const GlobalRef<lifeline::Table<std::uint64_t, std::uint64_t>> table("remembered");
    const GlobalRef<lifeline::Table<std::string, std::string>> text_table("remembered_text");
    std::vector<std::string> texts;
    for (std::uint64_t key = 0; key < 1024; ++key) {
      table.get_or_insert(context, key, key);
      texts.push_back(std::to_string(key * 1'000'003));
      text_table.get_or_insert(context, texts.back(), texts.back());
    }
    volatile std::uint64_t sink = 0;
    std::uint64_t count = 0;
    const auto measure = [&](const std::string& name, auto call) {
      measure_calls(context, name, 50, 1 << 18,
                    [&](std::uint64_t index) { sink = call(index * 617 % 1024); });
    };
    measure("cache_insert", [&](auto key) { return cache.insert(context, key, key), 0U; });
    measure("cache_find", [&](auto key) { return cache.find(context, key).value_or(0); });
    measure("cache_find_absent", [&](auto key) { return cache.find(context, ~key).value_or(0); });
    measure("cache_update_min", [&](auto key) { return cache.update_min(context, ~key, ~++count); });
    measure("cache_update_min_large",
            [&](auto) { return large_cache.update_min(context, ++count % (1U << 23U), 0U); });
    measure("cache_update_min_text", [&](auto key) { return text_cache.update_min(context, texts[key], 0); });
    measure("table_find_again", [&](auto key) { return table.find(context, key).value_or(0); });
    measure("table_find_again_text",
            [&](auto key) { return text_table.find(context, texts[key]).has_value(); });
  }

  /// The value of each proposal is its time.
  void measure_bounds(const Task& task, Context& context) const {
    std::int64_t last_bound = bound.get_cached_bound(context);
    const std::int64_t start_ns = get_time_ns();
    for (std::int64_t now = start_ns; now < start_ns + 4'000'000'000; now = get_time_ns()) {
      if (task.first == 0 && now > start_ns + 1'000'000'000) {
        bound.propose(context, now);
      } else if (const std::int64_t value = bound.get_cached_bound(context); value != last_bound) {
        last_bound = value;
        context.get_result()["bound_delay"].insert(static_cast<double>(get_time_ns() - value));
      }
      std::this_thread::sleep_for(std::chrono::microseconds(task.first == 0 ? 20'000 : 100));
    }
  }

  static std::map<std::string, std::array<double, 3>> report(const Result& result) {
    std::map<std::string, std::array<double, 3>> percentiles;
    for (const auto& [name, values] : result) {
      const std::vector sorted(values.begin(), values.end());
      percentiles[name] = {sorted[sorted.size() / 2], sorted[sorted.size() * 99 / 100], sorted.back()};
    }
    return percentiles;
  }
};

}  // namespace

int main(int argc, char** argv) {
  return lifeline::run_main<ReferenceBenchmark>(argc, argv);
}
