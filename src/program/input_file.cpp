#include "lifeline/input_file.hpp"

#include <fmt/format.h>

#include "lifeline/arguments.hpp"
#include "program/mapped_files.hpp"
#include "program/parser_check.hpp"

namespace lifeline {

void Arguments::add(std::string name, std::string help, InputFile& target) {
  const auto map_file = [name](std::string_view path) {
    InputFile file;
    detail::begin_static_initializer(nullptr);  // An exception ends the check.
    file.set_file(&detail::map_input_file(name, std::string(path)));
    detail::end_static_initializer();
    return file;
  };
  add_target(std::move(name), std::move(help), target, map_file);
}

std::string InputFile::get_path() const {
  return has_value() ? file_->info.path : "";
}

void InputFile::encode(Encoder& encoder) const {
  encoder.write(has_value() ? std::string_view(file_->id) : std::string_view());
}

void InputFile::decode(Decoder& decoder) {
  const auto file_id = decoder.read<std::string_view>();
  set_file(detail::find_mapped_file(file_id));
  if (!has_value() && !file_id.empty()) {
    throw DecodeError(fmt::format("no input file with fingerprint {} is mapped", file_id));
  }
}

void InputFile::set_file(const detail::MappedFile* file) {
  file_ = file;
  contents_ = file != nullptr ? file->contents : std::string_view();
}

void InputFile::throw_array_error(std::size_t offset, std::size_t element_size, std::size_t alignment) const {
  throw InputError(
      offset % alignment != 0
          ? fmt::format("{}: offset {} is not a multiple of the element alignment {}", get_path(), offset,
                        alignment)
          : fmt::format("{}: the file has {} bytes, expected {} plus a multiple of the element size {}",
                        get_path(), size(), offset, element_size));
}

}  // namespace lifeline
