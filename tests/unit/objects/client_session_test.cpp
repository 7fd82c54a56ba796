#include "objects/client_session.hpp"

#include <set>

#include "membership/messenger.hpp"
#include "object_loopback.hpp"

namespace lifeline::detail {
namespace {

using namespace std::chrono_literals;

/// A client with one call, which never leaves the data lane, as during a long upload.
class UploadingClient : public testing::Test, private Environment {
 protected:
  /// Runs the client for ten timeouts, and returns the call.
  CallPointer run_call(bool is_primary_reachable) {
    constexpr Duration timeout = 10s;
    ClientSession session(*this, false, ClientId{1}, Duration::max());
    session.add_contacts({"primary"});
    session.on_message("primary", encode_routes());
    CallPointer call = make_named_call("x", bytes_type, Opcode::create, "value");
    session.submit_call(call);
    for (const Time end_time = time_ + (10 * timeout); time_ < end_time; time_ += 100ms) {
      session.poll();
      if (std::exchange(has_control_message_, false) && is_primary_reachable) {
        session.on_message("primary", encode_routes());
      }
      if (const std::uint64_t id = std::exchange(opening_request_id_, 0); id != 0 && is_primary_reachable) {
        session.on_message("primary", encode_message(ObjectReply{
                                          .request_id = id, .results = SharedBytes(encode(SessionId{1}))}));
      }
      session.fail_unreachable_calls(timeout);
    }
    return call;
  }

  [[nodiscard]] const std::set<Lane>& get_renewal_lanes() const { return renewal_lanes_; }

 private:
  static constexpr NodeId primary{1};

  template <typename Message>
  static Bytes encode_message(const Message& message) {
    return encode(MessageHeader{.type = Message::type, .run_id = RunId{1}, .sender = primary, .epoch = 1},
                  message);
  }

  static Bytes encode_routes() {
    const RoutingTable table{
        .routes = {{.term = 1, .primary = primary, .address = "primary", .root_index = 0}},
        .pool = {.root_count = 1, .entries = {{}}}};
    return encode_message(ClientRoutes{.lease = 2s, .table = table});
  }

  [[nodiscard]] Time get_time() const override { return time_; }
  void send(const Address& /*address*/, Bytes message, Lane lane) override {
    Decoder decoder(message);
    decoder.read<MessageHeader>();
    const ObjectRequest request = decoder.read<ClientRequest>().request.value_or(ObjectRequest{});
    if (request.kind == ObjectRequest::Kind::open_session) {
      opening_request_id_ = request.request_id;
    } else if (request.kind == ObjectRequest::Kind::acknowledgement) {
      renewal_lanes_.insert(lane);
    }
    has_control_message_ |= lane == Lane::control && request.kind != ObjectRequest::Kind::acknowledgement;
  }
  void log_event(std::string_view /*event*/, std::string_view /*detail*/) override {}

  Time time_ = 1s;
  bool has_control_message_ = false;
  std::uint64_t opening_request_id_ = 0;
  std::set<Lane> renewal_lanes_;
};

TEST_F(UploadingClient, WaitsForAPrimaryThatAnswers) {
  EXPECT_EQ(run_call(true)->is_done, 0U);
}

TEST_F(UploadingClient, RenewsItsSessionOnTheControlLane) {
  run_call(true);
  EXPECT_EQ(get_renewal_lanes(), std::set{Lane::control});
}

TEST_F(UploadingClient, FailsItsCallToASilentPrimary) {
  EXPECT_EQ(run_call(false)->status, CallStatus::unreachable);
}

}  // namespace
}  // namespace lifeline::detail
