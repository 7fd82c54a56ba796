// It tries every offset as the position of a displacement of 32 bits. A false match would have to equal the
// distance to a variable or to the start of a function, so the lengths of the instructions are not needed.
#include "os/code_references.hpp"

#include <algorithm>
#include <cstring>

namespace lifeline::detail {
namespace {

#ifdef __x86_64__
constexpr bool has_known_instructions = true;
#else
constexpr bool has_known_instructions = false;
#endif

constexpr std::size_t displacement_size = sizeof(std::int32_t);

/// The bytes that precede a displacement, the nearest first.
struct InstructionHead {
  BytesView code;

  [[nodiscard]] unsigned get_byte(std::size_t index) const {
    return index < code.size() ? static_cast<unsigned char>(code[code.size() - 1 - index]) : 0;
  }

  [[nodiscard]] bool is_branch() const {
    return get_byte(0) == 0xE8 || get_byte(0) == 0xE9 || (get_byte(1) == 0x0F && get_byte(0) >> 4U == 8);
  }

  [[nodiscard]] bool has_relative_operand() const { return (get_byte(0) & 0xC7U) == 5; }
  [[nodiscard]] unsigned get_opcode() const { return get_byte(1); }
  [[nodiscard]] unsigned get_opcode_extension() const { return (get_byte(0) >> 3U) & 7U; }
  [[nodiscard]] bool has_opcode(std::initializer_list<unsigned> opcodes) const {
    return std::ranges::count(opcodes, get_opcode()) > 0;
  }

  /// The opcode follows 0x0F, or a VEX or EVEX prefix.
  [[nodiscard]] bool is_extended() const {
    return get_byte(2) == 0x0F || get_byte(3) == 0xC5 || get_byte(4) == 0xC4 || get_byte(5) == 0x62;
  }

  /// The end of an earlier instruction can resemble a prefix, so this prefers to report a store.
  [[nodiscard]] bool is_store() const {
    const bool is_arithmetic = get_opcode() < 0x38 && (get_opcode() & 7U) < 2 && get_opcode() != 0x10 &&
                               get_opcode() != 0x28;  // These two also load vector registers.
    return is_arithmetic ||
           has_opcode({0x86, 0x87, 0x88, 0x89, 0xC0, 0xC1, 0xC6, 0xC7, 0xD0, 0xD1, 0xD2, 0xD3}) ||
           (has_opcode({0x80, 0x81, 0x83}) && get_opcode_extension() != 7) ||
           (has_opcode({0xFE, 0xFF}) && get_opcode_extension() < 2) ||
           (has_opcode({0xF6, 0xF7}) && get_opcode_extension() / 2 == 1) ||
           (is_extended() && (has_opcode({0x13, 0x17, 0x7F, 0xB0, 0xB1, 0xD6}) || get_opcode() >> 4U == 9));
  }

  /// The displacement is relative to the end of the instruction, and so of its immediate operand.
  [[nodiscard]] std::size_t get_immediate_size() const {
    if (has_opcode({0x69, 0x81, 0xC7}) || (get_opcode() == 0xF7 && get_opcode_extension() == 0)) {
      return get_byte(2) == 0x66 ? 2 : 4;
    }
    const bool has_byte = has_opcode({0x6B, 0x80, 0x83, 0xC0, 0xC1, 0xC6}) ||
                          (get_opcode() == 0xF6 && get_opcode_extension() == 0);
    return has_byte && get_byte(2) != 0x0F ? 1 : 0;
  }
};

/// Returns the index of the last of `symbols` that starts at or below `address`, or else their count.
std::size_t find_symbol_index(const auto& symbols, std::uintptr_t address) {
  const auto next = std::ranges::partition_point(
      symbols, [address](const auto& symbol) { return symbol.address <= address; });
  return next == symbols.begin() ? symbols.size() : static_cast<std::size_t>(next - symbols.begin()) - 1;
}

}  // namespace

std::vector<VariableUse> find_variable_uses(std::span<const ElfFile::Function> functions,
                                            std::span<const ElfFile::Variable> variables,
                                            const std::function<bool(std::string_view)>& is_entry) {
  std::vector<VariableUse> uses(variables.size());
  std::vector<bool> is_reached(functions.size());
  std::vector<std::size_t> pending_indices;
  const auto add_function = [&](std::uintptr_t address) {
    const std::size_t index = find_symbol_index(functions, address);
    if (index < functions.size() && functions[index].address == address && !is_reached[index]) {
      is_reached[index] = true;
      pending_indices.push_back(index);
    }
  };
  const auto add_use = [&](const InstructionHead& head, std::uintptr_t address) {
    const std::size_t index = find_symbol_index(variables, address);
    if (index < variables.size() && address - variables[index].address < variables[index].size) {
      VariableUse& use = uses[index];
      (head.get_opcode() == 0x8D ? use.is_address_taken : (head.is_store() ? use.is_stored : use.is_loaded)) =
          true;
    }
  };
  for (const ElfFile::Function& function : functions) {
    if (has_known_instructions && is_entry(function.name)) {
      add_function(function.address);
    }
  }
  while (!pending_indices.empty()) {
    const ElfFile::Function& function = functions[pending_indices.back()];
    pending_indices.pop_back();
    for (std::size_t offset = 1; offset + displacement_size <= function.code.size(); ++offset) {
      const InstructionHead head{function.code.substr(0, offset)};
      std::int32_t displacement = 0;
      std::memcpy(&displacement, &function.code[offset], displacement_size);
      const std::uintptr_t target =
          function.address + offset + displacement_size + static_cast<std::uintptr_t>(displacement);
      if (head.is_branch()) {
        add_function(target);
      }
      if (head.has_relative_operand()) {
        add_use(head, target + head.get_immediate_size());
      }
    }
  }
  return uses;
}

}  // namespace lifeline::detail
