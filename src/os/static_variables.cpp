#include "os/static_variables.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <boost/core/demangle.hpp>
#include <cctype>
#include <iostream>
#include <map>
#include <set>
#include <string_view>
#include <unordered_set>

#include "os/initial_memory.hpp"
#include "os/program_fingerprint.hpp"
#include "os/system.hpp"
#include "wire/hash.hpp"

namespace lifeline::detail {
namespace {

/// A larger variable is usually a table, some of whose numbers may resemble addresses.
constexpr std::size_t max_pointer_holder_size = 64;
/// The pointer to an array whose first index is 1 precedes its block by one element.
constexpr std::size_t max_element_size = 64;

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

/// Whether a variable of a template has an argument that the program defines, as `std::hash<Board>::table`.
bool has_program_argument(const std::string& mangled_name) {
  constexpr std::string_view known_names =
      " std boost __gnu_cxx lifeline lifeline_asio lifeline_fmt lifeline_CLI lifeline_nlohmann bool char "
      "wchar_t char8_t char16_t char32_t short int long __int128 float double signed unsigned void const "
      "volatile true false decltype nullptr auto noexcept abi lambda ";
  const std::string name = boost::core::demangle(mangled_name.c_str());
  const auto is_word_character = [](unsigned char character) {
    return std::isalnum(character) != 0 || character == '_';
  };
  for (auto end = std::ranges::find(name, '<'); end != name.end();) {
    const auto begin = std::find_if(end, name.end(), is_word_character);
    end = std::find_if_not(begin, name.end(), is_word_character);
    if (begin != end && begin[-1] != ':' && std::isdigit(*begin) == 0 &&
        !std::string_view(name.begin(), begin).ends_with("::(anonymous ") &&
        !std::string_view(name.begin(), begin).ends_with("::(") &&
        known_names.find(fmt::format(" {} ", std::string_view(begin, end))) == std::string_view::npos) {
      return true;
    }
  }
  return false;
}

/// Whether the variable belongs to this library or to one of its dependencies, whose threads may change it.
bool is_runtime_variable(const std::string& mangled_name) {
  std::string_view name = mangled_name;
  if (name.find("@GLIBC") != std::string_view::npos || name.ends_with("$got") ||
      name == "_GLOBAL_OFFSET_TABLE_" || name == "__tls_guard") {
    return true;
  }
  if (!name.starts_with("_Z")) {
    return name.starts_with("__gcov") || name.starts_with("__prof") || name.starts_with("__libc_");
  }
  // These letters introduce a guard variable, a temporary, a local name and a nested name.
  name.remove_prefix(std::min(name.find_first_not_of("_GVRZNKO"), name.size()));
  const auto is_prefix = [name](const char* prefix) { return name.starts_with(prefix); };
  constexpr std::array private_namespaces{"8lifeline", "13lifeline_asio", "12lifeline_fmt", "12lifeline_CLI",
                                          "17lifeline_nlohmann"};
  constexpr std::array shared_namespaces{"5boost", "St", "9__gnu_cxx"};
  return std::ranges::any_of(private_namespaces, is_prefix) ||
         (std::ranges::any_of(shared_namespaces, is_prefix) && !has_program_argument(mangled_name));
}

/// Virtual tables and type information are in writable sections.
bool is_constant(const ElfFile::Variable& variable) {
  return variable.name.starts_with("_ZT");
}

/// Returns the parts of the data sections that are neither exported variables nor standard streams.
std::vector<ElfFile::Variable> list_unnamed_variables(const ProgramObject& executable) {
  const ElfFile& file = executable.file;
  std::vector<ElfFile::Variable> named_variables = file.list_writable_variables();
  const auto add_streams = [&](const auto&... streams) {
    (named_variables.push_back(
         {.address = get_address(&streams) - executable.load_address, .size = sizeof(streams)}),
     ...);
  };
  add_streams(std::cin, std::cout, std::cerr, std::clog);
  std::ranges::sort(named_variables, {}, &ElfFile::Variable::address);
  std::vector<ElfFile::Variable> gaps;
  for (const ElfFile::Variable& section : file.list_data_sections()) {
    std::uintptr_t begin = section.address;
    const std::uintptr_t end = begin + section.size;
    for (const ElfFile::Variable& variable : named_variables) {
      if (!variable.is_thread_local && begin <= variable.address && variable.address < end) {
        gaps.push_back({.address = begin, .size = variable.address - begin});
        begin = std::min(end, variable.address + variable.size);
      }
    }
    gaps.push_back({.address = begin, .size = end - begin});
  }
  return gaps;
}

}  // namespace

/// Follows the words of the variables, and of each block that those lead to.
class StaticVariables::BlockCollector {
 public:
  explicit BlockCollector(StaticVariables& values) : values_(&values) {}

