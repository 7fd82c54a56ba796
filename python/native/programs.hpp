// One program for each kind of search. The nodes of a job must know the kind before they have the problem.
#pragma once

#include <memory>

#include "launcher/child_processes.hpp"
#include "lifeline/lifeline.hpp"
#include "user_code.hpp"

namespace lifeline::python {

using ProgramPointer = std::shared_ptr<detail::Program>;

/// `Kind::make_search` is called after load_methods(), with the options if `Kind` has any.
template <typename Kind>
struct PythonProblem {
  static constexpr bool is_thread_safe = false;

  std::string definition;  ///< From `_problem.py`.
  typename Kind::Options options;

  static std::vector<std::string> get_template_command() { return detail::get_program_command(); }

  void declare_arguments(Arguments& arguments) {
    arguments.add_file("definition", "The file DIR/python/definition of a job directory",
                       [this](std::string_view contents) { definition = contents; });
    arguments.add_parser("--search-index",
                         "With --instances: selects one of the first line's list of searches",
                         [this](std::string_view index) { definition.insert(0, std::string(index) + ' '); });
    options.declare_arguments(arguments);
  }

  /// load_methods() compares the source code.
  [[nodiscard]] auto get_derived_data() const { return std::tie(); }

  [[nodiscard]] auto make_search() const {
    load_methods(definition);
    return Kind::make_search(options);
  }
};

struct NoOptions {
  static void declare_arguments(Arguments& /*arguments*/) {}
};

ProgramPointer make_search_program();
ProgramPointer make_rounds_program();
ProgramPointer make_enumeration_program();
ProgramPointer make_decision_program();
ProgramPointer make_fold_program();

/// A file of its own instantiates each of these, so that they compile in parallel.
template <typename Number, bool IsMaximized>
ProgramPointer make_optimization_program();

}  // namespace lifeline::python
