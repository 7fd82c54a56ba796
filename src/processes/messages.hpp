// What a node, its template process and its worker processes send each other. They run on one machine and
// come from one build, so nothing here is a stored or a network format.
#pragma once

#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "lifeline/detail/object_access.hpp"
#include "membership/mapped_file_info.hpp"
#include "program/single_thread.hpp"
#include "wire/types.hpp"

namespace lifeline::detail {

/// Replaces the reply to a request in which user code has thrown.
struct UserException {
  std::string message;
  bool is_input_error = false;
  bool is_load_error = false;   ///< An InputError from the loading of the problem or from `make_search`.
  bool follows_signal = false;  ///< The process has got a notice or an interrupt, which may be the cause.
  TaskDescription task{};
};

/// The last message of a process in which user code has crashed.
struct CrashNotice {
  std::string cause;
  std::string backtrace{};
};

// Between the node and the template.

/// It carries the worker's socket and its SharedBoundCells.
struct ForkWorker {
  int nice_value = 0;
  std::uint32_t worker_count = 1;  ///< That of the node, whose workers divide the memory of each cache.
  std::optional<std::uint64_t> search_fingerprint;
};

/// The first request. It carries the node's SharedSignals, and a pipe that closes when the node ends.
struct StartTemplate {
  SharedBytes problem;
  std::vector<MappedFileInfo> mapped_files;
  std::string program_type;       ///< Empty unless the template is the node's own executable.
  bool constructs_search = true;  ///< Otherwise each worker process does.
  /// Set by a template that cannot fork, so that the receiver becomes this worker. The pipe is then replaced
  /// by the worker's busy flag and the descriptors of ForkWorker.
  std::optional<ForkWorker> worker{};
  std::int32_t template_pid = 0;  ///< Of that template.
};

struct SearchSummary {
  std::optional<std::uint64_t> fingerprint;
  bool is_best_first = false;
  bool may_have_set_static_variables = true;
  bool has_deferred_root = false;
  bool is_forkable = true;  ///< Neither `main` nor `make_search` has left one of the ForkHazards.
};

struct ForkResult {
  std::int32_t pid = 0;
  int error_number = 0;  ///< If `pid` is negative.
};

/// Kills the worker unless it ends within `timeout`, and then its descendants.
struct ReapWorker {
  std::int32_t pid = 0;
  Duration timeout{};
};

struct WaitStatus {
  int value = 0;
};

using TemplateRequest = std::variant<ForkWorker, ReapWorker>;

// From the node to a worker. Each gets one reply.

/// Replaces the worker's bag.
struct MakeBag {
  std::uint64_t phase_index = 0;
  std::optional<SharedBytes> phase_input;  ///< Empty if it is that of the previous bag.
  bool has_service = true;
};

struct LoadChunk {
  SharedBytes chunk;
  std::uint64_t cache_epoch = 0;
  bool may_end_process = false;  ///< See TaskOrigin.
};

/// The fields of a YieldCondition.
struct ProcessTasks {
  std::uint64_t task_limit = 0;
  std::optional<std::uint32_t> expected_signal;  ///< Empty if the node's signals do not concern the batch.
  std::uint64_t execution_number = 0;
  Duration split_time{};         ///< Since the epoch of the clock, which all processes share.
  Duration start_time{};         ///< Likewise.
  bool may_end_process = false;  ///< See TaskOrigin.
};

struct SplitShares {
  std::uint32_t share_count = 0;
};

enum class BagOperation : std::uint8_t {
  isolate_next_task,
  release_all_tasks,
  spill_and_encode,
  take_output
};

struct DescribeNextTask {};

struct FinishPhase {
  Phase phase;
  SharedBytes result;
};

struct AbridgeResults {
  std::vector<SharedBytes> results;
  Bytes incumbent;
  std::uint64_t max_size = 0;
};

struct ReportProgress {
  Phase phase;
  Bytes result;
  ProgressBounds bounds;
};

struct EvaluateProposal {
  std::string json_text;
};

/// The reply is an encoded bool: whether that call may have changed a static variable.
struct MakeDeferredRoot {};

using WorkerRequest =
    std::variant<MakeBag, LoadChunk, ProcessTasks, SplitShares, BagOperation, DescribeNextTask, FinishPhase,
                 AbridgeResults, ReportProgress, EvaluateProposal, MakeDeferredRoot>;

/// The values of a WorkerBag's getters, which so need no round trip.
struct BagStatus {
  std::uint64_t encoded_size = 0;
  std::uint64_t result_entry_count = 0;
  std::uint64_t solution_size = 0;
  std::uint64_t key_record_size = 0;
  OrderRequest order_request = OrderRequest::none;
  bool is_empty = true;
  bool is_ordered = false;
  bool is_plain_stack = false;
  bool is_set_up = false;
  bool has_finished_round = false;
};

/// What the tasks have produced since the previous one.
struct BagOutput {
  Bytes result;
  Bytes solutions;
  RecordBlocks key_records;
  Bytes deferred_updates;
};

struct BagReply {
  BagStatus status{};
  std::uint64_t task_count = 0;
  std::vector<EncodedBag> released_bags{};
  EncodedBag held_bag{};
  std::optional<BagOutput> output{};
};

// From a worker to the node, while it serves a request. Each but StartCall gets an ProxyReply.

/// The fields that a caller sets in a Call.
struct StartCall {
  std::uint64_t call_id = 0;
  ObjectKey key;
  TypeId type = 0;
  Opcode opcode = Opcode::read;
  bool is_read_only = false;
  bool is_guarded_read = false;
  bool is_set_up = false;
  std::uint32_t home_node_id = 0;
  std::uint64_t set_up_step = 0;
  Bytes argument;
  Bytes running_task;  ///< If the node needs it for an UpdateOrigin.
};

struct AwaitCall {
  std::uint64_t call_id = 0;
  bool is_blocking = true;
};

struct LoadBound {
  ObjectAddress address;
  TypeId type = 0;
  Bytes empty_record;
};

struct ReadRecord {
  ObjectAddress address;
  RecordScope scope = RecordScope::committed;
};

struct ProposeRecord {
  ObjectAddress address;
  TypeId type = 0;
  Bytes record;
};

using ObjectRequest = std::variant<StartCall, AwaitCall, LoadBound, ReadRecord, ProposeRecord>;

struct CompletedCall {
  std::uint64_t call_id = 0;
  CallStatus status = CallStatus::ok;
  Bytes result;
};

struct ProxyReply {
  std::vector<CompletedCall> calls{};
  std::uint64_t cell_index = 0;  ///< For LoadBound.
  Bytes record{};                ///< For ReadRecord.
  CallStatus status = CallStatus::ok;
  std::optional<std::string> exception_message{};  ///< Of an exception that is no ObjectError.
};

/// All that a template or a worker sends.
struct ChildMessage {
  using Content = std::variant<BagReply, ObjectRequest, Bytes, PhaseOutcome, SearchProgress, Proposal,
                               SearchSummary, ForkResult, WaitStatus, UserException, CrashNotice>;

  Content content;
  Time release_time{};  ///< The sender's get_release_time().
};

}  // namespace lifeline::detail
