#include "membership/suspect_prober.hpp"

namespace lifeline::detail {
namespace {

constexpr std::uint32_t max_unanswered_round_count = 2;

}  // namespace

SuspectProber::SuspectProber(MemberContext& context, Messenger& messenger, FailureDetector& detector,
                             ReplyHandler on_reply)
    : context_(context), messenger_(messenger), detector_(detector), on_reply_(std::move(on_reply)) {
  messenger.register_handler(this, &SuspectProber::on_probe_request);
  messenger.register_handler(this, &SuspectProber::on_probe_reply);
}

void SuspectProber::request_probes(const std::map<NodeId, std::vector<NodeId>>& suspects_by_witness) {
  for (Witness& witness : std::views::values(witnesses_)) {
    ++witness.unanswered_round_count;
  }
  std::erase_if(witnesses_, [this](const auto& entry) { return !is_replying(entry.first); });
  for (const auto& [witness, suspects] : suspects_by_witness) {
    messenger_.send(witness, ProbeRequest{.send_time = context_.get_time(), .suspects = suspects});
  }
}

void SuspectProber::on_probe_request(const Sender& sender, const ProbeRequest& request) {
  ProbeReply reply{.request_time = request.send_time};
  for (const NodeId suspect : request.suspects) {
    detector_.watch_node(suspect);
    reply.statuses[suspect] = {.silence = detector_.get_silence(suspect),
                               .answer_age = detector_.find_answer_age(suspect),
                               .round_trip = detector_.get_round_trip(suspect)};
  }
  messenger_.send(sender.id, reply);
}

void SuspectProber::on_probe_reply(const Sender& sender, ProbeReply reply) {
  const Time now = context_.get_time();
  if (!is_replying(sender.id)) {
    witnesses_[sender.id] = {.contact_start_time = now};
  }
  Witness& witness = witnesses_[sender.id];
  witness.last_reply_time = now;
  witness.unanswered_round_count = 0;
  if (reply.request_time > witness.reply.request_time) {
    witness.reply = std::move(reply);
    on_reply_(sender.id, witness.reply);
  }
}

bool SuspectProber::is_replying(NodeId witness) const {
  const auto entry = witnesses_.find(witness);
  // R250: congestion delays the replies in bursts, and each gap would start the witness's probe again.
  const double slowdown = detector_.get_slowdown(witness);
  return entry != witnesses_.end() &&
         entry->second.unanswered_round_count <= max_unanswered_round_count * slowdown &&
         context_.get_time() - entry->second.last_reply_time <
             context_.get_detection_settings().get_takeover_timeout() * slowdown;
}

bool SuspectProber::has_report(NodeId suspect) const {
  return std::ranges::any_of(witnesses_, [&](const auto& entry) {
    return entry.second.reply.statuses.contains(suspect) && is_replying(entry.first);
  });
}

bool SuspectProber::is_silent_to_majority(NodeId suspect) const {
  const Duration probe_time = context_.get_detection_settings().get_probe_duration();
  if (detector_.get_silence(suspect) < probe_time) {
    return false;
  }
  const std::vector<NodeId>& voters = context_.get_view().voters;
  const auto vote_count = std::ranges::count_if(voters, [&](NodeId voter) {
    if (voter == context_.get_self() || !is_replying(voter)) {
      return voter == context_.get_self();
    }
    // The silence that a witness has observed during an outage of the voters says nothing about the suspect.
    const Witness& witness = witnesses_.at(voter);
    const auto status = witness.reply.statuses.find(suspect);
    return witness.reply.request_time - witness.contact_start_time >=
               probe_time * detector_.get_slowdown(voter) &&
           status != witness.reply.statuses.end() && status->second.silence >= probe_time;
  });
  return vote_count * 2 > std::ssize(voters);
}

std::optional<Time> SuspectProber::find_answer_time(NodeId suspect) const {
  std::optional<Time> answer_time;
  const auto record_answer = [&](Time time, std::optional<Duration> age) {
    answer_time = age ? std::max(answer_time, std::optional(time - *age)) : answer_time;
  };
  record_answer(context_.get_time(), detector_.find_answer_age(suspect));
  for (const auto& [node, witness] : witnesses_) {
    if (const auto status = witness.reply.statuses.find(suspect);
        status != witness.reply.statuses.end() && is_replying(node)) {
      record_answer(witness.reply.request_time, status->second.answer_age);
    }
  }
  return answer_time;
}

Duration SuspectProber::get_round_trip(NodeId suspect) const {
  Duration round_trip = detector_.get_round_trip(suspect);
  for (const auto& [node, witness] : witnesses_) {
    if (const auto status = witness.reply.statuses.find(suspect);
        status != witness.reply.statuses.end() && is_replying(node)) {
      round_trip = std::max(round_trip, status->second.round_trip);
    }
  }
  return round_trip;
}

}  // namespace lifeline::detail
