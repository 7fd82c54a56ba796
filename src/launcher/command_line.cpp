#include "launcher/command_line.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <sstream>
#include <utility>

#include "launcher/problem_options.hpp"
#include "os/console.hpp"
#include "os/process_setup.hpp"
#include "storage/job_directory.hpp"
#include "transport/address.hpp"

namespace lifeline::detail {
namespace {

int report_error(std::string_view message, ExitCode exit_code) {
  print_diagnostic(message);
  return to_number(exit_code);
}

/// CLI11 takes `--name=` for `--name`, whose value would then be the next word. Returns the words in reverse
/// order, as CLI::App::parse expects them.
std::vector<std::string> split_empty_values(const CLI::App& application,
                                            const std::vector<std::string>& arguments) {
  std::vector<std::string> words;
  const CLI::App* command = &application;
  bool is_value = false;
  bool has_options_ended = false;
  for (const std::string& word : arguments) {
    words.push_back(word);
    if (std::exchange(is_value, false) || has_options_ended) {
      continue;
    }
    has_options_ended = word == "--";
    const auto subcommands = command->get_subcommands(
        [&word](const CLI::App* subcommand) { return subcommand->check_name(word); });
    command = subcommands.empty() ? command : subcommands.front();
    const bool has_empty_value = word.starts_with("--") && word.ends_with('=');
    const std::string name = word.substr(0, word.size() - (has_empty_value ? 1 : 0));
    const CLI::Option* const option = name.starts_with('-') ? command->get_option_no_throw(name) : nullptr;
    if (option != nullptr && option->get_items_expected_min() > 0) {
      is_value = !has_empty_value;
      words.back() = name;
      words.resize(words.size() + (has_empty_value ? 1 : 0));
    }
  }
  std::ranges::reverse(words);
  return words;
}

}  // namespace

CLI::Option* add_text_parser(CLI::App& command, const std::string& name, const std::string& type_name,
                             const std::string& help, std::function<void(const std::string&)> parse_text) {
  const auto parse_values = [name, parse_text = std::move(parse_text)](const CLI::results_t& values) {
    try {
      std::ranges::for_each(values, parse_text);
    } catch (const std::runtime_error& error) {
      throw ArgumentError(fmt::format("{}: {}", name, error.what()));
    }
    return true;
  };
  return command.add_option(name, parse_values, help)->type_name(type_name)->take_last();
}

CLI::Option* add_parsed_option(CLI::App& command, const std::string& name, const std::string& type_name,
                               const std::string& help, std::function<void(const std::string&)> parse_text) {
  return add_text_parser(command, get_runtime_name(command, name), type_name, help, std::move(parse_text));
}

CLI::Option* add_flag_option(CLI::App& command, const std::string& name, const std::string& help,
                             bool& target) {
  return command.add_flag(get_runtime_name(command, name), target, help);
}

CLI::Option* add_duration_option(CLI::App& command, const std::string& name, const std::string& help,
                                 Duration& target, Duration unit, double minimum) {
  const bool is_unset = target == Duration{} && minimum > 0;
  return add_parsed_option(
      command, name, "TIME", is_unset ? help : fmt::format("{} (default: {})", help, target / unit),
      [=, &target](const std::string& text) {
        const auto count =
            parse_number<double>(text, minimum, static_cast<double>(max_option_duration / unit));
        target = Duration(std::llround(count * static_cast<double>(unit.count())));
      });
}

CLI::Option* add_token_option(CLI::App& command, std::optional<std::string>& token) {
  return add_parsed_option(command, "--token-file", "FILE", "File with the job's token (default: DIR/token)",
                           [&token](const std::string& path) { token = read_token_file(path); });
}

CLI::Option* add_seed_option(CLI::App& command, std::vector<Address>& seeds, CLI::Option* token_option) {
  const auto add_seed = [&seeds](const std::string& text) {
    const std::optional<HostAndPort> address = parse_address(text);
    if (!address || address->port == 0) {
      throw ArgumentError(fmt::format("expected HOST:PORT with a port from 1 to 65535, got '{}'", text));
    }
    seeds.push_back(text);
  };
  return add_parsed_option(command, "--seed", "HOST:PORT",
                           "Any member, for use without a shared job directory; can be repeated", add_seed)
      ->take_all()
      ->needs(token_option);
}

void parse_words(CLI::App& application, const std::vector<std::string>& words) {
  application.parse(split_empty_values(application, words));
}

int run_reporting_errors(const std::function<int()>& run_command) {
  try {
    return run_command();
  } catch (const InputError& error) {
    return report_error(error.what(), ExitCode::bad_input);
  } catch (const ArgumentError& error) {
    return report_error(error.what(), ExitCode::bad_input);
  } catch (const std::exception& error) {
    return report_error(error.what(), ExitCode::failure);
  }
}

int run_command_line(CLI::App& application, int argc, const char* const* argv,
                     const std::function<ExitCode(const CLI::App& subcommand)>& run_command) {
  reserve_standard_descriptors();
  const auto report_missing_subcommand = [&application] {
    return report_error(fmt::format("a subcommand is required\n{}", application.help()), ExitCode::bad_input);
  };
  return run_reporting_errors([&]() -> int {
    try {
      application.require_subcommand(0, 1);
      application.name(argc > 0 && application.get_name().empty() ? argv[0] : application.get_name());
      parse_words(application, {argv + std::min(argc, 1), argv + argc});
      if (application.get_subcommands().empty()) {
        return report_missing_subcommand();
      }
      return to_number(run_command(*application.get_subcommands().front()));
    } catch (const CLI::Success& request) {
      std::ostringstream help;
      const int exit_code = application.exit(request, help);
      print_output(help.str());
      return exit_code;
    } catch (const CLI::ParseError& error) {
      const int exit_code = report_error(fmt::format("{}; see --help", error.what()), ExitCode::bad_input);
      return application.get_subcommands().empty() ? report_missing_subcommand() : exit_code;
    }
  });
}

}  // namespace lifeline::detail
