#include "balancer/thief.hpp"

#include <bit>
#include <utility>

namespace lifeline::detail {
namespace {

// journal/steal-cost.md and journal/steal-policy.md have the measurements behind the constants.
constexpr std::uint32_t max_extra_attempt_count = 16;
constexpr int order_interval_divisor = 128;
constexpr Duration min_phase_age = std::chrono::milliseconds(128);
constexpr Duration max_best_first_age = std::chrono::milliseconds(512);
/// The mean load averages about this many answers, and the watermark is this fraction of it.
constexpr double load_sample_count = 16;
constexpr double watermark_fraction = 1.0 / 3;
/// A node with this load per worker does not steal, however much more another node holds.
constexpr double max_watermark_per_worker = 16384;

}  // namespace

Thief::Thief(MemberContext& context, Messenger& messenger, Workers& workers)
    : context_(context),
      messenger_(messenger),
      workers_(workers),
      lifelines_(context, messenger),
      victims_(context),
      phase_start_time_(context.get_time()) {
  messenger.register_handler(this, &Thief::on_steal_refusal);
}

void Thief::on_view() {
  const View& view = context_.get_view();
  lifelines_.on_view();
  victims_.on_view(lifelines_.get_lifelines());
  if (phase_index_ != view.phase.index) {
    phase_index_ = view.phase.index;
    phase_start_time_ = order_request_time_ = context_.get_time();
    mean_load_ = 0;
  }
  std::erase_if(requests_, [&](const auto& entry) { return view.find_member(entry.first) == nullptr; });
}

void Thief::await_share(bool has_single_task) {
  const Duration max_duration = context_.get_settings().get_retry_interval();
  const auto dimension_count = static_cast<int>(std::bit_width(context_.get_view().slots.size()));
  scatter_deadline_ =
      context_.get_time() +
      (has_single_task ? max_duration : std::min<Duration>(dimension_count * steal_latency_, max_duration));
  state_ = AwaitingShare{};
  lifelines_.clear_registrations();
  requests_.clear();
}

void Thief::poll(const std::vector<Supply>& supplies, std::optional<std::uint8_t> unserved_hop_count) {
  for (const Supply& supply : supplies) {
    record_supply(supply);
  }
  WorkerLoad load = workers_.get_load();
  // While every core has a task, an idle worker costs nothing unless the tasks sleep, and a steal costs CPU
  // time.
  load.needs_work =
      load.needs_work_for_core() ||
      (load.needs_work && context_.is_due(supply_time_ + context_.get_settings().get_retry_interval()));
  const std::size_t node_count = context_.get_view().slots.size();
  has_given_up_ = load.is_idle();
  if (node_count < 2) {
    workers_.set_low_watermark(0);
    return;
  }
  if (std::holds_alternative<AwaitingShare>(state_)) {
    if (!context_.is_due(scatter_deadline_)) {
      return;
    }
    state_ = Supplied{};
  }
  const std::uint64_t pending_size = workers_.get_pending_size();
  const std::uint64_t watermark = get_watermark();
  const bool is_short = load.needs_work || pending_size < watermark;
  workers_.set_low_watermark(is_short ? 0 : watermark);
  if (!is_short) {
    state_ = Supplied{};
  } else if (std::holds_alternative<Supplied>(state_) ||
             (std::holds_alternative<RunningDown>(state_) && load.needs_work)) {
    state_ = Stealing{.remaining_attempt_count =
                          context_.get_settings().random_steal_count + extra_attempt_count_};
  }
  if (auto* stealing = std::get_if<Stealing>(&state_)) {
    poll_stealing(*stealing, load, pending_size);
  }
  if (load.needs_work) {
    if (std::holds_alternative<Waiting>(state_)) {
      poll_waiting();
    }
    return;
  }
  // No path in the lifeline graph needs more hops, so demand that no longer exists dies out.
  if (unserved_hop_count && std::cmp_less(*unserved_hop_count, std::bit_width(node_count))) {
    context_.trace_branch("demand_relayed");
    lifelines_.expire_registrations(context_.get_settings().lease / 2);
    lifelines_.register_demand(*unserved_hop_count + 1, {});
  }
  if (load.is_ordered) {
    request_earlier_chunks(load.is_best_first);
  }
}

void Thief::record_transfer() {
  if (std::holds_alternative<AwaitingShare>(state_)) {
    state_ = Supplied{};
  }
}

void Thief::record_supply(const Supply& supply) {
  // No other node has a task before the one with the root chunk has passed some on.
  if (supply.sender != NodeId::none || !std::holds_alternative<AwaitingShare>(state_)) {
    state_ = Supplied{};
  }
  joiner_retry_count_ = 0;
  supply_time_ = context_.get_time();
  lifelines_.record_transfer(supply.sender);
  victims_.record_contact(supply.sender);
  if (supply.sender_load) {
    record_victim_load(*supply.sender_load);
  }
  if (const auto request = requests_.extract(supply.sender)) {
    const Duration latency = std::min(context_.get_time() - request.mapped().send_time, get_reply_timeout());
    steal_latency_ += (latency - steal_latency_) / 4;
    extra_attempt_count_ = std::min(extra_attempt_count_ + 1, max_extra_attempt_count);
  }
}

void Thief::on_steal_refusal(const Sender& sender, const StealRefusal& refusal) {
  record_victim_load(refusal.victim_load);
  if (const auto request = requests_.extract(sender.id); request && request.mapped().deadline != never) {
    record_failure();
  }
}

void Thief::record_victim_load(std::uint64_t load) {
  mean_load_ += (static_cast<double>(load) - mean_load_) / load_sample_count;
}

void Thief::record_failure() {
  if (auto* stealing = std::get_if<Stealing>(&state_)) {
    ++stealing->failed_attempt_count;
  }
}

std::size_t Thief::count_pending_requests() const {
  return std::ranges::count_if(std::views::values(requests_),
                               [](const Request& request) { return request.deadline != never; });
}

void Thief::poll_stealing(Stealing& stealing, const WorkerLoad& load, std::uint64_t pending_size) {
  for (Request& request : std::views::values(requests_)) {
    if (context_.is_due(request.deadline)) {
      // The victim is silent, and further attempts could choose it again.
      request.deadline = never;
      stealing.remaining_attempt_count -= std::min(stealing.remaining_attempt_count, extra_attempt_count_);
      extra_attempt_count_ = 0;
      record_failure();
    }
  }
  // Two answers would bring a single worker or core more than it can start.
  const bool is_urgent = load.needs_work_for_core() && std::min(get_worker_count(), load.core_count) > 1 &&
                         context_.get_view().slots.size() > 2;
  const std::size_t max_request_count = is_urgent ? 2 : 1;
  std::size_t request_count = count_pending_requests();
  for (; request_count < max_request_count && stealing.remaining_attempt_count > 0; ++request_count) {
    --stealing.remaining_attempt_count;
    stealing.is_early = !load.needs_work;
    send_request(pending_size);
  }
  if (request_count == 0) {
    extra_attempt_count_ /= 2;
    state_ = stealing.is_early ? State(RunningDown{}) : State(Waiting{});
    context_.wake_at(context_.get_time());
  } else if (stealing.failed_attempt_count < context_.get_settings().random_steal_count) {
    has_given_up_ = false;
  }
}

void Thief::poll_waiting() {
  const JobSettings& settings = context_.get_settings();
  const bool is_joiner = joiner_retry_count_ > 0;
  std::uint32_t attempt_count = 0;
  if (lifelines_.get_lifelines().empty()) {
    attempt_count = context_.is_due(retry_time_) ? 1 : 0;
  } else if (lifelines_.expire_registrations(settings.lease / (is_joiner ? 8 : 2)) && is_joiner) {
    --joiner_retry_count_;
    attempt_count = settings.random_steal_count;
  }
  // One lifeline at a time, since one answer is enough.
  lifelines_.register_demand(0, is_joiner ? Duration{} : steal_latency_);
  if (attempt_count > 0) {
    state_ = Stealing{.remaining_attempt_count = attempt_count};
    context_.wake_at(context_.get_time());
  }
}

void Thief::send_request(std::uint64_t pending_size) {
  // A joiner knows few victims, and all of them may be silent or have no work either.
  const NodeId victim = joiner_retry_count_ > 0 ? victims_.add_random_victim() : victims_.choose_victim();
  retry_time_ = context_.schedule_after(get_reply_timeout());
  requests_[victim] = {.send_time = context_.get_time(), .deadline = retry_time_};
  messenger_.send(victim, StealRequest{.thief_load = pending_size,
                                       .min_victim_load = static_cast<std::uint64_t>(mean_load_)});
}

std::uint32_t Thief::get_worker_count() const {
  return context_.get_view().find_member(context_.get_self())->process.worker_count;
}

std::uint64_t Thief::get_watermark() const {
  return static_cast<std::uint64_t>(
      std::min(mean_load_ * watermark_fraction, max_watermark_per_worker * get_worker_count()));
}

// A live victim always answers, so this matters only for silent ones. If it expired for a slow one, the thief
// would get several transfers, and their victims would run short in turn.
Duration Thief::get_reply_timeout() const {
  return std::min(refusal_timeout + (4 * steal_latency_), context_.get_settings().lease / 8);
}

// The interval grows with the phase, so the number of requests is logarithmic in its duration. It also
// grows with the node count, since a large cluster loses more to the transfers.
// A best-first search needs a constant rate, or the node with the best bounds falls behind alone.
void Thief::request_earlier_chunks(bool is_best_first) {
  if (!context_.is_due(order_request_time_)) {
    return;
  }
  const Duration phase_age = std::max(context_.get_time() - phase_start_time_, min_phase_age);
  const auto dimension_count = static_cast<int>(std::bit_width(context_.get_view().slots.size() - 1));
  order_request_time_ =
      context_.schedule_after(std::min(phase_age, is_best_first ? max_best_first_age : phase_age) *
                              dimension_count / order_interval_divisor);
  if (const std::uint64_t priority = workers_.get_latest_priority(); priority != 0) {
    messenger_.send(victims_.choose_victim(), EarlierChunkRequest{.priority = priority});
  }
}

}  // namespace lifeline::detail
