#pragma once

#include <functional>
#include <memory>
#include <mutex>
#include <vector>

#include "processes/object_proxy.hpp"
#include "processes/template_process.hpp"

namespace lifeline::detail {

/// Returns the reply in `content`, or throws its UserException.
template <typename Reply>
Reply get_reply(ChildMessage::Content content) {
  if (const auto* exception = std::get_if<UserException>(&content)) {
    throw_user_exception(*exception);
  }
  return std::get<Reply>(std::move(content));
}

/// The node's side of one worker process. One thread uses it at a time.
class WorkerProcess {
 public:
  /// Throws like TemplateProcess::fork_worker.
  explicit WorkerProcess(std::shared_ptr<TemplateProcess> template_process);
  ~WorkerProcess();
  WorkerProcess(const WorkerProcess&) = delete;
  WorkerProcess& operator=(const WorkerProcess&) = delete;

  /// Returns the reply to `request`, or a UserException, and meanwhile lets `objects` serve the process.
  /// Kills that once `is_abandoned` returns true. Throws ProcessLost if it has ended, which rules out further
  /// calls.
  ChildMessage::Content send_request(const WorkerRequest& request, ObjectProxy* objects = nullptr,
                                     const std::function<bool()>& is_abandoned = {});

  /// Returns the request that makes a bag of `phase`. The caller must send it.
  MakeBag prepare_bag(const Phase& phase, bool has_service);

  [[nodiscard]] bool is_usable() const { return id_ && !has_hung_up(channel_->get_descriptor()); }
  [[nodiscard]] SharedBoundCells& get_cells() { return cells_; }

 private:
  ChildMessage::Content receive_reply(ObjectProxy* objects, const std::function<bool()>& is_abandoned);
  /// Returns only if the cause of `exception` is user code, and not the state of this process.
  void check_exception(const UserException& exception);
  ProcessEnd end_process(Duration timeout);

  std::shared_ptr<TemplateProcess> template_process_;
  SharedBoundCells cells_;
  std::optional<Channel> channel_;
  std::optional<TemplateProcess::WorkerId> id_;  ///< Empty once the process has ended.
  SharedBytes phase_input_;                      ///< That of its latest bag.
};

/// Keeps idle worker processes, and with them the user's state, for the next bag. Thread-safe.
class WorkerProcessPool : public std::enable_shared_from_this<WorkerProcessPool> {
 public:
  WorkerProcessPool(std::shared_ptr<TemplateProcess> template_process, std::size_t max_idle_count)
      : template_process_(std::move(template_process)), max_idle_count_(max_idle_count) {}

  /// The process returns to the pool with its last reference. Throws like TemplateProcess::fork_worker.
  std::shared_ptr<WorkerProcess> acquire_process();

 private:
  std::unique_ptr<WorkerProcess> take_idle_process();
  void release_process(std::unique_ptr<WorkerProcess> process);

  std::shared_ptr<TemplateProcess> template_process_;
  std::size_t max_idle_count_;
  std::mutex mutex_;
  std::vector<std::unique_ptr<WorkerProcess>> idle_processes_;
};

}  // namespace lifeline::detail
