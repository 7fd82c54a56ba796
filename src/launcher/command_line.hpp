// What the command lines of search programs and of the `lifeline` tool have in common.
#pragma once

#include <CLI/CLI.hpp>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "lifeline/arguments.hpp"
#include "os/exit_code.hpp"
#include "wire/types.hpp"

namespace lifeline::detail {

inline constexpr Duration max_option_duration = std::chrono::hours(24 * 365);

/// Adds an option whose text `parse_text` consumes. The message of a std::runtime_error that it throws
/// becomes an ArgumentError that starts with `name`.
CLI::Option* add_text_parser(CLI::App& command, const std::string& name, const std::string& type_name,
                             const std::string& help, std::function<void(const std::string&)> parse_text);

// The functions below add options of the runtime, under get_runtime_name().

CLI::Option* add_parsed_option(CLI::App& command, const std::string& name, const std::string& type_name,
                               const std::string& help, std::function<void(const std::string&)> parse_text);

CLI::Option* add_flag_option(CLI::App& command, const std::string& name, const std::string& help,
                             bool& target);

template <typename Integer>
CLI::Option* add_integer_option(CLI::App& command, const std::string& name, const std::string& help,
                                Integer& target, std::type_identity_t<Integer> minimum,
                                std::type_identity_t<Integer> maximum) {
  return add_parsed_option(command, name, "N", help, [=, &target](const std::string& text) {
    target = parse_number(text, minimum, maximum);
  });
}

/// The option's value is a number of `unit`s, and its default is the present value of `target`.
CLI::Option* add_duration_option(CLI::App& command, const std::string& name, const std::string& help,
                                 Duration& target, Duration unit, double minimum);

/// Adds --token-file.
CLI::Option* add_token_option(CLI::App& command, std::optional<std::string>& token);

/// Adds --seed, which requires `token_option`.
CLI::Option* add_seed_option(CLI::App& command, std::vector<Address>& seeds, CLI::Option* token_option);

/// `words` do not include the program's name. Throws CLI::ParseError.
void parse_words(CLI::App& application, const std::vector<std::string>& words);

/// Turns an exception of `run_command` into a message and an exit code.
int run_reporting_errors(const std::function<int()>& run_command);

/// Parses the arguments, and calls `run_command` with the one subcommand that they select, as above.
int run_command_line(CLI::App& application, int argc, const char* const* argv,
                     const std::function<ExitCode(const CLI::App& subcommand)>& run_command);

}  // namespace lifeline::detail
