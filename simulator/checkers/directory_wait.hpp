#pragma once

#include "core/cluster.hpp"

namespace lifeline::detail::simulator {

/// R133: whether the search is complete, and its solution file waits for a member with the job directory.
inline bool awaits_directory(const Cluster& cluster, const View& view) {
  return view.find_directory_holder() == nullptr &&
         cluster.get_branch_counts().contains("publication_awaits_directory");
}

}  // namespace lifeline::detail::simulator
