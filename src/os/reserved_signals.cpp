#include "os/reserved_signals.hpp"

#include <unistd.h>

#include <array>
#include <atomic>

namespace lifeline::detail {
namespace {

/// The action of user code has at most one of the two handlers.
struct Reservation {
  std::atomic<pid_t> pid = 0;
  std::atomic<void (*)(int)> handler = nullptr;
  std::atomic<InformationHandler> information_handler = nullptr;
  std::atomic<InformationHandler> runtime_handler = nullptr;
};

constinit std::array<Reservation, NSIG> reservations;

}  // namespace

void reserve_signal(int signal_number, InformationHandler runtime_handler) {
  Reservation& reservation = reservations[signal_number];
  reservation.handler = SIG_DFL;
  reservation.information_handler = runtime_handler;
  reservation.runtime_handler = runtime_handler;
  reservation.pid = ::getpid();
}

void release_signal(int signal_number) {
  reservations[signal_number].pid = 0;
}

bool exchange_reserved_action(int signal_number, const struct sigaction* action,
                              struct sigaction* previous_action) {
  if (signal_number <= 0 || signal_number >= NSIG || reservations[signal_number].pid != ::getpid()) {
    return false;
  }
  Reservation& reservation = reservations[signal_number];
  struct sigaction stored_action{};
  stored_action.sa_handler = reservation.handler;
  if (auto* const information_handler = reservation.information_handler.load()) {
    stored_action.sa_sigaction = information_handler;
    stored_action.sa_flags = SA_SIGINFO;
  }
  if (action != nullptr) {
    const bool takes_information = (action->sa_flags & SA_SIGINFO) != 0 && action->sa_handler != SIG_IGN;
    reservation.handler = takes_information ? SIG_DFL : action->sa_handler;
    reservation.information_handler = takes_information ? action->sa_sigaction : nullptr;
  }
  if (previous_action != nullptr) {
    *previous_action = stored_action;
  }
  return true;
}

bool forward_own_signal(int signal_number, siginfo_t* information, void* context) {
  const bool is_own = information != nullptr && information->si_pid == ::getpid() &&
                      (information->si_code == SI_USER || information->si_code == SI_TKILL);
  struct sigaction action{};
  if (!is_own || !exchange_reserved_action(signal_number, nullptr, &action) || action.sa_handler == SIG_DFL ||
      action.sa_sigaction == reservations[signal_number].runtime_handler) {
    return false;
  }
  if ((action.sa_flags & SA_SIGINFO) != 0) {
    action.sa_sigaction(signal_number, information, context);
  } else if (action.sa_handler != SIG_IGN) {
    action.sa_handler(signal_number);
  }
  return true;
}

}  // namespace lifeline::detail
