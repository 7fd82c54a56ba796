#include "runtime/result_exchange.hpp"

#include <utility>

#include "os/backoff.hpp"
#include "os/platform.hpp"
#include "os/signals.hpp"
#include "os/system.hpp"

namespace lifeline::detail {
namespace {

using namespace std::chrono_literals;

/// After this time, a process that is no member looks for the members again.
constexpr Duration observation_timeout = 1s;

}  // namespace

void ResultExchange::set_writer_role(ResultWriterRole role, bool has_tools) {
  const std::scoped_lock lock(mutex_);
  if (role.kind != writer_role_.kind) {
    writer_role_ = std::move(role);
    has_changed_.notify_all();
  }
  has_tools_ = has_tools;
}

void ResultExchange::close_writer_role() {
  const std::scoped_lock lock(mutex_);
  if (writer_role_.kind == ResultWriterRole::Kind::wait) {
    writer_role_.kind = ResultWriterRole::Kind::observe;
  }
}

std::optional<ResultExchange::Completion> ResultExchange::take_completion() {
  const std::scoped_lock lock(mutex_);
  return std::exchange(completion_, std::nullopt);
}

std::optional<ResultWriterRole> ResultExchange::wait_for_writer_role(const std::function<bool()>& is_stored) {
  const Time observation_deadline = get_monotonic_time() + observation_timeout;
  const auto is_decided = [&] {
    return writer_role_.kind == ResultWriterRole::Kind::observe
               ? get_monotonic_time() >= observation_deadline
               : writer_role_.kind != ResultWriterRole::Kind::wait;
  };
  Backoff backoff(500us, 500ms);
  while (!is_stored()) {
    std::unique_lock lock(mutex_);
    if (get_platform().wait_until(has_changed_, lock, get_monotonic_time() + backoff.take_delay(),
                                  is_decided)) {
      return writer_role_;
    }
  }
  return std::nullopt;
}

bool ResultExchange::has_tools() const {
  const std::scoped_lock lock(mutex_);
  return has_tools_;
}

void ResultExchange::complete_writer_role(bool is_stored, const ResultDocument* document, bool is_final) {
  SharedBytes text = document != nullptr && (has_tools() || document->state != RunState::finished)
                         ? SharedBytes(document->text)
                         : SharedBytes();
  const std::scoped_lock lock(mutex_);
  if (!std::exchange(is_complete_, true)) {
    completion_ = {.is_stored = is_stored, .is_final = is_final, .document = std::move(text)};
    send_notification();
  }
}

}  // namespace lifeline::detail
