#pragma once

#include <map>
#include <optional>
#include <ranges>
#include <set>
#include <vector>

#include "lifeline/detail/application.hpp"
#include "membership/messenger.hpp"
#include "topology/topology.hpp"

namespace lifeline::detail {

/// Sends a query down the tree and sums the members' answers on the way back. A member answers when its
/// children have answered and its own condition holds, so a wave waits without polling. A new epoch cancels
/// every wave, unless on_view() is told to keep it.
///
/// A member asks the children that it has when the request arrives. So a wave that outlives a change of the
/// tree still ends, and has no member's answer twice, but may lack some. Its policy must detect that.
///
/// `Policy` declares the types `Query` and `Summary`, the constants `request_type` and `reply_type`, and:
/// - `std::optional<Summary> summarize_node(const Query&)`, which returns nothing while the member is not
/// ready;
/// - `Summary combine_summaries(std::vector<Summary>)`, which may return a `PendingValue<Summary>` instead;
/// - `void on_wave_complete(const Query&, Summary)`, which runs on the node that started the wave.
///
/// If `Query` has a member `asks_only_root` that is true, the root answers for itself alone.
/// If `Policy` has `void on_wave_request(const Query&)`, each member calls that before its children answer.
template <typename Policy>
class TreeWave {
 public:
  using Query = typename Policy::Query;
  using Summary = typename Policy::Summary;

  struct Request {
    static constexpr MessageType type = Policy::request_type;
    static constexpr Lane lane = Lane::control;
    NodeId initiator = NodeId::none;
    std::uint64_t number = 0;
    Epoch start_epoch = 0;
    bool is_for_root = false;
    Query query;
  };

  struct Reply {
    static constexpr MessageType type = Policy::reply_type;
    static constexpr Lane lane = Lane::data;
    NodeId initiator = NodeId::none;
    std::uint64_t number = 0;
    bool is_from_root = false;
    Summary summary;
  };

  TreeWave(MemberContext& context, Messenger& messenger, Policy& policy)
      : context_(context), messenger_(messenger), policy_(policy) {
    messenger.register_handler(this, &TreeWave::on_request);
    messenger.register_handler(this, &TreeWave::on_reply);
  }

  void on_view(const TreePosition& position) { on_view(position, context_.get_view().epoch); }

  /// Keeps the waves that have started in `first_valid_epoch` or later. That must depend only on the view.
  void on_view(const TreePosition& position, Epoch first_valid_epoch) {
    position_ = position;
    first_valid_epoch_ = first_valid_epoch;
    const auto has_departed = [this](NodeId id) { return context_.get_view().find_member(id) == nullptr; };
    if (own_request_ && (own_request_->start_epoch < first_valid_epoch || has_departed(own_root_))) {
      own_request_.reset();
    }
    std::erase_if(waves_, [&](const auto& entry) {
      return entry.second.request.start_epoch < first_valid_epoch || has_departed(entry.first);
    });
    for (Wave& wave : std::views::values(waves_)) {
      std::erase_if(wave.pending_children, has_departed);
    }
  }

  /// Replaces the wave that this node started before.
  void start_wave(Query query) {
    own_request_ = Request{.initiator = context_.get_self(),
                           .number = ++last_number_,
                           .start_epoch = context_.get_view().epoch,
                           .is_for_root = true,
                           .query = std::move(query)};
    own_root_ = get_tree_root(context_.get_view());
    own_retry_ = {};
    context_.wake_at(context_.get_time());
  }

  [[nodiscard]] bool is_running() const { return own_request_.has_value(); }

  void poll() {
    if (own_request_ && own_retry_.take_due_attempt(context_)) {
      messenger_.send(own_root_, *own_request_);
    }
    for (auto& [initiator, wave] : waves_) {
      if (!wave.reply) {
        poll_wave(wave);
      }
    }
  }

 private:
  /// A wave can wait for hours, so its requests are repeated less and less often, down to once per lease.
  class RetryTimer {
   public:
    bool take_due_attempt(MemberContext& context) {
      if (!context.is_due(time_)) {
        return false;
      }
      const Duration lease = context.get_settings().lease;
      delay_ = std::clamp(delay_ * 2, lease / 4, lease);
      time_ = context.schedule_after(delay_);
      return true;
    }

   private:
    Time time_{};
    Duration delay_{};
  };

