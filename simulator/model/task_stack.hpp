// The division of a worker's stack, as the production SearchBag does it.
#pragma once

#include <vector>

#include "tasks/workers.hpp"

namespace lifeline::detail::simulator {

/// Like SearchBag::divide_bag on a TaskStack. `encode_stack` makes the chunk of a share.
template <typename Task, typename Function>
void divide_stack(std::vector<Task>& stack, std::uint32_t share_count, std::vector<Chunk>& output,
                  const Function& encode_stack) {
  while (share_count > 0 && stack.size() > 1) {
    std::vector<Task> share;
    std::size_t kept_count = stack.size() % 2;
    for (std::size_t index = kept_count; index < stack.size(); index += 2) {
      share.push_back(stack[index]);
      stack[kept_count++] = stack[index + 1];
    }
    stack.resize(kept_count);
    const std::uint32_t nested_count = (share_count - 1) / 2;
    divide_stack(share, nested_count, output, encode_stack);
    output.push_back(encode_stack(share));
    share_count -= nested_count + 1;
  }
}

}  // namespace lifeline::detail::simulator
