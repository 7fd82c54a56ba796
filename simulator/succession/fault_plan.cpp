#include "succession/fault_plan.hpp"

namespace lifeline::detail::succession {
namespace {

/// Returns the file name without its numbers and its random suffix.
std::string get_name_pattern(const std::filesystem::path& path) {
  const std::string name = path.filename();
  std::string pattern = name.substr(0, name.starts_with('.') ? name.rfind('.') : name.find('-'));
  std::erase_if(pattern, [](char character) { return character >= '0' && character <= '9'; });
  return pattern;
}

}  // namespace

FaultPlan::FaultPlan(Random& random)
    : random_(&random),
      kinds_(random.draw_sample<FaultKind>(
          {FaultKind::pause, FaultKind::pause, FaultKind::pause_of_all, FaultKind::pause_of_all,
           FaultKind::slow_call, FaultKind::kill, FaultKind::machine_failure, FaultKind::error,
           FaultKind::error, FaultKind::repeated_request, FaultKind::overtaking, FaultKind::end_of_job},
          random.draw_integer<std::size_t>(1, 8))),
      focus_share_(random.draw_element({0.02, 0.05, 0.15})),
      second_fault_probability_(random.draw_element({0.0, 0.005, 0.02})) {}

double FaultPlan::get_probability(const FileCall& call) {
  const auto [entry, is_new] = probabilities_.try_emplace({call.kind, get_name_pattern(call.path)}, 0.0005);
  const bool changes_name = call.kind >= CallKind::mkdir && call.path.filename() != "contacts.json";
  if (is_new && random_->draw_boolean(focus_share_ * (changes_name ? 4 : 1))) {
    entry->second = random_->draw_element({0.1, 0.5, 0.9});
  }
  return entry->second;
}

std::optional<FaultKind> FaultPlan::draw_fault(const FileCall& call, const SimulatedProcess& process) {
  int& exposed_call_count = exposed_call_counts_[process.index];
  if (--exposed_call_count >= 0 && random_->draw_boolean(second_fault_probability_)) {
    exposed_call_count = 0;
    return random_->draw_element(kinds_);
  }
  const double probability = get_probability(call);
  if (!random_->draw_boolean(probability)) {
    return std::nullopt;
  }
  // Otherwise a frequent call would stop all progress.
  probabilities_.at({call.kind, get_name_pattern(call.path)}) = probability / 2;
  exposed_call_count = 200;
  return random_->draw_element(kinds_);
}

}  // namespace lifeline::detail::succession
