// The first parameter of every operation on a global reference. Each class converts implicitly from the
// contexts that may invoke the operation, and explains at compile time why the others may not (R10). The
// conversion is inline, so a task's Context stays in registers.
#pragma once

#include <type_traits>

#include "lifeline/detail/object_access.hpp"
#include "lifeline/detail/search_traits.hpp"
#include "lifeline/objects/future.hpp"

namespace lifeline::detail {

template <typename Context>
concept WorkerContext = requires(const Context& context) { context.get_service(); };

template <typename Context>
concept ClientContext = requires(Context& context) { context.get_executor(); };

template <typename Context>
concept AnyContext = WorkerContext<Context> || ClientContext<Context>;

template <typename Context>
inline constexpr bool is_set_up_context = std::is_same_v<std::remove_const_t<Context>, SetupContext>;

template <typename Context>
inline constexpr bool is_task_context = WorkerContext<Context> && !is_set_up_context<Context>;

/// Whether the search of a task's `Context` can take its solutions from objects: it has set-up code after the
/// round, and no solution file.
template <typename Context>
inline constexpr bool can_report_objects = false;
template <template <typename> typename Context, typename Search>
  requires std::derived_from<Context<Search>, TaskEnvironment<Search>>
inline constexpr bool can_report_objects<Context<Search>> =
    (HasNextRound<Search> || HasSetUpReport<Search>) && !EmitsSolutions<Search>;

/// A bag that runs outside a job, for example to estimate the progress, has no service.
[[gnu::always_inline]] inline ObjectAccess* get_object_access(WorkerService* service) {
  if (service == nullptr) [[unlikely]] {
    throw_object_error(CallStatus::cancelled);
  }
  return static_cast<ObjectAccess*>(service);
}

/// Static initialization sets the flag in a program whose set-up code can call an object.
template <typename Context>
inline const bool set_up_call_registration = is_set_up_context<Context> && (has_set_up_calls = true);

// NOLINTBEGIN(google-explicit-constructor, hicpp-explicit-conversions)

/// A task, set-up code or a client.
class Caller {
 public:
  template <WorkerContext Context>
  [[gnu::always_inline]] Caller(Context& context)
      : executor_(get_object_access(context.get_service())),
        is_set_up_(is_set_up_context<Context>),
        is_task_(is_task_context<Context>),
        can_report_objects_(detail::can_report_objects<std::remove_const_t<Context>>) {
    static_cast<void>(&set_up_call_registration<Context>);
  }

  template <ClientContext Context>
  Caller(Context& client) : executor_(&client.get_executor()) {}

  template <typename T>
  Future<T> start_call(CallPointer call, T (*convert)(const Call&)) const {
    executor_->start_call(call, is_set_up_);
    return {*executor_, std::move(call), convert};
  }

  [[nodiscard]] CallExecutor& get_call_executor() const { return *executor_; }
  /// Returns null unless the caller is a task.
  [[nodiscard]] ObjectAccess* get_task_access() const {
    return is_task_ ? static_cast<ObjectAccess*>(executor_) : nullptr;
  }
  [[nodiscard]] bool can_report_objects() const { return can_report_objects_; }

 private:
  CallExecutor* executor_;
  bool is_set_up_ = false;
  bool is_task_ = false;
  bool can_report_objects_ = false;
};

/// Set-up code or a client, whose operations take effect once.
struct OnceCaller : Caller {
  template <AnyContext Context>
  OnceCaller(Context& context) : Caller(context) {
    static_assert(!is_task_context<Context>,
                  "lifeline: a task may run twice after a crash, so it cannot use write, fetch_add, "
                  "compare_exchange or an operation that is not idempotent. Use `add` on an Accumulator, "
                  "`update` on a record, or `get_or_insert` or `claim` on a Table");
  }
};

struct SetupCaller : Caller {
  template <AnyContext Context>
  SetupCaller(Context& context) : Caller(context) {
    static_assert(is_set_up_context<Context>,
                  "lifeline: only set-up code can create constants and destroy objects, between rounds");
  }
};

struct TaskCaller {
  template <AnyContext Context>
  [[gnu::always_inline]] TaskCaller(Context& context) {
    static_assert(is_task_context<Context>,
                  "lifeline: only tasks have local copies; use `read` in set-up code and in a client");
    if constexpr (is_task_context<Context>) {
      access = get_object_access(context.get_service());
    }
  }

  ObjectAccess* access = nullptr;
};

// NOLINTEND(google-explicit-constructor, hicpp-explicit-conversions)

/// Throws ObjectError for a null reference or an oversized argument.
CallPointer make_call(const ObjectKey& key, TypeId type, Opcode opcode, Bytes argument = {});

/// Returns the result of a completed call, or throws ObjectError.
inline BytesView get_call_result(const Call& call) {
  if (call.status != CallStatus::ok) {
    throw_object_error(call.status, call.result);
  }
  return call.result;
}

template <typename T>
T decode_call_result(const Call& call) {
  [[maybe_unused]] const BytesView result = get_call_result(call);
  if constexpr (!std::is_void_v<T>) {
    return decode<T>(result);
  }
}

}  // namespace lifeline::detail
