#include "launcher/instance_parser.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "instances/instance_set.hpp"
#include "launcher/command_line.hpp"
#include "launcher/problem_options.hpp"
#include "launcher/shell_words.hpp"
#include "lifeline/detail/text_file.hpp"
#include "program/mapped_files.hpp"
#include "program/parsed_files.hpp"

namespace lifeline::detail {
namespace {

class InstanceParser {
 public:
  InstanceParser(const Program& program, const ArgumentValues& default_values)
      : program_(&program), arguments_(program.describe_arguments()), default_values_(&default_values) {
    add_problem_options(command_, arguments_, values_);
  }

  InstanceList parse_file(std::string_view contents) {
    std::string_view text = decode_text_file(contents);
    InstanceList list;
    for (std::size_t line_number = 1; !text.empty(); ++line_number) {
      try {
        parse_line(take_line(text), list);
      } catch (const std::runtime_error& error) {
        throw InputError(fmt::format("line {}: {}", line_number, error.what()));
      }
    }
    if (list.get_count() == 0) {
      throw InputError("expected one problem in each line, but the file has none");
    }
    return list;
  }

 private:
  void parse_line(std::string_view line, InstanceList& list) {
    if (line.find('\0') != std::string_view::npos) {
      throw InputError("it has a null byte; save the file as text in UTF-8");
    }
    const std::vector<std::string> words = split_shell_words(line);
    if (words.empty()) {
      return;
    }
    if (list.get_count() == max_instance_count) {
      throw InputError(fmt::format("a job has at most {} instances", max_instance_count));
    }
    std::ranges::copy(*default_values_, values_.begin());
    parse_words(command_, words);
    check_options();
    list.add_problem(program_->parse_problem(values_));
    take_parsed_files();
    if (!list_mapped_files().empty()) {
      throw InputError(describe_instance_conflict("an `InputFile`"));
    }
  }

  void check_options() const {
    for (std::size_t index = 0; index < values_.size(); ++index) {
      const ArgumentDescription& argument = arguments_[index];
      if (argument.is_library_option && argument.name == "--order" && values_[index] == "best-first") {
        throw InputError(describe_instance_conflict("--order best-first"));
      }
      if (program_->can_emit_solutions() && argument.name == solutions_option && values_[index]) {
        throw InputError(describe_instance_conflict(solutions_option));
      }
    }
  }

  const Program* program_;
  std::vector<ArgumentDescription> arguments_;
  const ArgumentValues* default_values_;
  ArgumentValues values_;
  CLI::App command_;
};

}  // namespace

Bytes parse_instances(const Program& program, const std::string& path, const ArgumentValues& default_values) {
  if (const char* const feature = program.find_instance_conflict()) {
    throw InputError(describe_instance_conflict(feature));
  }
  Bytes problem;
  Arguments arguments;
  arguments.add_file(instances_option, "", [&](std::string_view text) {
    problem = InstanceParser(program, default_values).parse_file(text).encode_list();
  });
  arguments.parse_values({path});
  return problem;
}

}  // namespace lifeline::detail
