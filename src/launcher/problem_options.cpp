#include "launcher/problem_options.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "launcher/command_line.hpp"

namespace lifeline::detail {
namespace {

constexpr const char* problem_group = "Problem options";
constexpr std::string_view runtime_prefix = "--lifeline-";

/// The tools and scripts that start nodes rely on these.
bool is_reserved_name(std::string_view name) {
  return name == "--help" || name == "--job-dir" || name == "--workers" || name == "--default-problem" ||
         name.starts_with(runtime_prefix);
}

CLI::Option* add_problem_option(CLI::App& command, const ArgumentDescription& argument,
                                std::optional<std::string>& value) {
  for (const std::string& name : CLI::detail::split_names(argument.name)) {
    if (is_reserved_name(name)) {
      throw CLI::BadNameString(fmt::format("the runtime reserves the name {}", name));
    }
    if (name == "-h") {
      // set_help_flag destroys the previous option, which owns its description.
      command.set_help_flag("--help", std::string(command.get_help_ptr()->get_description()));
    }
  }
  if (argument.is_flag) {
    return command.add_flag_callback(argument.name, [&value] { value = ""; }, argument.help);
  }
  return add_text_parser(command, argument.name, argument.is_positional() ? "" : "VALUE", argument.help,
                         [&value](const std::string& text) { value = text; });
}

}  // namespace

void add_problem_options(CLI::App& command, const std::vector<ArgumentDescription>& arguments,
                         ArgumentValues& values) {
  values.resize(arguments.size());
  for (std::size_t index = 0; index < arguments.size(); ++index) {
    try {
      add_problem_option(command, arguments[index], values[index])->group(problem_group);
    } catch (const CLI::ConstructionError& error) {
      throw ArgumentError(
          fmt::format("declare_arguments must rename '{}': {}", arguments[index].name, error.what()));
    }
  }
}

std::string get_runtime_name(const CLI::App& command, const std::string& name) {
  const CLI::Option* const option = command.get_option_no_throw(name);
  return option != nullptr && option->get_group() == problem_group ? add_runtime_prefix(name) : name;
}

std::string add_runtime_prefix(const std::string& word) {
  const bool needs_prefix = word.starts_with("--") && !is_reserved_name(word);
  return needs_prefix ? fmt::format("{}{}", runtime_prefix, word.substr(2)) : word;
}

std::vector<std::string> remove_runtime_prefixes(const CLI::App& command, std::vector<std::string> words) {
  for (std::string& word : std::ranges::subrange(words.begin(), std::ranges::find(words, "--"))) {
    const std::size_t name_size = std::min(word.find('='), word.size());
    // The prefix is part of some names, such as --lifeline-graph.
    if (word.starts_with(runtime_prefix) &&
        command.get_option_no_throw(word.substr(0, name_size)) == nullptr) {
      const std::string name = "--" + word.substr(runtime_prefix.size(), name_size - runtime_prefix.size());
      word.replace(0, name_size, get_runtime_name(command, name));
    }
  }
  return words;
}

}  // namespace lifeline::detail