  void collect_blocks() {
    for (const Region& variable : values_->variables_) {
      follow_words(variable, true);
    }
    // NOLINTNEXTLINE(modernize-loop-convert): the vector grows.
    for (std::size_t index = 0; index < values_->blocks_.size(); ++index) {
      follow_words(values_->blocks_[index], false);
    }
    const auto is_unverifiable = [this](const Region& variable) {
      bool has_unknown_target = false;
      visit_words(variable.memory.size() <= max_pointer_holder_size ? variable.memory : BytesView(),
                  [&](std::uintptr_t address) {
                    has_unknown_target |= !find_collected_block(address) &&
                                          !find_collected_block(address + max_element_size) &&
                                          InitialMemory::is_in_mapping(address);
                  });
      return has_unknown_target;
    };
    if (const auto variable = std::ranges::find_if(values_->variables_, is_unverifiable);
        variable != values_->variables_.end()) {
      values_->unverifiable_index_ = variable->variable_index;
    }
  }

 private:
  static void visit_words(BytesView memory, const auto& visit) {
    constexpr std::size_t word_size = sizeof(std::uintptr_t);
    const std::uintptr_t begin = get_address(memory.data());
    for (std::uintptr_t address = (begin + word_size - 1) / word_size * word_size;
         address + word_size <= begin + memory.size(); address += word_size) {
      if (const std::uintptr_t word = load_word(address); word != 0) {
        visit(word);
      }
    }
  }

  void follow_words(const Region region, bool is_variable) {  // A copy, because `blocks_` grows.
    // The unused words of a stack are dangling pointers to the runtime's blocks.
    const bool is_stack = InitialMemory::find_stack(get_address(region.memory.data())).has_value();
    std::optional<BytesView> previous_block;
    visit_words(region.memory, [&](std::uintptr_t address) {
      if (const auto block =
              is_stack || !values_->follows_later_blocks_ ? std::nullopt : heap_.find_block(address)) {
        add_block(region, previous_block = block);
      } else if (!previous_block || address - get_address(previous_block->data()) > previous_block->size()) {
        // It is not the end of a vector, which the next block would follow.
        add_block(region, initial_memory_.find_block(address));
        add_block(region, is_stack ? std::nullopt : initial_memory_.find_block(address + max_element_size));
        add_block(region, is_variable ? InitialMemory::find_stack(address) : std::nullopt);
      }
    });
  }

  void add_block(const Region& source, std::optional<BytesView> block) {
    if (block && blocks_by_address_.emplace(get_address(block->data()), *block).second) {
      values_->blocks_.push_back({source.variable_index, *block, hash_bytes(*block)});
    }
  }

  /// The block may also end at `address`.
  [[nodiscard]] std::optional<BytesView> find_collected_block(std::uintptr_t address) const {
    const auto next = blocks_by_address_.upper_bound(address);
    if (next == blocks_by_address_.begin()) {
      return std::nullopt;
    }
    const auto [start, block] = *std::prev(next);
    return address - start <= block.size() ? std::optional(block) : std::nullopt;
  }

