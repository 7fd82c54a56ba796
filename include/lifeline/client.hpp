// Operates on the global references of a running job from another program:
//
//   lifeline::Client client({.job_directory = "job"});
//   lifeline::GlobalRef<lifeline::Register<std::int64_t>> counter("counter");
//   counter.create(client, 0);
//   std::int64_t previous = counter.fetch_add(client, 5);
#pragma once

#include <chrono>
#include <memory>
#include <string>
#include <vector>

#include "lifeline/global_ref.hpp"

namespace lifeline {

/// How a Client finds its job, and how long it waits.
struct ClientOptions {
  std::string job_directory{};       ///< May be empty if `seeds` and `token_file` are given.
  std::vector<std::string> seeds{};  ///< HOST:PORT of any members.
  std::string token_file{};          ///< The default is the token in `job_directory`.
  /// Operations fail with "unreachable" once no member has answered for this long. The default outlasts a
  /// restart that begins after the job's default recovery timeout.
  std::chrono::milliseconds timeout = std::chrono::seconds(60);
  /// The client only reads, and accepts that a restart from a snapshot can take back what it has read. It
  /// then waits for no disk.
  bool is_monitor = false;
};

/// A connection that follows the job's membership, also while it is not in use. Its operations on one object
/// take effect once, in the order in which they started. Use one Client per thread. A forked child
/// gets its own connection at its first operation, and the operations that were pending stay the parent's.
///
/// No restart takes back a reply, so an operation waits until its request is in the client log, and until:
///
/// - a snapshot holds the work of tasks or set-up code on which it depends. An `add` or a record's `update`
///   depends only on the object's creation;
/// - its shard is in a snapshot, after a start, a restart or a split;
/// - the storage takes writes, a member has the job directory, and the shard's primary reaches the voters;
/// - a replacement has joined or resumed the job, if all nodes are leaving;
/// - the shard has memory for a result above 4 KiB. Sessions keep up to 32 MiB there, and those of killed
///   clients expire after about ten leases;
/// - the tasks whose repetition would undo the update have committed. An update of a task that had no effect
///   counts too. After a crash this lasts until the round ends if the search has its own Bag, if `execute`
///   changes a Task that is not trivially copyable, or if the object had over 8 KiB of uncommitted updates.
///
/// A task or set-up code that constructs or uses a Client fails the job.
class Client {
 public:
  /// Does not wait for the job. Throws std::runtime_error if `options` names no job or no readable token.
  explicit Client(const ClientOptions& options);
  ~Client();
  Client(const Client&) = delete;
  Client& operator=(const Client&) = delete;

  /// Sends the asynchronous operations now. Otherwise they are sent when the caller waits for a result, or
  /// after 10 ms.
  void flush_operations();

  /// For the implementation of global references.
  [[nodiscard]] detail::CallExecutor& get_executor();

 private:
  class Executor;
  std::unique_ptr<Executor> executor_;
};

}  // namespace lifeline
