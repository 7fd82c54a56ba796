// In a large job, few members write the small sections of all, so that a snapshot needs few files and syncs.
#pragma once

#include <set>

#include "membership/member_context.hpp"

namespace lifeline::detail {

/// Returns the member to which this node sends its last, partly filled request of a snapshot: one with
/// the job directory in its group, if possible neither a leaver nor a voter. Returns `none` if there is none,
/// or the job is small.
NodeId find_segment_writer(const MemberContext& context);

/// Returns the primaries of the running snapshot's shards whose segment writer is this node.
std::set<NodeId> list_segment_senders(const MemberContext& context);

}  // namespace lifeline::detail
