// Signals become process-wide flags and make one descriptor readable, whichever thread receives them.
#pragma once

#include <csignal>

#include "wire/types.hpp"

namespace lifeline::detail {

/// SIGTERM, SIGUSR1, SIGINT, those of send_signal(), and SIGHUP unless it is ignored, as under nohup.
sigset_t get_handled_signals();

/// Like sigaction(), but a forked child has the previous action again.
void replace_signal_action(int signal_number, const struct sigaction& action);

/// Does nothing unless the action was replaced. Async-signal-safe.
void restore_signal_action(int signal_number);

/// Restores every replaced action. A later replacement saves the action that it then finds.
void restore_signal_actions();

/// Makes a closed pipe or RLIMIT_FSIZE fail the write, in place of ending the process.
void disarm_write_signals();

/// Handles, reserves and unblocks get_handled_signals(), and calls disarm_write_signals(). Forgets earlier
/// signals. Precedes all calls below.
void install_signal_handlers();

/// Lets the program replace those handlers again.
void release_signals();

/// Makes the exit of a child process a notification too.
void install_child_signal_handler();

/// True after SIGTERM, SIGUSR1 or request_leave().
bool is_leave_requested();
void request_leave();

/// The number of SIGINTs so far. A SIGHUP counts only as the first, since a closing terminal sends several.
unsigned get_interrupt_count();

/// Interrupts this process at the monotonic time `deadline`, as a SIGHUP does. The earliest deadline holds.
void set_time_limit(Time deadline);
/// Returns that deadline, or `never`.
Time get_time_limit();
bool has_reached_time_limit();
inline constexpr const char* time_limit_cause = "--time-limit-s has expired";

/// Like kill(), for a process of this program. A SIGINT travels as a real-time signal, and counts like a
/// SIGHUP. After the time limit, it makes has_reached_time_limit() true in its receiver too.
void send_signal(pid_t pid, int signal_number);

/// The monotonic time of the first request to leave, or `never`.
Time get_notice_time();

/// The monotonic times of the first and the latest SIGINT or SIGHUP. Without one, `never` and `Time::min()`.
Time get_first_interrupt_time();
Time get_last_interrupt_time();

/// Readable from a signal or send_notification() until clear_notifications().
int get_notification_descriptor();
void send_notification();
void clear_notifications();

/// Blocks until a notification, which it clears, or until the monotonic time `deadline`, which may be
/// `never`.
void wait_for_notification(Time deadline);

}  // namespace lifeline::detail
