#include "snapshots/segment_writers.hpp"

#include <span>
#include <tuple>

namespace lifeline::detail {
namespace {

/// Each group costs a sync, and each of its members costs its writer a connection.
constexpr std::size_t max_group_count = 56;
constexpr std::size_t min_group_size = 16;

/// Empty for a small job, in which the further hop would cost more than the parallel syncs.
std::span<const Member> get_own_group(const MemberContext& context) {
  const std::span<const Member> members = context.get_view().members;
  const Member* self = context.get_view().find_member(context.get_self());
  if (self == nullptr || members.size() <= context.get_settings().max_direct_reporter_count) {
    return {};
  }
  const std::size_t group_size = std::max(min_group_size, (members.size() - 1) / max_group_count + 1);
  const std::size_t first_index = static_cast<std::size_t>(self - members.data()) / group_size * group_size;
  return members.subspan(first_index, std::min(group_size, members.size() - first_index));
}

}  // namespace

NodeId find_segment_writer(const MemberContext& context) {
  const std::span<const Member> group = get_own_group(context);
  const auto writer = std::ranges::min_element(group, {}, [&](const Member& member) {
    return std::tuple(!member.process.has_shared_directory, member.is_leaving,
                      context.get_view().is_voter(member.id));
  });
  return writer != group.end() && writer->process.has_shared_directory ? writer->id : NodeId::none;
}

std::set<NodeId> list_segment_senders(const MemberContext& context) {
  std::set<NodeId> senders;
  if (find_segment_writer(context) == context.get_self()) {
    const std::span<const Member> group = get_own_group(context);
    for (const ShardConfig& shard : context.get_view().shards) {
      if (context.get_view().is_in_running_snapshot(shard.id) &&
          std::ranges::binary_search(group, shard.get_primary(), {}, &Member::id)) {
        senders.insert(shard.get_primary());
      }
    }
  }
  return senders;
}

}  // namespace lifeline::detail
