#pragma once

#include <link.h>

#include <filesystem>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "lifeline/detail/bytes.hpp"

namespace lifeline::detail {

/// Returns the executable, whose name is empty, and then its shared libraries.
std::vector<dl_phdr_info> list_loaded_objects();

/// Returns the distance of `address` from the load address of the executable or library that contains it.
std::optional<std::uintptr_t> find_image_offset(std::uintptr_t address);

/// Whether `address` is in a thread_local variable of the calling thread.
bool is_thread_local_address(std::uintptr_t address);

/// An executable or a shared library, mapped for reading. What lies past the end of the file reads as empty.
class ElfFile {
 public:
  struct Variable {
    std::string name;
    std::uintptr_t address = 0;  ///< Relative to the load address, or to the block of a thread.
    std::size_t size = 0;
    bool is_local = false;
    bool is_thread_local = false;
  };

  /// It points into the file. Freed strings would leave dangling pointers for StaticVariables to follow.
  struct Function {
    std::string_view name;
    std::uintptr_t address = 0;  ///< Relative to the load address.
    BytesView code;
  };

  /// Throws std::system_error.
  explicit ElfFile(const std::filesystem::path& path);

  /// Returns the code and data that the loader maps, and any data appended to the file; or all of it if it
  /// has no section headers. Unlike segments, sections exclude the headers and the padding, which `strip`
  /// rewrites.
  [[nodiscard]] std::vector<BytesView> list_loaded_sections() const;

  /// Returns the mangled name of the function that contains `address`, which is relative to the load address.
  [[nodiscard]] std::optional<std::string> find_function_name(std::uintptr_t address) const;

  /// In a stripped file, it omits those that are not exported.
  [[nodiscard]] std::vector<Function> list_functions() const;

  /// Returns the names of the symbols that another object must define.
  [[nodiscard]] std::vector<std::string> list_imported_symbols() const;

  /// Whether the headers and notes of `object`, which include its build ID, are those of this file.
  [[nodiscard]] bool is_loaded_as(const dl_phdr_info& object) const;

  /// False for a stripped file.
  [[nodiscard]] bool has_symbol_table() const;

  /// In a stripped file, it omits those that are not exported.
  [[nodiscard]] std::vector<Variable> list_writable_variables(bool only_thread_local = false) const;

  /// Returns the size of the block that holds the thread_local variables of one thread.
  [[nodiscard]] std::size_t get_thread_block_size() const;

  /// Returns `.data` and `.bss`, as if each were one variable without a name.
  [[nodiscard]] std::vector<Variable> list_data_sections() const;

 private:
  /// Calls `visit(table, symbol)` for each entry of the tables of `table_type`.
  void visit_symbols(ElfW(Word) table_type, const auto& visit) const;
  [[nodiscard]] ElfW(Word) get_largest_table_type() const {
    return has_symbol_table() ? SHT_SYMTAB : SHT_DYNSYM;
  }

  [[nodiscard]] std::string_view get_symbol_name(const ElfW(Shdr) & table, const ElfW(Sym) & symbol) const;
  [[nodiscard]] BytesView get_tail(std::size_t offset) const;

  template <typename Record>
  [[nodiscard]] Record read_record(std::size_t offset) const;

  std::shared_ptr<const char> mapping_;
  BytesView contents_;
  ElfW(Ehdr) header_ {};
  std::vector<ElfW(Shdr)> sections_;
};

}  // namespace lifeline::detail
