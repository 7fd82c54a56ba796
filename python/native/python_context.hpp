// The `context` argument of Python methods.
#pragma once

#include <chrono>
#include <optional>

#include "lifeline/task_bag.hpp"
#include "user_code.hpp"

namespace lifeline::python {

/// The members of a Context, without the type of its search.
class TaskContext {
 public:
  virtual void spawn(py::handle task) = 0;
  virtual void spawn_unique(py::handle key, py::handle task) const = 0;
  virtual void spawn_if_better(py::handle key, double cost, py::handle task) const = 0;
  virtual PartialResult& get_result() = 0;
  virtual void emit(const Value& solution) const = 0;
  [[nodiscard]] virtual bool has_solution_file() const = 0;
  [[nodiscard]] virtual bool should_split() const = 0;
  [[nodiscard]] virtual bool is_leaving() const = 0;
  [[nodiscard]] virtual std::optional<std::chrono::steady_clock::time_point> get_leave_deadline() const = 0;
  virtual void finish() = 0;
  [[nodiscard]] virtual py::handle get_round() const = 0;

  // With these two, global references take it for the context of a task.
  [[nodiscard]] virtual detail::WorkerService* get_service() const = 0;
  virtual void exclude_inspection() const = 0;

 protected:
  ~TaskContext() = default;
};

/// What the one instance of `lifeline.Context` refers to. Both contexts are null outside of user code.
struct ActiveContext {
  TaskContext* task = nullptr;
  SetupContext* set_up = nullptr;
  py::handle completed_round;  ///< With `set_up`.
};

inline ActiveContext active_context;
inline py::handle context_object;

/// Returns `function(arguments..., context)`.
py::object call_with_context(const ActiveContext& context, py::handle function, const auto&... arguments) {
  struct Scope {
    ~Scope() { active_context = {}; }
  };
  const Scope scope;
  active_context = context;
  py::object result = call_function(function, arguments..., context_object);
  check_task_error();
  return result;
}

/// Throws a RuntimeError unless a task is running.
TaskContext& get_task_context();

void define_context(py::module_& module);
void define_objects(py::module_& module);

}  // namespace lifeline::python
