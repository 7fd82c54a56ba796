// A solver library may catch SIGINT or SIGTERM to end its computation early. The node would miss the signal,
// and the task would count with its partial result. So user code cannot replace the action of a signal that
// the runtime has reserved. Its own action receives only the signals that the process sends to itself.
// All functions are async-signal-safe.
#pragma once

#include <csignal>

namespace lifeline::detail {

using InformationHandler = void (*)(int, siginfo_t*, void*);

/// Reserves the signal in this process, but not in its children. User code sees `runtime_handler` as its
/// first action, and can restore that.
void reserve_signal(int signal_number, InformationHandler runtime_handler);
void release_signal(int signal_number);

/// Stands for sigaction() and returns true if the signal is reserved.
bool exchange_reserved_action(int signal_number, const struct sigaction* action,
                              struct sigaction* previous_action);

/// Returns true if the signal was meant for an action of user code, which has then run.
bool forward_own_signal(int signal_number, siginfo_t* information, void* context);

}  // namespace lifeline::detail