  struct Wave {
    Request request;  ///< For the children.
    NodeId requester = NodeId::none;
    bool is_root = false;
    std::set<NodeId> pending_children;
    std::vector<Summary> summaries;
    PendingValue<Summary> combination;
    RetryTimer retry;
    std::optional<Reply> reply;
    Time reply_time = never;
  };

  void on_request(const Sender& sender, const Request& request) {
    if (request.start_epoch < first_valid_epoch_) {
      context_.trace_branch("outdated_wave_ignored");
      return;
    }
    Wave& wave = waves_[request.initiator];
    if (request.number > wave.request.number) {
      wave = {.request = request,
              .requester = sender.id,
              .is_root = request.is_for_root,
              .pending_children = {position_.children.begin(), position_.children.end()}};
      wave.request.is_for_root = false;
      if constexpr (requires { request.query.asks_only_root; }) {
        if (request.query.asks_only_root) {
          wave.pending_children.clear();
        }
      }
      if constexpr (requires { policy_.on_wave_request(request.query); }) {
        policy_.on_wave_request(request.query);
      }
    } else if (request.number == wave.request.number &&
               (sender.id != wave.requester || request.is_for_root != wave.is_root)) {
      context_.trace_branch("wave_has_second_parent");
      messenger_.send(sender.id,
                      Reply{.initiator = request.initiator, .number = request.number, .summary = {}});
    } else if (request.number == wave.request.number && wave.reply) {
      send_reply(wave);
    }
  }

  void on_reply(const Sender& sender, Reply reply) {
    if (sender.epoch < first_valid_epoch_) {
      context_.trace_branch("outdated_wave_ignored");
    } else if (reply.is_from_root) {
      complete_wave(std::move(reply));
    } else if (const auto entry = waves_.find(reply.initiator); entry != waves_.end()) {
      Wave& wave = entry->second;
      if (wave.request.number == reply.number && wave.pending_children.erase(sender.id) > 0) {
        wave.summaries.push_back(std::move(reply.summary));
      }
    }
  }

  static PendingValue<Summary> to_pending_value(Summary summary) {
    return make_ready_value(std::move(summary));
  }
  static PendingValue<Summary> to_pending_value(PendingValue<Summary> summary) { return summary; }

  void poll_wave(Wave& wave) {
    if (!wave.pending_children.empty()) {
      if (wave.retry.take_due_attempt(context_)) {
        for (const NodeId child : wave.pending_children) {
          messenger_.send(child, wave.request);
        }
      }
      return;
    }
    if (!wave.combination) {
      std::optional<Summary> own_summary = policy_.summarize_node(wave.request.query);
      if (!own_summary) {
        return;
      }
      wave.summaries.push_back(std::move(*own_summary));
      wave.combination = to_pending_value(policy_.combine_summaries(std::exchange(wave.summaries, {})));
    }
    if (std::optional<Summary> summary = context_.retry_unless_ready(wave.combination())) {
      wave.reply = Reply{.initiator = wave.request.initiator,
                         .number = wave.request.number,
                         .is_from_root = wave.is_root,
                         .summary = std::move(*summary)};
      send_reply(wave);
    }
  }

  void send_reply(Wave& wave) {
    if (wave.is_root && wave.requester == context_.get_self()) {
      complete_wave(*wave.reply);  // A message would copy the job's whole result twice.
      context_.wake_at(context_.get_time());
    } else {
      messenger_.send_unless_in_transit(wave.requester, *wave.reply, wave.reply_time);
    }
  }

  // NOLINTNEXTLINE(performance-unnecessary-value-param): some policies take the summary by value.
  void complete_wave(Reply reply) {
    if (own_request_ && own_request_->number == reply.number) {
      const Query query = std::move(own_request_->query);
      own_request_.reset();
      policy_.on_wave_complete(query, std::move(reply.summary));
    }
  }

  MemberContext& context_;
  Messenger& messenger_;
  Policy& policy_;
  TreePosition position_;
  Epoch first_valid_epoch_ = 0;
  std::optional<Request> own_request_;
  NodeId own_root_ = NodeId::none;  ///< The recipient of `own_request_`.
  RetryTimer own_retry_;
  std::uint64_t last_number_ = 0;
  std::map<NodeId, Wave> waves_;  ///< By initiator, since two voters can coordinate for a moment.
};

}  // namespace lifeline::detail
