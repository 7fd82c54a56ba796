// Finds what keeps the forks of a process from being independent copies of it.
#pragma once

#include <set>
#include <string>

namespace lifeline::detail {

/// The threads of this process, which a fork lacks, and its readable descriptors and writable shared
/// mappings, whose offsets, locks and contents all forks share. Forks may share an output file.
class ForkHazards {
 public:
  /// Records those that exist now.
  ForkHazards();

  /// Whether the process has one that was not recorded, or a descendant.
  [[nodiscard]] bool has_new_hazard() const;

 private:
  std::set<std::string> thread_ids_;
  std::set<std::string> shared_resources_;
};

}  // namespace lifeline::detail