  StaticVariables* values_;
  HeapBlocks heap_;
  InitialMemory initial_memory_{heap_};
  std::map<std::uintptr_t, BytesView> blocks_by_address_;
};

std::optional<StaticVariables> StaticVariables::record_values() {
  return record_objects(Scope::named_variables);
}

std::optional<StaticVariables> StaticVariables::record_values_or_sections() {
  return record_objects(Scope::variables_or_sections);
}

StaticVariables StaticVariables::record_thread_values() {
  StaticVariables values = list_variables(Scope::thread_locals).value_or(StaticVariables());
  values.follows_later_blocks_ = false;  // Other threads are running.
  values.update_values();
  return values;
}

std::vector<ElfFile::Variable> StaticVariables::list_executable_variables() {
  std::vector<ElfFile::Variable> variables =
      list_variables(Scope::executable_variables).value_or(StaticVariables()).symbols_;
  std::erase_if(variables, [](const ElfFile::Variable& variable) { return variable.is_thread_local; });
  return variables;
}

bool StaticVariables::has_only_sections() {
  const ElfFile executable(executable_link);
  return !has_sanitizer() && !executable.has_symbol_table() && !executable.list_imported_symbols().empty();
}

bool StaticVariables::has_thread_local_variables() {
  static const bool has_variables = [] {
    const std::optional<StaticVariables> values = list_variables(Scope::thread_locals);
    return values && !values->variables_.empty();
  }();
  return has_variables;
}

bool StaticVariables::has_shared_variables() {
  static const bool has_variables =
      !list_variables(Scope::variables_or_sections).value_or(StaticVariables()).variables_.empty();
  return has_variables;
}

std::optional<StaticVariables> StaticVariables::record_objects(Scope scope) {
  std::optional<StaticVariables> values = list_variables(scope);
  if (values) {
    values->update_values();
  }
  return values;
}

std::optional<StaticVariables> StaticVariables::list_variables(Scope scope) {
  const bool accepts_sections = scope == Scope::variables_or_sections;
  StaticVariables values;
  if (has_sanitizer()) {
    return values;
  }
  const std::vector<ProgramObject> objects = open_unchanged_objects(scope != Scope::executable_variables);
  const ElfFile& executable = objects.front().file;
  values.has_names_ = executable.has_symbol_table();
  if ((!values.has_names_ && !accepts_sections && scope != Scope::thread_locals) ||
      executable.list_imported_symbols().empty()) {
    return std::nullopt;
  }
  if (!values.has_names_ && scope == Scope::thread_locals) {
    values.add_variable({.size = executable.get_thread_block_size(), .is_thread_local = true},
                        get_address(objects.front().thread_block));
    return values;
  }
  for (const ProgramObject& object : objects) {
    if (accepts_sections && &object != &objects.front() && !object.file.has_symbol_table()) {
      continue;
    }
    bool follows_program = false;
    for (const ElfFile::Variable& variable :
         object.file.list_writable_variables(scope == Scope::thread_locals)) {
      follows_program |= is_library_local(variable);
      const std::uintptr_t base =
          variable.is_thread_local ? get_address(object.thread_block) : object.load_address;
      if ((base != 0 || !variable.is_thread_local) && !is_constant(variable) &&
          !is_runtime_variable(variable.name) && !is_archive_variable(variable, follows_program)) {
        values.add_variable(variable, base);
      }
    }
  }
  if (!values.has_names_) {
    values.follows_later_blocks_ = false;  // The runtime's variables would lead to its own.
    for (const ElfFile::Variable& variable : list_unnamed_variables(objects.front())) {
      values.add_variable(variable, objects.front().load_address);
    }
  }
  return values;
}

void StaticVariables::add_variable(const ElfFile::Variable& variable, std::uintptr_t base_address) {
  variables_.push_back({symbols_.size(), view_memory(base_address + variable.address, variable.size)});
  symbols_.push_back(variable);
}

void StaticVariables::restrict_to_shared_memory(const std::function<bool(const void*)>& is_kept) {
  std::erase_if(variables_, [&](const Region& variable) {
    return symbols_[variable.variable_index].is_thread_local || !is_kept(variable.memory.data());
  });
  follows_later_blocks_ = false;
  update_values();
}

void StaticVariables::update_values() {
  blocks_.clear();
  if (variables_.empty()) {
    return;
  }
  BlockCollector(*this).collect_blocks();
  // Last, since sections include the variables that the calls above initialize.
  std::ignore = is_mapped(variables_.front().memory);
  for (Region& variable : variables_) {
    variable.hash = hash_bytes(variable.memory);
  }
}

std::optional<std::string> StaticVariables::find_changed_variable(
    const std::function<bool(const ElfFile::Variable&)>& is_checked) const {
  const auto has_changed = [&](const Region& region) {
    return (!is_checked || is_checked(symbols_[region.variable_index])) &&
           hash_bytes(region.memory) != region.hash;
  };
  if (const auto variable = std::ranges::find_if(variables_, has_changed); variable != variables_.end()) {
    return describe_variable(symbols_[variable->variable_index]);
  }
  const auto block = std::ranges::find_if(blocks_, [&](const Region& region) {
    if (!is_mapped(region.memory) || !has_changed(region)) {
      return false;
    }
    // An owner would have changed with the block's release, so only a dangling pointer led to a freed one.
    const std::uintptr_t address = get_address(region.memory.data());
    const auto memory = HeapBlocks().find_block(address);
    return InitialMemory::find_stack(address) || (memory && memory->size() == region.memory.size());
  });
  return block != blocks_.end() ? std::optional(describe_variable(symbols_[block->variable_index]))
                                : std::nullopt;
}

std::optional<std::vector<StaticVariables::SavedRegion>> StaticVariables::save_regions(
    std::size_t max_size) const {
  std::vector<SavedRegion> saved_regions;
  std::size_t size = 0;
  for (const std::vector<Region>* regions : {&variables_, &blocks_}) {
    for (const Region& region : *regions) {
      if (symbols_[region.variable_index].is_thread_local ||
          InitialMemory::find_stack(get_address(region.memory.data()))) {
        continue;
      }
      if ((size += region.memory.size()) > max_size) {
        return std::nullopt;
      }
      saved_regions.push_back({region.variable_index, region.memory, Bytes(region.memory)});
    }
  }
  return saved_regions;
}

bool StaticVariables::has_regions(const std::vector<SavedRegion>& regions) const {
  std::set<std::pair<const char*, std::size_t>> extents;
  for (const std::vector<Region>* own_regions : {&variables_, &blocks_}) {
    for (const Region& region : *own_regions) {
      extents.emplace(region.memory.data(), region.memory.size());
    }
  }
  return std::ranges::all_of(regions, [&](const SavedRegion& region) {
    return extents.contains({region.memory.data(), region.memory.size()});
  });
}

std::string StaticVariables::find_symbol_name(const void* address) const {
  const auto variable = std::ranges::find_if(
      variables_, [address](const Region& region) { return region.memory.data() == address; });
  return variable != variables_.end() ? symbols_[variable->variable_index].name : "";
}

std::optional<std::string> StaticVariables::find_unverifiable_variable() const {
  return unverifiable_index_ ? std::optional(describe_variable(symbols_[*unverifiable_index_]))
                             : std::nullopt;
}

std::string describe_variable(const ElfFile::Variable& symbol) {
  if (symbol.name.empty()) {
    return fmt::format("a {} variable of this stripped executable",
                       symbol.is_thread_local ? "thread_local" : "static");
  }
  const std::string name = boost::core::demangle(symbol.name.c_str());
  return symbol.is_thread_local
             ? fmt::format("the thread_local variable `{}`, of which each worker has its own,", name)
             : fmt::format("the static variable `{}`", name);
}

}  // namespace lifeline::detail
