#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "lifeline/detail/bytes.hpp"
#include "os/elf_file.hpp"

namespace lifeline::detail {

/// Returns a text such as "the static variable `x`".
std::string describe_variable(const ElfFile::Variable& symbol);

/// The values of the program's own writable static variables at one time, with the memory that they point to
/// (journal/declared-derived-data.md).
class StaticVariables {
 public:
  /// Returns nothing if the executable has no symbol table, or contains the C library.
  static std::optional<StaticVariables> record_values();

  /// The same, but in a stripped executable it records the data sections, which include the runtime's own
  /// variables. It omits stripped libraries, such as those of the system. Sections are only comparable while
  /// none of the runtime's threads is running.
  static std::optional<StaticVariables> record_values_or_sections();

  /// Records only the calling thread's thread_local variables, as far as they are known. In a stripped
  /// executable, that is their whole block, which includes the runtime's own.
  static StaticVariables record_thread_values();

  /// Returns the variables of the executable that record_values() would include, except thread_local ones.
  static std::vector<ElfFile::Variable> list_executable_variables();

  /// Whether the executable is stripped, and record_values_or_sections() can record it.
  static bool has_only_sections();

  /// Whether record_thread_values() would record anything.
  static bool has_thread_local_variables();

  /// Whether record_values_or_sections() would record anything.
  static bool has_shared_variables();

  /// False if this holds sections.
  [[nodiscard]] bool has_names() const { return has_names_; }

  /// Keeps only what any thread may compare, at any later time: no thread_local variable, and no block that
  /// the runtime may own. `is_kept` selects variables by their address.
  void restrict_to_shared_memory(const std::function<bool(const void*)>& is_kept);

  /// Records the same variables again.
  void update_values();

  /// Describes a variable whose bytes have changed since record_values(), as "the static variable `x`". Only
  /// the thread that has recorded the values may call it. `is_checked` selects the variables; the default is
  /// all.
  [[nodiscard]] std::optional<std::string> find_changed_variable(
      const std::function<bool(const ElfFile::Variable&)>& is_checked = {}) const;

  /// Returns the mangled name of the variable that starts at `address`, or an empty string.
  [[nodiscard]] std::string find_symbol_name(const void* address) const;

  /// Describes a variable that points to memory of unknown extent, such as that of `mmap`.
  [[nodiscard]] std::optional<std::string> find_unverifiable_variable() const;

  /// A part of a variable, or of the memory that it points to, with a copy of its bytes.
  struct SavedRegion {
    std::size_t variable_index = 0;
    BytesView memory;
    Bytes value;
  };

  /// Copies all but the thread_local variables, or returns nothing if they have over `max_size` bytes.
  [[nodiscard]] std::optional<std::vector<SavedRegion>> save_regions(std::size_t max_size) const;

  /// Whether that memory was recorded as a variable or as a block.
  [[nodiscard]] bool has_regions(const std::vector<SavedRegion>& regions) const;

  [[nodiscard]] const ElfFile::Variable& get_variable(std::size_t index) const { return symbols_[index]; }

 private:
  struct Region {
    std::size_t variable_index = 0;
    BytesView memory;
    std::uint64_t hash = 0;
  };
  class BlockCollector;
  enum class Scope : std::uint8_t {
    thread_locals,
    executable_variables,
    named_variables,
    variables_or_sections
  };

  /// Lists the variables without their values.
  static std::optional<StaticVariables> list_variables(Scope scope);
  static std::optional<StaticVariables> record_objects(Scope scope);
  void add_variable(const ElfFile::Variable& variable, std::uintptr_t base_address);

  std::vector<ElfFile::Variable> symbols_;
  std::vector<Region> variables_;
  std::vector<Region> blocks_;
  std::optional<std::size_t> unverifiable_index_;
  bool has_names_ = true;
  bool follows_later_blocks_ = true;  ///< Those that were allocated after the call of `run_main`.
};

}  // namespace lifeline::detail
