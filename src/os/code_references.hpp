// Finds the static variables that machine code names, without running it. Only x86-64 is decoded.
#pragma once

#include <functional>
#include <span>
#include <string_view>
#include <vector>

#include "os/elf_file.hpp"

namespace lifeline::detail {

struct VariableUse {
  bool is_loaded = false;
  bool is_stored = false;
  bool is_address_taken = false;

  [[nodiscard]] bool is_used() const { return is_loaded || is_stored || is_address_taken; }
};

/// Returns how each of `variables` is used by the functions whose mangled names `is_entry` accepts, and by
/// all that those call directly. Both spans must be sorted by address. It sees only operands that are
/// relative to the instruction pointer, and no call through a pointer.
std::vector<VariableUse> find_variable_uses(std::span<const ElfFile::Function> functions,
                                            std::span<const ElfFile::Variable> variables,
                                            const std::function<bool(std::string_view)>& is_entry);

}  // namespace lifeline::detail
