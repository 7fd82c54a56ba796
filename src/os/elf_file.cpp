#include "os/elf_file.hpp"

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <span>
#include <system_error>

#include "os/files.hpp"

namespace lifeline::detail {

std::vector<dl_phdr_info> list_loaded_objects() {
  std::vector<dl_phdr_info> objects;
  ::dl_iterate_phdr(
      [](dl_phdr_info* object, std::size_t /*size*/, void* list) {
        static_cast<std::vector<dl_phdr_info>*>(list)->push_back(*object);
        return 0;
      },
      &objects);
  return objects;
}

std::optional<std::uintptr_t> find_image_offset(std::uintptr_t address) {
  const int is_found = ::dl_iterate_phdr(
      [](dl_phdr_info* object, std::size_t /*size*/, void* argument) {
        std::uintptr_t& value = *static_cast<std::uintptr_t*>(argument);
        for (const auto& segment : std::span(object->dlpi_phdr, object->dlpi_phnum)) {
          if (segment.p_type == PT_LOAD && value - object->dlpi_addr - segment.p_vaddr < segment.p_memsz) {
            value -= object->dlpi_addr;
            return 1;
          }
        }
        return 0;
      },
      &address);
  return is_found != 0 ? std::optional(address) : std::nullopt;
}

bool is_thread_local_address(std::uintptr_t address) {
  const auto has_address = [](dl_phdr_info* object, std::size_t /*size*/, void* argument) -> int {
    const std::uintptr_t offset =
        *static_cast<std::uintptr_t*>(argument) - reinterpret_cast<std::uintptr_t>(object->dlpi_tls_data);
    return std::ranges::any_of(
        std::span(object->dlpi_phdr, object->dlpi_phnum),
        [offset](const auto& segment) { return segment.p_type == PT_TLS && offset < segment.p_memsz; });
  };
  return ::dl_iterate_phdr(has_address, &address) != 0;
}

template <typename Record>
Record ElfFile::read_record(std::size_t offset) const {
  Record record{};
  get_tail(offset).copy(reinterpret_cast<char*>(&record), sizeof(record));
  return record;
}

ElfFile::ElfFile(const std::filesystem::path& path) {
  const FileDescriptor file(path, O_RDONLY);
  const auto size = static_cast<std::size_t>(::lseek(file.get_number(), 0, SEEK_END));
  void* const address = ::mmap(nullptr, size, PROT_READ, MAP_PRIVATE, file.get_number(), 0);
  if (address == MAP_FAILED) {
    throw std::system_error(errno, std::generic_category(), "mmap of " + path.string());
  }
  mapping_ = {static_cast<const char*>(address),
              [address, size](const char* /*data*/) { ::munmap(address, size); }};
  contents_ = {mapping_.get(), size};
  header_ = read_record<ElfW(Ehdr)>(0);
  for (std::size_t index = 0; index < header_.e_shnum; ++index) {
    sections_.push_back(read_record<ElfW(Shdr)>(header_.e_shoff + (index * sizeof(ElfW(Shdr)))));
  }
}

BytesView ElfFile::get_tail(std::size_t offset) const {
  return contents_.substr(std::min(offset, contents_.size()));
}

std::vector<BytesView> ElfFile::list_loaded_sections() const {
  std::vector<BytesView> loaded_sections;
  std::size_t end_offset = header_.e_shoff + (sections_.size() * sizeof(ElfW(Shdr)));
  for (const auto& section : sections_) {
    if (section.sh_type == SHT_NOBITS || section.sh_size == 0) {
      continue;
    }
    end_offset = std::max<std::size_t>(end_offset, section.sh_offset + section.sh_size);
    // The symbol table holds section indices, which `strip` may change.
    if ((section.sh_flags & SHF_ALLOC) != 0 && section.sh_type != SHT_DYNSYM) {
      loaded_sections.push_back(get_tail(section.sh_offset).substr(0, section.sh_size));
    }
  }
  loaded_sections.push_back(loaded_sections.empty() ? contents_ : get_tail(end_offset));
  return loaded_sections;
}

std::string_view ElfFile::get_symbol_name(const ElfW(Shdr) & table, const ElfW(Sym) & symbol) const {
  const BytesView name = get_tail(sections_.at(table.sh_link).sh_offset + symbol.st_name);
  return name.substr(0, name.find('\0'));
}

bool ElfFile::is_loaded_as(const dl_phdr_info& object) const {
  const std::span segments(object.dlpi_phdr, object.dlpi_phnum);
  const auto has_equal_note = [&](const auto& segment) {
    // NOLINTNEXTLINE(performance-no-int-to-ptr)
    const BytesView memory(reinterpret_cast<const char*>(object.dlpi_addr + segment.p_vaddr),
                           segment.p_filesz);
    return segment.p_type != PT_NOTE || get_tail(segment.p_offset).starts_with(memory);
  };
  const BytesView headers(reinterpret_cast<const char*>(segments.data()), segments.size_bytes());
  return get_tail(header_.e_phoff).starts_with(headers) && std::ranges::all_of(segments, has_equal_note);
}

bool ElfFile::has_symbol_table() const {
  return std::ranges::any_of(sections_, [](const auto& section) { return section.sh_type == SHT_SYMTAB; });
}

void ElfFile::visit_symbols(ElfW(Word) table_type, const auto& visit) const {
  for (const auto& table : sections_) {
    for (std::size_t offset = 0; table.sh_type == table_type && offset < table.sh_size;
         offset += sizeof(ElfW(Sym))) {
      visit(table, read_record<ElfW(Sym)>(table.sh_offset + offset));
    }
  }
}

std::vector<std::string> ElfFile::list_imported_symbols() const {
  std::vector<std::string> names;
  visit_symbols(SHT_DYNSYM, [&](const auto& table, const auto& symbol) {
    if (symbol.st_shndx == SHN_UNDEF && ELF64_ST_BIND(symbol.st_info) == STB_GLOBAL) {
      names.emplace_back(get_symbol_name(table, symbol));
    }
  });
  return names;
}

std::size_t ElfFile::get_thread_block_size() const {
  for (std::size_t index = 0; index < header_.e_phnum; ++index) {
    if (const auto segment = read_record<ElfW(Phdr)>(header_.e_phoff + (index * sizeof(ElfW(Phdr))));
        segment.p_type == PT_TLS) {
      return segment.p_memsz;
    }
  }
  return 0;
}

std::vector<ElfFile::Variable> ElfFile::list_data_sections() const {
  std::vector<Variable> data_sections;
  const std::size_t names_offset =
      header_.e_shstrndx < sections_.size() ? sections_[header_.e_shstrndx].sh_offset : 0;
  for (const auto& section : sections_) {
    const BytesView tail = get_tail(names_offset + section.sh_name);
    if (const BytesView name = tail.substr(0, tail.find('\0')); name == ".data" || name == ".bss") {
      data_sections.push_back({.address = section.sh_addr, .size = section.sh_size});
    }
  }
  return data_sections;
}

std::vector<ElfFile::Variable> ElfFile::list_writable_variables(bool only_thread_local) const {
  std::vector<Variable> variables;
  visit_symbols(get_largest_table_type(), [&](const auto& table, const auto& symbol) {
    const bool is_thread_local = ELF64_ST_TYPE(symbol.st_info) == STT_TLS;
    if (((ELF64_ST_TYPE(symbol.st_info) == STT_OBJECT && !only_thread_local) || is_thread_local) &&
        symbol.st_shndx < sections_.size() && (sections_[symbol.st_shndx].sh_flags & SHF_WRITE) != 0) {
      variables.push_back({std::string(get_symbol_name(table, symbol)), symbol.st_value, symbol.st_size,
                           ELF64_ST_BIND(symbol.st_info) == STB_LOCAL, is_thread_local});
    }
  });
  return variables;
}

std::vector<ElfFile::Function> ElfFile::list_functions() const {
  std::vector<Function> functions;
  visit_symbols(get_largest_table_type(), [&](const auto& table, const auto& symbol) {
    if (ELF64_ST_TYPE(symbol.st_info) == STT_FUNC && symbol.st_size > 0 &&
        symbol.st_shndx < sections_.size()) {
      const auto& section = sections_[symbol.st_shndx];
      const BytesView code = get_tail(section.sh_offset + symbol.st_value - section.sh_addr);
      functions.push_back({get_symbol_name(table, symbol), symbol.st_value, code.substr(0, symbol.st_size)});
    }
  });
  return functions;
}

std::optional<std::string> ElfFile::find_function_name(std::uintptr_t address) const {
  std::optional<std::string> name;
  visit_symbols(get_largest_table_type(), [&](const auto& table, const auto& symbol) {
    if (!name && ELF64_ST_TYPE(symbol.st_info) == STT_FUNC && address - symbol.st_value < symbol.st_size) {
      name = get_symbol_name(table, symbol);
    }
  });
  return name;
}

}  // namespace lifeline::detail
