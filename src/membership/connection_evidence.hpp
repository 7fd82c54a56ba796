#pragma once

#include <cstdint>

#include "wire/types.hpp"

namespace lifeline::detail {

/// What the connections to a peer show about its process. R30: a firewall can refuse and reset connections,
/// but closes none, so only a FIN and a refusal together prove an exit.
class ConnectionEvidence {
 public:
  void on_close(Time now) {
    state_ = is_refusing() ? State::exited : State::closed;
    close_time_ = now;
  }
  void on_refusal() { state_ = has_closed() ? State::exited : State::refusing; }

  /// Another process listens at the peer's address.
  void on_replacement() { state_ = State::exited; }

  /// The peer has answered, and was alive after `time`. That voids its refusals, and a FIN up to that time.
  void on_answer(Time time) { state_ = has_closed() && close_time_ > time ? State::closed : State::open; }

  [[nodiscard]] bool has_closed() const { return state_ == State::closed || has_exited(); }
  [[nodiscard]] bool is_refusing() const { return state_ == State::refusing || has_exited(); }
  [[nodiscard]] bool has_exited() const { return state_ == State::exited; }

 private:
  enum class State : std::uint8_t { open, closed, refusing, exited };

  State state_ = State::open;
  Time close_time_{};  ///< Of the latest FIN.
};

}  // namespace lifeline::detail
