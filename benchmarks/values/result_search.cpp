// Adds pseudo-random items to a large result. The environment variable RESULT_KIND selects its type.
#include <algorithm>
#include <array>
#include <chrono>
#include <cstdint>
#include <cstdlib>
#include <iostream>
#include <string_view>
#include <thread>
#include <vector>

#include "lifeline/lifeline.hpp"

namespace {

using Integer = std::uint64_t;

constexpr std::size_t top_count = 100'000;
constexpr std::size_t bin_count = 4'000'000;

Integer mix_bits(Integer value) {
  value = (value ^ (value >> 30U)) * 0xBF58476D1CE4E5B9U;
  value = (value ^ (value >> 27U)) * 0x94D049BB133111EBU;
  return value ^ (value >> 31U);
}

/// A multiple of 1/4, so that sums are exact in any order.
double get_weight(Integer item) {
  return static_cast<double>((item >> 62U) + 1) / 4;
}

/// Depends on each value and its index, but not on zeros at the end.
Integer compute_checksum(const auto& values, int factor) {
  Integer checksum = 0;
  for (Integer index = 0; const auto value : values) {
    checksum += ++index * static_cast<Integer>(value * factor);
  }
  return checksum;
}

struct TopItems {
  lifeline::TopK<Integer, top_count> top;

  void add_item(Integer item) { top.add(item); }
  [[nodiscard]] Integer report() const { return compute_checksum(top.items, 1); }
};

/// The baseline for TopItems.
struct SelectedItems {
  std::vector<Integer> items;
  Integer threshold = 0;

  void add_item(Integer item) {
    if (item > threshold) {
      items.push_back(item);
      if (items.size() == 2 * top_count) {
        std::nth_element(items.begin(), items.begin() + top_count - 1, items.end(), std::greater());
        items.resize(top_count);
        threshold = items.back();
      }
    }
  }
  void combine(const SelectedItems& other) {
    std::ranges::for_each(other.items, [this](Integer item) { add_item(item); });
  }
  [[nodiscard]] Integer report() const {
    std::vector<Integer> sorted_items = items;
    std::ranges::sort(sorted_items, std::greater());
    sorted_items.resize(std::min(items.size(), top_count));
    return compute_checksum(sorted_items, 1);
  }
};

struct VectorBins {
  std::vector<double> weights = std::vector<double>(bin_count);

  void add_item(Integer item) { weights[item % bin_count] += get_weight(item); }
  void combine(const VectorBins& other) {
    std::ranges::transform(weights, other.weights, weights.begin(), std::plus());
  }
  [[nodiscard]] Integer report() const { return compute_checksum(weights, 4); }
};

/// Its tasks are large too.
struct ArrayBins {
  static constexpr std::size_t task_padding_size = 3'000'000;
  std::array<double, bin_count> weights;

  void add_item(Integer item) { weights[item % bin_count] += get_weight(item); }
  [[nodiscard]] Integer report() const { return compute_checksum(weights, 4); }
};

struct HistogramBins {
  lifeline::DenseHistogram<> histogram;

  void add_item(Integer item) { histogram.add(item % bin_count, get_weight(item)); }
  [[nodiscard]] Integer report() const { return compute_checksum(histogram.report(), 4); }
};

struct Witnesses {
  std::vector<std::vector<Integer>> lists;

  void add_item(Integer item) { lists.emplace_back(8, item); }
  void combine(Witnesses other) { std::ranges::move(other.lists, std::back_inserter(lists)); }
  [[nodiscard]] Integer report() const {
    Integer checksum = 0;
    for (const std::vector<Integer>& list : lists) {
      checksum += list.back();
    }
    return checksum;
  }
};

template <typename Items>
constexpr std::size_t padding_size = 0;
template <>
constexpr std::size_t padding_size<ArrayBins> = ArrayBins::task_padding_size;

template <typename Items>
struct ResultSearch {
  using Result = Items;

  struct Task {
    Integer begin = 0;
    Integer end = 0;
    std::array<char, padding_size<Items>> padding{};
  };

  struct Report {
    Integer checksum = 0;
  };

  Integer item_count = Integer{1} << 26U;
  Integer items_per_task = 1024;
  Integer task_us = 0;
  bool sleeps = false;

  void declare_arguments(lifeline::Arguments& arguments) {
    arguments.add("--item-count", "The number of items", item_count, 1);
    arguments.add("--items-per-task", "The most items that one task adds", items_per_task, 1);
    arguments.add("--task-us", "The time for which such a task waits first", task_us);
    arguments.add_flag("--sleep", "It sleeps instead of spinning", sleeps);
  }

  static Report report(const Result& result) { return {result.report()}; }

  [[nodiscard]] Task make_root() const { return {.end = item_count}; }

  void execute(const Task& task, lifeline::Context<ResultSearch>& context) const {
    if (task.end - task.begin > items_per_task) {
      const Integer middle = task.begin + ((task.end - task.begin) / 2);
      context.spawn({.begin = task.begin, .end = middle});
      context.spawn({.begin = middle, .end = task.end});
      return;
    }
    const auto end_time = std::chrono::steady_clock::now() + std::chrono::microseconds(task_us);
    while (task_us > 0 && std::chrono::steady_clock::now() < end_time) {
      if (sleeps) {
        std::this_thread::sleep_until(end_time);
      }
    }
    Result& result = context.get_result();
    for (Integer index = task.begin; index < task.end; ++index) {
      result.add_item(mix_bits(index + 1));
    }
  }
};

}  // namespace

int main(int argc, char** argv) {
  const char* const variable = std::getenv("RESULT_KIND");  // NOLINT(concurrency-mt-unsafe)
  const std::array<std::pair<std::string_view, int (*)(int, const char* const*)>, 6> programs{
      {{"top-k", lifeline::run_main<ResultSearch<TopItems>>},
       {"selection", lifeline::run_main<ResultSearch<SelectedItems>>},
       {"vector", lifeline::run_main<ResultSearch<VectorBins>>},
       {"array", lifeline::run_main<ResultSearch<ArrayBins>>},
       {"histogram", lifeline::run_main<ResultSearch<HistogramBins>>},
       {"witnesses", lifeline::run_main<ResultSearch<Witnesses>>}}};
  for (const auto& [kind, run_program] : programs) {
    if (variable != nullptr && kind == variable) {
      return run_program(argc, argv);
    }
  }
  std::cerr << "set RESULT_KIND to top-k, selection, vector, array, histogram or witnesses\n";
  return 2;
}
