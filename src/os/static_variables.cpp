#include "os/static_variables.hpp"

#include <dlfcn.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <boost/core/demangle.hpp>
#include <string_view>
#include <unordered_set>

#include "os/heap_blocks.hpp"
#include "os/program_fingerprint.hpp"
#include "wire/hash.hpp"

namespace lifeline::detail {
namespace {

/// Whether the variable is in an unnamed namespace of this library, which only its source files have.
bool is_library_local(const ElfFile::Variable& variable) {
  return variable.name.find("8lifeline6detail12_GLOBAL__N_1") != std::string::npos;
}

/// A name alone does not identify it, because OpenSSL has local variables such as `int base`. A symbol
/// table lists those in link order: the program, then this library, which precedes the archives that it uses.
bool is_archive_variable(const ElfFile::Variable& variable, bool follows_program) {
  static const std::initializer_list<std::string_view> archive_variable_list{
#include "archive_variables.inc"
  };
  static const std::unordered_set archive_variables(archive_variable_list);
  const auto is_listed = [&](std::string_view binding) {
    return archive_variables.contains(fmt::format("{:016x} {} {}", variable.size, binding, variable.name));
  };
  // The linker makes a hidden global variable local.
  return is_listed("global") || (variable.is_local && follows_program && is_listed("local"));
}

/// Whether the variable belongs to this library or to one of its dependencies, whose threads may change it.
bool is_runtime_variable(std::string_view name) {
  if (name.find("@GLIBC") != std::string_view::npos || name.ends_with("$got") ||
      name == "_GLOBAL_OFFSET_TABLE_") {
    return true;
  }
  if (!name.starts_with("_Z")) {
    return name.starts_with("__gcov") || name.starts_with("__prof");
  }
  // These letters introduce a guard variable, a temporary, a local name and a nested name.
  name.remove_prefix(std::min(name.find_first_not_of("_GVRZNKO"), name.size()));
  constexpr std::array namespaces{
      "8lifeline", "13lifeline_asio", "12lifeline_fmt", "12lifeline_CLI", "17lifeline_nlohmann", "5boost",
      "St",        "9__gnu_cxx"};
  return std::ranges::any_of(namespaces, [name](const char* prefix) { return name.starts_with(prefix); });
}

/// Clang links the variables of a sanitizer into the executable, and counts the red zones as parts of
/// variables.
bool has_sanitizer() {
  return ::dlsym(RTLD_DEFAULT, "__sanitizer_set_report_path") != nullptr;
}

}  // namespace

std::optional<StaticVariables> StaticVariables::record_values() {
  StaticVariables values;
  if (has_sanitizer()) {
    return values;
  }
  const std::vector<ProgramObject> objects = open_program_objects();
  if (const ElfFile& executable = objects.front().file;
      !executable.has_symbol_table() || executable.list_imported_symbols().empty()) {
    return std::nullopt;
  }
  for (const ProgramObject& object : objects) {
    bool follows_program = false;
    for (const ElfFile::Variable& variable : object.file.list_writable_variables()) {
      follows_program |= is_library_local(variable);
      if (!is_archive_variable(variable, follows_program) && !is_runtime_variable(variable.name)) {
        // NOLINTNEXTLINE(performance-no-int-to-ptr): the loader reports addresses as integers.
        const BytesView memory(reinterpret_cast<const char*>(object.load_address + variable.address),
                               variable.size);
        values.variables_.push_back({values.mangled_names_.size(), memory, hash_bytes(memory)});
        values.mangled_names_.push_back(variable.name);
      }
    }
  }
  values.record_heap_blocks();
  return values;
}

void StaticVariables::record_heap_blocks() {
  const HeapBlocks heap;
  std::unordered_set<std::uintptr_t> block_addresses;
  const auto record_targets = [&](const Region region) {  // A copy, because `heap_blocks_` grows.
    const auto begin = reinterpret_cast<std::uintptr_t>(region.memory.data());
    for (std::size_t end = sizeof(begin); end <= region.memory.size(); end += sizeof(begin)) {
      const std::uintptr_t address = load_word(begin + end - sizeof(begin));
      if (const auto block = heap.find_block(address); block && block_addresses.insert(address).second) {
        heap_blocks_.push_back({region.name_index, *block, hash_bytes(*block)});
      }
    }
  };
  std::ranges::for_each(variables_, record_targets);
  for (std::size_t index = 0; index < heap_blocks_.size(); ++index) {  // NOLINT(modernize-loop-convert)
    record_targets(heap_blocks_[index]);
  }
}

std::optional<std::string> StaticVariables::find_changed_variable() const {
  const auto has_changed = [](const Region& region) { return hash_bytes(region.memory) != region.hash; };
  const auto get_name = [this](const Region& region) {
    return boost::core::demangle(mangled_names_[region.name_index].c_str());
  };
  if (const auto variable = std::ranges::find_if(variables_, has_changed); variable != variables_.end()) {
    return get_name(*variable);
  }
  const HeapBlocks heap;
  const auto block = std::ranges::find_if(heap_blocks_, [&](const Region& region) {
    // An owner would have changed with the block's release, so only a dangling pointer led to a freed one.
    const auto memory = heap.find_block(reinterpret_cast<std::uintptr_t>(region.memory.data()));
    return memory && memory->size() == region.memory.size() && has_changed(region);
  });
  return block != heap_blocks_.end() ? std::optional(get_name(*block)) : std::nullopt;
}

}  // namespace lifeline::detail
