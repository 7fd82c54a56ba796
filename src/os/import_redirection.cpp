#include "os/import_redirection.hpp"

#include <dlfcn.h>
#include <link.h>
#include <sys/mman.h>
#include <unistd.h>

#include <csignal>
#include <cstdint>
#include <map>
#include <set>
#include <span>
#include <string_view>
#include <utility>

namespace lifeline::detail {
namespace {

// NOLINTBEGIN(performance-no-int-to-ptr, *-pro-type-union-access): the loader reports addresses as integers.

void* load_library(const char* path, int flags) {
  void* const handle = ::dlopen(path, flags);
  if (handle != nullptr) {
    redirect_signal_functions();
  }
  return handle;
}

class LoadedObject {
 public:
  explicit LoadedObject(const dl_phdr_info& object) : object_(&object) {
    for (const auto& segment : std::span(object.dlpi_phdr, object.dlpi_phnum)) {
      const std::uintptr_t begin = object.dlpi_addr + segment.p_vaddr;
      if (segment.p_type == PT_DYNAMIC) {
        for (const auto* entry = reinterpret_cast<const ElfW(Dyn)*>(begin); entry->d_tag != DT_NULL;
             ++entry) {
          entries_[entry->d_tag] = entry->d_un.d_val;
        }
      } else if (segment.p_type == PT_GNU_RELRO) {
        first_protected_page_ = get_page(begin);
        protected_end_ = get_page(begin + segment.p_memsz);
      } else if (segment.p_type == PT_LOAD) {
        is_own_ |= reinterpret_cast<std::uintptr_t>(&load_library) - begin < segment.p_memsz;
      }
    }
  }

  void redirect_imports() {
    if (!is_own_) {
      // The relative relocations come first, and have no symbol.
      redirect_table(DT_RELA, DT_RELASZ, entries_[DT_RELACOUNT]);
      redirect_table(DT_JMPREL, DT_PLTRELSZ, 0);
    }
  }

 private:
  static std::uintptr_t get_page(std::uintptr_t address) { return address - (address % ::getpagesize()); }

  /// The loader relocates the entries of a writable dynamic section only.
  template <typename T>
  const T* get_table(ElfW(Sxword) tag) {
    const std::uintptr_t address = entries_[tag];
    return reinterpret_cast<const T*>(address < object_->dlpi_addr ? object_->dlpi_addr + address : address);
  }

  [[nodiscard]] void* find_replacement(std::string_view name) const {
    if (name == "sigaction") {
      return reinterpret_cast<void*>(&::sigaction);
    }
    if (name == "signal" || name == "__sysv_signal") {
      return reinterpret_cast<void*>(name == "signal" ? &::signal : &::__sysv_signal);
    }
    // dlopen() searches the path of its caller. An interpreter's executable passes complete paths.
    const bool has_search_path = entries_.contains(DT_RUNPATH) || entries_.contains(DT_RPATH);
    return name == "dlopen" && (!has_search_path || *object_->dlpi_name == '\0')
               ? reinterpret_cast<void*>(&load_library)
               : nullptr;
  }

  void redirect_table(ElfW(Sxword) table_tag, ElfW(Sxword) size_tag, std::size_t first_index) {
    const auto* const symbols = get_table<ElfW(Sym)>(DT_SYMTAB);
    const char* const names = get_table<char>(DT_STRTAB);
    const std::span table(get_table<ElfW(Rela)>(table_tag), entries_[size_tag] / sizeof(ElfW(Rela)));
    for (const auto& relocation : table.subspan(first_index)) {
      const auto& symbol = symbols[ELF64_R_SYM(relocation.r_info)];
      if (void* const function =
              symbol.st_shndx == SHN_UNDEF ? find_replacement(names + symbol.st_name) : nullptr) {
        store_address(object_->dlpi_addr + relocation.r_offset, function);
      }
    }
  }

  void store_address(std::uintptr_t slot_address, void* function) const {
    const bool is_protected = first_protected_page_ <= slot_address && slot_address < protected_end_;
    void* const page = reinterpret_cast<void*>(get_page(slot_address));
    if (!is_protected || ::mprotect(page, 1, PROT_READ | PROT_WRITE) == 0) {
      *reinterpret_cast<void**>(slot_address) = function;
    }
    if (is_protected) {
      ::mprotect(page, 1, PROT_READ);
    }
  }

  const dl_phdr_info* object_;
  std::map<ElfW(Sxword), std::uintptr_t> entries_;  ///< Of the dynamic section.
  std::uintptr_t first_protected_page_ = 0;
  std::uintptr_t protected_end_ = 0;
  bool is_own_ = false;
};

// NOLINTEND(performance-no-int-to-ptr, *-pro-type-union-access)

}  // namespace

void redirect_signal_functions() {
  // The loader's lock, which dl_iterate_phdr() holds, guards these.
  static auto* const redirected_objects = new std::set<const void*>();
  static std::uint64_t load_count = 0;
  static std::uint64_t unload_count = 0;
  const auto visit_object = [](dl_phdr_info* object, std::size_t /*size*/, void* is_first) {
    if (std::exchange(*static_cast<bool*>(is_first), false) &&
        std::exchange(load_count, object->dlpi_adds) == object->dlpi_adds) {
      return 1;
    }
    if (std::exchange(unload_count, object->dlpi_subs) != object->dlpi_subs) {
      redirected_objects->clear();
    }
    if (redirected_objects->insert(object->dlpi_phdr).second) {
      LoadedObject(*object).redirect_imports();
    }
    return 0;
  };
  bool is_first = true;
  ::dl_iterate_phdr(visit_object, &is_first);
}

}  // namespace lifeline::detail
