#include "program/tree_sampler.hpp"

#include <algorithm>
#include <mutex>

#include "wire/user_code.hpp"

namespace lifeline::detail {
namespace {

constexpr std::uint32_t max_share_count = 255;
/// Beyond this generation the population shrinks, so that a tree of any depth costs little more.
constexpr std::size_t full_generation_count = 64;

/// A bag that stands for `weight` bags like it.
struct WeightedBag {
  SharedBytes bytes;
  double weight = 1;
};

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

std::optional<double> estimate_task_count(const Program& program, const TreeSample& sample,
                                          std::mt19937_64& random_generator,
                                          const std::function<bool()>& should_continue) {
  const std::atomic<std::uint32_t> signal = 0;
  std::mutex inspection_mutex;
  const YieldCondition one_task{.signal = &signal, .task_limit = 1, .inspection_mutex = &inspection_mutex};
  static thread_local TaskOrigin origin;
  origin = {};
  const UserCodeScope scope(origin);
  std::vector<WeightedBag> population;
  for (const SharedBytes& chunk : sample.chunks) {
    population.push_back({.bytes = chunk});
  }
  if (program.make_bag(sample.phase, sample.service)->is_set_up()) {
    return std::nullopt;
  }
  double task_count = 0;
  for (std::size_t generation = 0; !population.empty(); ++generation) {
    const std::size_t size =
        sample.population_size * full_generation_count / std::max(generation, full_generation_count);
    sample_population(population, std::max<std::size_t>(size, 1), random_generator);
    for (const WeightedBag& parent : std::exchange(population, {})) {
      if (!should_continue()) {
        return std::nullopt;
      }
      origin = {.phase = &sample.phase, .chunk = parent.bytes, .max_task_count = 1};
      const std::unique_ptr<WorkerBag> bag = program.make_bag(sample.phase, sample.service);
      bag->load_chunk(parent.bytes.get_view());
      if (bag->is_empty()) {
        continue;
      }
      std::vector<EncodedBag> parts;
      bag->split_shares(max_share_count, parts);
      if (parts.empty()) {
        origin.running_bag = bag.get();
        task_count += parent.weight * static_cast<double>(bag->process_tasks(one_task));
        origin.running_bag = nullptr;
        if (bag->get_key_record_size() > 0) {
          return std::nullopt;  // A sample cannot tell how many keys are distinct.
        }
        if (bag->is_empty()) {
          continue;
        }
        bag->split_shares(max_share_count, parts);
      }
      EncodedBag remainder = bag->spill_and_encode(parts);
      parts.push_back(std::move(remainder));
      for (EncodedBag& part : parts) {
        population.push_back({SharedBytes(std::move(part.bytes)), parent.weight});
      }
    }
  }
  return task_count;
}

}  // namespace lifeline::detail
