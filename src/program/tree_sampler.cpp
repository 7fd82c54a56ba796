#include "program/tree_sampler.hpp"

#include <algorithm>
#include <mutex>
#include <utility>

#include "program/batch_scope.hpp"
#include "program/task_scope.hpp"
#include "wire/user_code.hpp"

namespace lifeline::detail {
namespace {

constexpr std::uint32_t max_share_count = 255;
/// Beyond this generation the population shrinks, so that a tree of any depth costs little more.
constexpr std::size_t full_generation_count = 64;
/// `should_split` is true in a copy of this age, since the caller can stop only between tasks.
constexpr auto split_age = std::chrono::milliseconds(300);

/// Keeps each bag with a probability that is proportional to its weight, up to 1, and divides its weight by
/// that probability. Systematic sampling spreads the kept bags evenly, and keeps at most `size` of them.
void sample_population(std::vector<WeightedBag>& population, std::size_t size,
                       std::mt19937_64& random_generator) {
  if (population.size() <= size) {
    return;
  }
  double interval = 0;
  for (const WeightedBag& bag : population) {
    interval += bag.weight / static_cast<double>(size);
  }
  // Siblings are neighbors, and a fixed stride could always select the same child of each.
  std::ranges::shuffle(population, random_generator);
  double position = std::uniform_real_distribution(0.0, interval)(random_generator);
  std::vector<WeightedBag> kept_bags;
  for (WeightedBag& bag : population) {
    position += std::min(bag.weight, interval);
    if (position >= interval) {
      position -= interval;
      kept_bags.push_back({std::move(bag.bytes), std::max(bag.weight, interval)});
    }
  }
  population = std::move(kept_bags);
}

}  // namespace

TreeSampler::TreeSampler(const Program& program, TreeSample sample, std::mt19937_64& random_generator)
    : program_(&program), sample_(std::move(sample)), random_generator_(&random_generator) {
  for (SharedBytes& chunk : std::exchange(sample_.chunks, {})) {
    children_.push_back({.bytes = std::move(chunk)});
  }
}

bool TreeSampler::run_tasks(const std::function<bool()>& should_continue) {
  while (task_count_ && !(parents_.empty() && children_.empty())) {
    if (parents_.empty()) {
      const std::size_t size = sample_.population_size * full_generation_count /
                               std::max(generation_count_++, full_generation_count);
      sample_population(children_, std::max<std::size_t>(size, 1), *random_generator_);
      parents_ = std::exchange(children_, {});
      std::ranges::reverse(parents_);
      continue;
    }
    if (!should_continue()) {
      return false;
    }
    if (!expand_bag(parents_.back())) {
      task_count_.reset();
    }
    parents_.pop_back();
  }
  return true;
}

bool TreeSampler::expand_bag(const WeightedBag& parent) {
  static thread_local TaskOrigin origin;
  origin = {.phase = &sample_.phase, .chunk = parent.bytes, .max_task_count = 1};
  const UserCodeScope scope(origin);
  const TaskScope task_scope;
  const std::unique_ptr<WorkerBag> bag = program_->make_bag(sample_.phase, sample_.service);
  if (bag->is_set_up()) {
    return false;
  }
  bag->load_chunk(parent.bytes.get_view());
  if (bag->is_empty()) {
    return true;
  }
  std::vector<EncodedBag> parts;
  bag->split_shares(max_share_count, parts);
  const std::atomic<std::uint32_t> signal = 0;
  std::mutex inspection_mutex;
  const YieldCondition one_task{.signal = &signal,
                                .task_limit = 1,
                                .inspection_mutex = &inspection_mutex,
                                .split_time = TaskSignals::Clock::now() + split_age};
  if (parts.empty()) {
    origin.running_bag = bag.get();
    *task_count_ += parent.weight * static_cast<double>(process_batch(*bag, one_task));
    origin.running_bag = nullptr;
    if (bag->get_key_record_size() > 0) {
      return false;  // A sample cannot tell how many keys are distinct.
    }
    if (bag->is_empty()) {
      return true;
    }
    bag->split_shares(max_share_count, parts);
  }
  EncodedBag remainder = bag->spill_and_encode(parts);
  parts.push_back(std::move(remainder));
  for (EncodedBag& part : parts) {
    children_.push_back({SharedBytes(std::move(part.bytes)), parent.weight});
  }
  return true;
}

}  // namespace lifeline::detail
