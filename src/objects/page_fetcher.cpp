#include "objects/page_fetcher.hpp"

#include <utility>

namespace lifeline::detail {
namespace {

using namespace std::chrono_literals;

/// A remote read costs the CPU time of this much of a page, and far less if it shares the packets of a relay.
constexpr std::uint64_t bytes_per_reply = std::uint64_t{32} << 10U;
constexpr std::uint64_t bytes_per_relayed_reply = std::uint64_t{2} << 10U;
/// A table whose reads have cost less gets no page.
constexpr std::uint64_t min_spent_bytes = 16 * bytes_per_reply;
/// A table that grows earns this share of its reads' cost for the replacement of its outdated pages, each of
/// which also costs as much as a read.
constexpr std::uint64_t refetch_divisor = 4;

constexpr std::size_t max_request_count = 32;
constexpr std::size_t max_demand_count = 4096;

/// The cache takes this share of the memory that is available to it.
constexpr std::uint64_t memory_divisor = 4;
/// A table that exceeds the cache by more than this factor would have too few hits in it.
constexpr std::uint64_t max_table_to_cache_ratio = 8;

constexpr Duration memory_check_interval = 250ms;
constexpr Duration reclamation_interval = 10ms;

}  // namespace

PageFetcher::PageFetcher(MemberContext& context, Messenger& messenger, const RoutingTable& routes,
                         const RequestLoad& load, ObjectGateway& gateway)
    : context_(context),
      messenger_(messenger),
      routes_(routes),
      load_(load),
      gateway_(gateway),
      cache_(gateway.get_page_cache()) {
  messenger.register_handler(this, &PageFetcher::on_page_reply);
}

void PageFetcher::on_view() {
  const View& view = context_.get_view();
  gateway_.set_table_generations(view.run_id, view.table_generations);
  phase_index_ = view.phase.index;
  if (generations_.merge(view.table_generations)) {
    demands_.clear();
  }
}

bool PageFetcher::charge_fetch(Demand& demand, const TablePage* cached_page) const {
  if (cached_page == nullptr) {
    // A node may never read most of a large table, so it waits until its reads have cost as much as all
    // pages. It fetches one page to learn that size.
    return demand.spent_bytes >= std::max(min_spent_bytes, demand.estimated_table_bytes) &&
           (demand.estimated_table_bytes > 0 || request_deadlines_.empty()) &&
           demand.estimated_table_bytes / max_table_to_cache_ratio <= *max_bytes_;
  }
  const std::uint64_t cost = cached_page->bytes.size() + bytes_per_reply;
  const bool has_credit = demand.refetch_credit_bytes >= cost;
  demand.refetch_credit_bytes -= has_credit ? cost : 0;
  return has_credit;
}

// A large job has more readers than primaries, and a silent replica delays few of its shards.
NodeId PageFetcher::choose_replica(const Route& route, NodeId answering_replica) {
  if (answering_replica != NodeId::none) {
    return answering_replica;
  }
  const std::size_t index =
      context_.uses_group_commit() ? context_.draw_index(route.backups.size() + 1) : SIZE_MAX;
  return index < route.backups.size() ? route.backups[index] : route.primary;
}

void PageFetcher::on_remote_hit(const Call& call, std::size_t entry_size, NodeId replica) {
  const TablePage* cached_page = cache_.find_page(call.key, call.type);
  const std::optional<std::uint32_t> shard_index = routes_.find_shard_index(call.key.address);
  if (!shard_index || entry_size > TablePage::max_entry_size ||
      (cached_page != nullptr && cached_page->find_entry(call.key.address))) {
    return;
  }
  if (demands_.size() >= max_demand_count) {
    demands_.clear();
  }
  const Route& route = routes_.routes[*shard_index];
  // R53: the copies of a shard with one replica precede its pages, which every member would fetch.
  if (route.backups.empty() && !context_.get_view().get_shard(route.shard).learners.empty()) {
    return;
  }
  const Time now = context_.get_time();
  const TableId table{call.key.group, call.type};
  Demand& demand = demands_[table];
  if (const std::pair reply(now, route.shard); std::exchange(demand.last_reply, reply) == reply) {
    return;
  }
  const std::uint64_t cost = load_.has_bulk_calls() ? bytes_per_relayed_reply : bytes_per_reply;
  demand.spent_bytes += cost;
  demand.refetch_credit_bytes += cached_page != nullptr ? cost / refetch_divisor : 0;
  std::erase_if(request_deadlines_, [now](const auto& entry) { return entry.second <= now; });
  if (request_deadlines_.size() < max_request_count && !request_deadlines_.contains(route.shard) &&
      charge_fetch(demand, cached_page) && cache_.reserve_page(table, *max_bytes_)) {
    request_deadlines_[route.shard] = now + context_.get_settings().get_suspicion_timeout();
    messenger_.send(
        choose_replica(route, replica),
        PageRequest{.phase_index = phase_index_, .shard = route.shard, .name = {call.key, call.type}});
  }
}

// R280: a page of an earlier phase may precede a `destroy`.
void PageFetcher::on_page_reply(const Sender& /*sender*/, const PageReply& reply) {
  request_deadlines_.erase(reply.request.shard);
  const auto& [key, type] = reply.request.name;
  const TableId table{key.group, type};
  if (reply.request.phase_index != phase_index_) {
    context_.trace_branch("outdated_page_discarded");
  } else if (reply.page && reply.page->is_valid() && cache_.reserve_page(table, *max_bytes_)) {
    context_.trace_branch("page_cached");
    const std::uint32_t root_count = context_.get_settings().object_shard_count;
    cache_.insert_page(table, root_count, key.address.id_low % root_count, *reply.page);
    demands_[table].estimated_table_bytes = (reply.page->bytes.size() * root_count)
                                            << reply.page->range.depth;
  }
}

void PageFetcher::start_memory_check() {
  memory_check_time_ = context_.schedule_after(memory_check_interval);
  context_.get_environment().get_executor().post_job([read_available_bytes = gateway_.get_memory_reader(),
                                                      max_bytes = max_bytes_,
                                                      used_bytes = cache_.get_byte_count()] {
    const std::int64_t available_bytes = read_available_bytes ? read_available_bytes() : INT64_MAX;
    *max_bytes = (static_cast<std::uint64_t>(std::max<std::int64_t>(available_bytes, 0)) + used_bytes) /
                 memory_divisor;
  });
}

void PageFetcher::poll() {
  if ((!demands_.empty() || cache_.get_byte_count() > 0) && context_.is_due(memory_check_time_)) {
    start_memory_check();
  }
  // Replicas or tasks have taken the memory. Later reads fill the cache up to its new limit.
  if (cache_.get_byte_count() / 2 > *max_bytes_) {
    context_.trace_branch("pages_dropped_for_memory");
    cache_.erase_tables([](TableId /*table*/) { return true; });
  }
  if (cache_.get_reclaimer().has_retired_values() && context_.is_due(reclamation_time_)) {
    reclamation_time_ = context_.schedule_after(reclamation_interval);
    context_.get_environment().get_executor().dispose_value(cache_.get_reclaimer().take_garbage());
  }
}

}  // namespace lifeline::detail
