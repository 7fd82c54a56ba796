#include "lifeline/arguments.hpp"
#include "os/elf_file.hpp"
#include "os/files.hpp"
#include "os/system.hpp"
#include "program/parsed_files.hpp"

#include <fmt/format.h>

#include <filesystem>
#include <new>
#include <system_error>

namespace lifeline {
namespace {

std::string read_input_file(const std::filesystem::path& path) {
  try {
    return detail::read_file(path);
  } catch (const std::system_error& error) {
    throw InputError(error.code() == std::errc::is_a_directory
                         ? "expected a file, got a directory"
                         : "cannot read the file: " + error.code().message());
  }
}

thread_local std::vector<detail::MappedFileInfo> parsed_files;

}  // namespace

std::vector<detail::MappedFileInfo> detail::take_parsed_files() {
  return std::exchange(parsed_files, {});
}

void detail::check_argument_target(const void* target) {
  if (find_image_offset(reinterpret_cast<std::uintptr_t>(target))) {
    throw InputError(
        "the target of this argument is a static variable, which the nodes do not receive; make it a field "
        "of "
        "the problem");
  }
}

void Arguments::add(std::string name, std::string help, std::string& target) {
  add_target(std::move(name), std::move(help), target, [](std::string_view text) { return text; });
}

void Arguments::add_flag(std::string name, std::string help, bool& target) {
  add_target(std::move(name), std::move(help), target, [](std::string_view /*text*/) { return true; });
  descriptions_.back().is_flag = true;
}

void Arguments::add_parser(std::string name, std::string help, Parser parse_text) {
  descriptions_.push_back({.name = std::move(name), .help = std::move(help)});
  parsers_.push_back(std::move(parse_text));
}

void Arguments::add_file(std::string name, std::string help, Parser parse_contents) {
  add_file(std::move(name), std::move(help),
           [parse = std::move(parse_contents)](std::string_view contents, std::string_view /*path*/) {
             parse(contents);
           });
}

void Arguments::add_file(std::string name, std::string help,
                         std::function<void(std::string_view contents, std::string_view path)> parse_file) {
  Parser parse_path = [name, parse = std::move(parse_file)](std::string_view path) {
    try {
      const std::string contents = read_input_file(path);
      parse(contents, path);
      parsed_files.push_back({.argument = name,
                              .path = std::filesystem::absolute(path).lexically_normal(),
                              .size = contents.size(),
                              .fingerprint = detail::compute_fingerprint(contents)});
    } catch (const InputError& error) {
      throw InputError(fmt::format("{}: {}", path, error.what()));
    } catch (const std::bad_alloc&) {
      throw InputError(fmt::format("{}: the file does not fit in the memory of this process", path));
    }
  };
  add_parser(std::move(name), std::move(help), std::move(parse_path));
}

void Arguments::mark_library_options(std::size_t first_index, bool has_values) {
  has_library_values_ |= has_values;
  for (std::size_t index = first_index; index < descriptions_.size(); ++index) {
    descriptions_[index].is_library_option = true;
  }
}

void Arguments::remove_overridden_options() {
  for (std::ptrdiff_t index = std::ssize(descriptions_) - 1; index >= 0; --index) {
    const auto has_same_name = [name = fmt::format(",{},", descriptions_[index].name)](const auto& other) {
      return !other.is_library_option && fmt::format(",{},", other.name).find(name) != std::string::npos;
    };
    if (descriptions_[index].is_library_option && std::ranges::any_of(descriptions_, has_same_name)) {
      descriptions_.erase(descriptions_.begin() + index);
      parsers_.erase(parsers_.begin() + index);
    }
  }
}

void Arguments::parse_values(const detail::ArgumentValues& values) const {
  for (std::size_t index = 0; index < descriptions_.size(); ++index) {
    try {
      if (const std::optional<std::string>& value = values.at(index)) {
        parsers_[index](*value);
      } else if (descriptions_[index].is_positional()) {
        throw InputError("this argument is required");
      }
    } catch (const std::exception& error) {  // Includes the exceptions of std::stoi and the like.
      throw InputError(fmt::format("{}: {}", descriptions_[index].name, error.what()));
    }
  }
}

}  // namespace lifeline
