// Call routers and object shards that exchange their messages in memory, on simulated time.
#pragma once

#include <gtest/gtest.h>

#include <deque>
#include <random>

#include "lifeline/global_ref.hpp"
#include "object_store/object_state.hpp"
#include "objects/call_router.hpp"

namespace lifeline::detail {

inline const TypeId bytes_type = get_type_id<Register<Bytes>>();
inline const TypeId counter_type = get_type_id<Register<std::int64_t>>();

inline CallPointer make_named_call(BytesView name, TypeId type, Opcode opcode, Bytes argument = {}) {
  return make_call({.address = make_address(name)}, type, opcode, std::move(argument));
}

/// Shard 0 is the pool, and shard k the chosen home on node k + 1.
class ObjectLoopback : public testing::Test {
 protected:
  static constexpr std::uint32_t shard_count = 3;

  /// One client, monitor or node.
  class Sender final : public RequestSender {
   public:
    Sender(ObjectLoopback& loopback, StreamSettings settings)
        : router(settings, *this), loopback_(&loopback) {}

    void send_request(const Route& /*route*/, const ObjectRequest& request) override {
      requests_.push_back(request);
    }
    void on_stall(const Route& /*route*/) override {}

    CallPointer start_call(CallPointer call) {
      router.submit_call(call);
      return call;
    }

    CallPointer run_call(CallPointer call) { return wait_for_call(start_call(std::move(call))); }

    CallPointer wait_for_call(CallPointer call) {
      for (int count = 0; call->is_done == 0; ++count) {
        if (count == max_exchange_count) {
          throw std::runtime_error("the call gets no result");
        }
        exchange_messages();
      }
      return call;
    }

    /// Polls the router, and gives it the replies to what it sends.
    void exchange_messages() {
      router.poll(loopback_->now_ += std::chrono::milliseconds(20));
      for (const ObjectRequest& request : std::exchange(requests_, {})) {
        const std::optional<ObjectReply> reply =
            is_lost() ? std::nullopt : loopback_->execute_request(request);
        if (reply && is_downloading) {
          delayed_replies.push_back(*reply);
        } else if (reply && !is_lost() && !(loses_results && is_result(request))) {
          router.on_reply(*reply);
        }
      }
    }

    CallRouter router;
    double loss_probability = 0;
    bool loses_results = false;   ///< Only the replies to batches.
    bool is_downloading = false;  ///< All replies go to `delayed_replies`.
    std::vector<ObjectReply> delayed_replies;

   private:
    static constexpr int max_exchange_count = 20'000;

    static bool is_result(const ObjectRequest& request) {
      return request.kind == ObjectRequest::Kind::in_session;
    }
    bool is_lost() { return std::bernoulli_distribution(loss_probability)(loopback_->random_); }

    ObjectLoopback* loopback_;
    std::vector<ObjectRequest> requests_;
  };

  ObjectLoopback() { restart_shards(); }

  Sender& add_sender(StreamSettings settings = {.is_client = true}) {
    settings.lease = std::chrono::seconds(2);
    Sender& sender = senders_.emplace_back(*this, settings);
    View view;
    for (std::uint32_t index = 0; index < shard_count; ++index) {
      const NodeId node{index + 1};
      view.shards.push_back(
          {.id = ShardId{index}, .kind = ShardKind::objects, .term = 1, .owner = node, .replicas = {node}});
    }
    sender.router.set_routes(make_routing_table(view, 1));
    return sender;
  }

  void restart_shards() {
    for (std::unique_ptr<ObjectState>& shard : shards_) {
      shard = std::make_unique<ObjectState>();
    }
  }

  /// Replaces the state of a shard by its copy, as a new replica has it.
  void copy_shard(std::uint32_t index) {
    const std::unique_ptr<StateCapture> capture = shards_.at(index)->capture_state();
    shards_.at(index) = std::make_unique<ObjectState>();
    while (const std::optional<SplicedBytes> piece = capture->read_piece()) {
      shards_.at(index)->restore_piece(join_splices(*piece).get_view());
    }
  }

  ObjectState& get_shard(std::uint32_t index = 0) { return *shards_.at(index); }

  std::size_t largest_reply_size = 0;
  std::uint64_t peak_kept_bytes = 0;

 private:
  std::optional<ObjectReply> execute_request(ObjectRequest request) {
    ObjectState& shard = get_shard(request.shard_index);
    if (request.kind == ObjectRequest::Kind::probe) {
      return ObjectReply{
          .shard_index = request.shard_index, .request_id = request.request_id, .is_probe = true};
    }
    if (request.kind == ObjectRequest::Kind::open_session) {
      request.operations = SharedBytes(encode(SessionOpening{}));
    } else if (request.kind == ObjectRequest::Kind::in_session) {
      request.failed_indices = shard.run_trial(request);
    }
    std::optional<ObjectReply> reply = shard.execute_request(request).reply;
    largest_reply_size = std::max(largest_reply_size, reply ? reply->results.size() : 0);
    peak_kept_bytes = std::max(peak_kept_bytes, shard.get_reply_bytes());
    return reply;
  }

  std::array<std::unique_ptr<ObjectState>, shard_count> shards_;
  std::deque<Sender> senders_;
  Time now_{1};
  std::mt19937_64 random_{1};  // NOLINT(cert-msc51-cpp, cert-msc32-c)
};

}  // namespace lifeline::detail
