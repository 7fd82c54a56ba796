// Kills the worker processes of process-search at the steps of their protocol. It replaces sendmsg and
// recvmsg, which carry all of their messages.
//
// KILL_STEP names a request of the node, or is "object" for a worker's own requests. Four of its occurrences
// are fatal, one at each KillMoment, and each creates the file KILL_PATH with its number.
#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <cstdlib>

#include "lifeline/detail/codec.hpp"
#include "processes/messages.hpp"

namespace {

using namespace lifeline::detail;

enum class KillMoment : std::uint8_t { after_request, before_reply, inside_reply, after_reply, none };

constexpr std::size_t frame_header_size = 16;

KillMoment next_moment = KillMoment::none;
bool expects_object_reply = false;

bool is_killable_worker() {
  std::array<char, 16> name{};
  ::prctl(PR_GET_NAME, name.data());
  // The worker threads of the node have the same name.
  return std::getenv("KILL_STEP") != nullptr && ::syscall(SYS_gettid) == ::getpid() &&
         std::string_view(name.data()) == "lifeline-worker";
}

std::string_view get_step_name(const WorkerRequest& request) {
  constexpr std::array operation_names{"isolate", "release", "spill", "take_output"};
  constexpr std::array request_names{"make_bag", "load", "process", "split", "", "describe", "finish"};
  const auto* operation = std::get_if<BagOperation>(&request);
  return operation != nullptr ? operation_names.at(static_cast<std::size_t>(*operation))
                              : request_names.at(request.index());
}

/// A process lets its first occurrence of a frequent step pass, so that it has unpublished work.
void begin_step(std::string_view name) {
  static bool is_first_occurrence = true;
  if (name != std::getenv("KILL_STEP") ||
      (std::exchange(is_first_occurrence, false) && name != "make_bag" && name != "finish")) {
    return;
  }
  for (int number = 0; number < static_cast<int>(KillMoment::none); ++number) {
    const std::string path = std::getenv("KILL_PATH") + std::to_string(number);
    if (::close(::open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL, 0600)) == 0) {
      next_moment = static_cast<KillMoment>(number);
      return;
    }
  }
}

/// The system call bypasses the crash handler.
void die_at(KillMoment moment) {
  if (moment == next_moment) {
    ::syscall(SYS_kill, ::getpid(), SIGKILL);
  }
}

BytesView get_payload(const msghdr& message, std::size_t size) {
  return BytesView(static_cast<const char*>(message.msg_iov->iov_base), size).substr(frame_header_size);
}

}  // namespace

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name)

extern "C" ssize_t recvmsg(int socket, msghdr* message, int flags) {
  const ssize_t size = ::syscall(SYS_recvmsg, socket, message, flags);
  // The requests of this search are small, and arrive in one piece.
  if (size > 0 && is_killable_worker() && !std::exchange(expects_object_reply, false)) {
    begin_step(get_step_name(decode<WorkerRequest>(get_payload(*message, size))));
    die_at(KillMoment::after_request);
  }
  return size;
}

extern "C" ssize_t sendmsg(int socket, const msghdr* message, int flags) {
  if (!is_killable_worker()) {
    return ::syscall(SYS_sendmsg, socket, message, flags);
  }
  const auto content = decode<ChildMessage>(get_payload(*message, message->msg_iov->iov_len)).content;
  if (const auto* request = std::get_if<ObjectRequest>(&content)) {
    expects_object_reply = !std::holds_alternative<StartCall>(*request);
    begin_step("object");
    die_at(KillMoment::after_request);
  }
  die_at(KillMoment::before_reply);
  if (next_moment == KillMoment::inside_reply) {
    ::send(socket, message->msg_iov->iov_base, message->msg_iov->iov_len - 1, flags);
  }
  die_at(KillMoment::inside_reply);
  const ssize_t size = ::syscall(SYS_sendmsg, socket, message, flags);
  die_at(KillMoment::after_reply);
  return size;
}

// NOLINTEND(readability-inconsistent-declaration-parameter-name)
