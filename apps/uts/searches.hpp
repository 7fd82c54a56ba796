// The two searches of a UTS tree: in batches through a TaskBag, and one task at a time.
#pragma once

#include <chrono>
#include <cstdint>
#include <string>

#include "frame_stack.hpp"
#include "kernel.hpp"
#include "lifeline/context.hpp"
#include "lifeline/lifeline.hpp"
#include "lifeline/task_bag.hpp"
#include "tree.hpp"

namespace uts {

/// The `result` of the result document.
struct TreeReport {
  std::uint64_t task_count = 0;
  std::uint64_t leaf_count = 0;
  std::uint64_t max_depth = 0;
  std::string checksum;
};

TreeReport make_report(const TreeStatistics& statistics);

struct BatchedSearch;

class FrameBag {
 public:
  FrameBag() = default;
  explicit FrameBag(FrameStack stack) : stack_(std::move(stack)) {}

  [[nodiscard]] std::size_t size() const { return stack_.get_size(); }
  std::uint64_t process(const BatchedSearch& search, lifeline::BagContext<BatchedSearch>& context);
  FrameBag split() { return FrameBag(stack_.split_off()); }
  FrameBag split_top(std::size_t frame_count) { return FrameBag(stack_.split_top(frame_count)); }
  void merge(FrameBag&& other) { stack_.append(other.stack_); }

  void encode(lifeline::Encoder& encoder) const { stack_.encode(encoder); }
  void decode(lifeline::Decoder& decoder) { stack_.decode(decoder); }

 private:
  FrameStack stack_;
};

struct BatchedSearch {
  using Result = TreeStatistics;
  using Bag = FrameBag;

  Tree tree;
  Kernel kernel = Kernel::scalar;

  [[nodiscard]] auto get_derived_data() const { return std::tie(tree, lifeline::ignore_math_library); }
  [[nodiscard]] static Bag make_root_bag();
  [[nodiscard]] static TreeReport report(const Result& result) { return make_report(result); }
};

/// A task visits the first child of its frame, so there is one task for each node.
struct TimedSearch {
  using Task = Frame;
  using Result = TreeStatistics;

  Tree tree;
  std::chrono::nanoseconds task_duration{};

  [[nodiscard]] auto get_derived_data() const { return std::tie(tree, lifeline::ignore_math_library); }
  [[nodiscard]] static Task make_root() { return root_frame; }
  void execute(const Task& task, lifeline::Context<TimedSearch>& context) const;
  [[nodiscard]] static TreeReport report(const Result& result) { return make_report(result); }
};

}  // namespace uts
