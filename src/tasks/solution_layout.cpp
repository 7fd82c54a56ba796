#include "tasks/solution_layout.hpp"

#include <algorithm>

#include "lifeline/detail/codec.hpp"
#include "tasks/task_payload.hpp"
#include "wire/invariant.hpp"

namespace lifeline::detail {

void SolutionLayout::apply_answer(const SolutionAnswer& answer, ChannelWriter& channels) {
  const auto send_grant = [&](ShardId target, std::uint64_t offset, bool is_renewal) {
    const SolutionGrant grant{
        .run_number = run_number, .offset = offset, .min_file_size = min_file_size, .is_renewal = is_renewal};
    channels.send_payload(target, SharedBytes(encode(TaskPayload(grant))));
  };
  if (run_number != answer.run_number || !digest) {
    run_number = answer.run_number;
    digest = answer.opened_digest;
    for (const auto& [shard, range] : open_ranges) {
      send_grant(shard, range.offset, true);
    }
  }
  for (const auto& [shard, request] : std::exchange(requests, {})) {
    check_invariant(request.receipt.has_value() == open_ranges.contains(shard),
                    "a request has a receipt exactly if its shard has a range");
    if (request.receipt && request.receipt->run_number != run_number) {
      continue;  // The takeover has not kept that range, and the renewal answers the request.
    }
    if (request.receipt) {
      const SolutionRange range = open_ranges.extract(shard).mapped();
      check_invariant(request.receipt->digest.size == range.size, "a receipt covers its shard's range");
      digest->merge(request.receipt->digest);
      min_file_size = std::max(min_file_size, range.get_end());
    }
    send_grant(shard, assigned_size, false);
    if (request.size > 0) {
      open_ranges[shard] = {.offset = assigned_size, .size = request.size};
      assigned_size += request.size;
    }
  }
}

WrittenSolutions SolutionLayout::describe_file() const {
  std::vector<SolutionRange> gaps{{.offset = assigned_size}};
  std::ranges::copy(std::views::values(open_ranges), std::back_inserter(gaps));
  std::ranges::sort(gaps, {}, &SolutionRange::offset);
  WrittenSolutions written{.assigned_size = assigned_size, .digest = digest, .run_number = run_number};
  std::uint64_t offset = 0;
  for (const SolutionRange& gap : gaps) {
    if (gap.offset > offset) {
      written.ranges.push_back({.offset = offset, .size = gap.offset - offset});
    }
    offset = gap.get_end();
  }
  return written;
}

}  // namespace lifeline::detail
