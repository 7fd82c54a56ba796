// Sums indices in an order that each node derives by itself. A task holds a range of ranks in that order, so
// nodes with different orders count some indices twice.
#include <algorithm>
#include <chrono>
#include <cmath>
#include <cstdint>
#include <cstdlib>
#include <filesystem>
#include <numeric>
#include <string>
#include <thread>
#include <utility>
#include <variant>
#include <vector>

#include "lifeline/lifeline.hpp"

namespace {

constexpr std::uint32_t index_count = 1 << 15;

/// Sorts by the last bits of `sin`, or by values that differ by far more than a rounding error.
std::vector<std::uint32_t> make_order(bool is_robust) {
  std::vector<std::pair<double, std::uint32_t>> keys;
  for (std::uint32_t index = 0; index < index_count; ++index) {
    const double value = std::sin(index);
    keys.emplace_back(is_robust ? value : std::fmod(value, 0x1p-40), index);
  }
  std::ranges::sort(keys);
  std::vector<std::uint32_t> order(index_count);
  std::ranges::transform(keys, order.begin(), [](const auto& key) { return key.second; });
  return order;
}

class PrivateOrder {
 public:
  explicit PrivateOrder(std::vector<std::uint32_t> order) : order_(std::move(order)) {}
  std::uint32_t operator[](std::uint32_t rank) const { return order_[rank]; }
  [[nodiscard]] auto get_derived_data() const { return std::tie(order_); }

 private:
  std::vector<std::uint32_t> order_;
};

/// `make_search` sets the order.
struct GlobalOrder {
  static inline std::vector<std::uint32_t> order;
  std::uint32_t operator[](std::uint32_t rank) const { return order[rank]; }
};

/// The first task computes the order.
struct StaticOrder {
  std::uint32_t operator[](std::uint32_t rank) const {
    static const std::vector<std::uint32_t> order = make_order(false);
    return order[rank];
  }
};

/// Depends on the node, as if on its processor.
struct Kernel {
  bool is_fused = false;

  [[nodiscard]] static auto get_derived_data() { return std::tie(); }
};

struct DerivedProblem;

struct RankSum {
  struct Task {
    std::uint32_t begin = 0;
    std::uint32_t end = index_count;
  };
  using Result = std::uint64_t;

  struct Report {
    Result sum;
  };

  const DerivedProblem* problem = nullptr;
  Kernel kernel;
  bool flag = false;
  std::variant<std::vector<std::uint32_t>, PrivateOrder, GlobalOrder, StaticOrder> order;

  [[nodiscard]] static Task make_root() { return {}; }
  [[nodiscard]] static Report report(Result sum) { return {sum}; }
  void execute(const Task& task, lifeline::Context<RankSum>& context) const;
};

struct DerivedProblem {
  std::string source;
  std::string finish_path;

  void declare_arguments(lifeline::Arguments& arguments) {
    arguments.add("source", "vector, robust, environment, flag, private, global, declared, static or task",
                  source);
    arguments.add("finish", "Tasks are slow until this file exists", finish_path);
  }

  [[nodiscard]] RankSum make_search() const {
    // NOLINTNEXTLINE(concurrency-mt-unsafe): no thread changes the environment.
    const bool has_tunables = std::getenv("GLIBC_TUNABLES") != nullptr;
    RankSum search{
        .problem = this, .kernel = {.is_fused = !has_tunables}, .flag = source == "flag" && has_tunables};
    const bool uses_environment = source == "environment" || source == "private" || source == "global";
    std::vector<std::uint32_t> order = make_order(source != "vector");
    std::swap(order.front(), order[uses_environment && has_tunables ? 1 : 0]);
    if (source == "private" || source == "declared") {
      search.order = PrivateOrder(std::move(order));
    } else if (source == "global") {
      GlobalOrder::order = std::move(order);
      search.order = GlobalOrder();
    } else if (source == "static") {
      search.order = StaticOrder();
    } else {
      search.order = std::move(order);
    }
    return search;
  }

  [[nodiscard]] auto get_derived_data() const {
    const bool has_math_in_tasks = source == "static" || source == "task";
    return std::tuple(GlobalOrder::order,
                      has_math_in_tasks ? std::nullopt : std::optional(lifeline::ignore_math_library));
  }
};

void RankSum::execute(const Task& task, lifeline::Context<RankSum>& context) const {
  if (task.end - task.begin > 1) {
    const std::uint32_t middle = std::midpoint(task.begin, task.end);
    context.spawn({task.begin, middle});
    context.spawn({middle, task.end});
    return;
  }
  if (!std::filesystem::exists(problem->finish_path)) {
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
  }
  if (problem->source == "task") {
    static const std::uint32_t order_hash = [] {
      const std::vector<std::uint32_t> indices = make_order(false);
      return std::accumulate(indices.begin(), indices.end(), 0U,
                             [](auto hash, auto index) { return (31 * hash) + index; });
    }();
    return context.add(order_hash);
  }
  context.add(std::visit([&](const auto& indices) { return indices[task.begin]; }, order));
}

}  // namespace

int main(int argc, char** argv) {
  return lifeline::run_main<DerivedProblem>(argc, argv);
}
