// A skeleton without `get_derived_data`, whose `make_search` writes to the memory that WEIGHT_STORAGE
// selects.
#include <sys/mman.h>
#include <unistd.h>

#include <array>
#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <lifeline/skeletons.hpp>
#include <map>
#include <string>
#include <vector>

namespace {

struct Row {
  std::string name;  // With a destructor, `new[]` stores the length before the elements.
  std::int64_t weight = 0;
};

// NOLINTBEGIN(*-avoid-non-const-global-variables)
std::int64_t* volatile weight_pointer = nullptr;
std::int64_t** volatile row_pointers = nullptr;
thread_local std::int64_t thread_weight = 0;
thread_local std::vector<std::int64_t> thread_weights(1);
std::int64_t& (*get_weight)() = nullptr;
// NOLINTEND(*-avoid-non-const-global-variables)

}  // namespace

template <>
struct std::hash<Row> {
  static inline std::int64_t specialized_weight = 0;
};

namespace {

/// The result is the process id of the node that visits the root.
struct ProcessWeight {
  struct State {};
  using Result = std::int64_t;

  [[nodiscard]] auto make_search() const {
    std::puts("the buffer of the standard output has changed");
    if (std::getenv("IS_READ_ONLY") == nullptr) {
      get_weight() = ::getpid();
    }
    return lifeline::Enumeration(*this);
  }

  [[nodiscard]] static State make_root() { return {}; }
  static bool make_next_child(State& /*parent*/, State& /*child*/) { return false; }
  static void visit(const State& /*state*/, Result& result) { result += get_weight(); }
};

/// Returns a pointer whose element 1 is valid, or null.
// NOLINTBEGIN(*-owning-memory, clang-analyzer-*): the memory lasts as long as the process.
std::int64_t* allocate_weights(const std::string& storage) {
  constexpr std::size_t mapped_count = std::size_t{5} << 20U;  // Beyond the largest block inside a heap.
  const std::size_t count = storage.starts_with("mapped") ? mapped_count : 1000;
  if (storage.ends_with("middle")) {
    auto* const start = new std::int64_t[count]();
    return start + (count / 2) + 1;
  }
  if (storage.ends_with("one_based")) {
    std::int64_t* volatile const start = new std::int64_t[count]();
    return start - 1;
  }
  if (storage == "array_new") {
    return &(new Row[4])[2].weight - 1;
  }
  if (storage == "mmap") {
    return static_cast<std::int64_t*>(
        ::mmap(nullptr, 4096, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
  }
  return nullptr;
}

void select_storage(const std::string& storage) {
  const std::map<std::string, std::int64_t& (*)()> accessors{
      {"matrix", []() -> auto& { return row_pointers[1][1]; }},
      {"thread_local", []() -> auto& { return thread_weight; }},
      {"thread_local_vector", []() -> auto& { return thread_weights.front(); }},
      {"specialization", []() -> auto& { return std::hash<Row>::specialized_weight; }}};
  get_weight =
      accessors.contains(storage) ? accessors.at(storage) : []() -> auto& { return weight_pointer[1]; };
  weight_pointer = allocate_weights(storage);
  if (storage == "matrix") {
    std::int64_t** volatile const rows = new std::int64_t*[100]{allocate_weights("one_based")};
    row_pointers = rows - 1;
  }
}
// NOLINTEND(*-owning-memory, clang-analyzer-*)

}  // namespace

int main(int argc, char** argv) {
  const std::string storage = std::getenv("WEIGHT_STORAGE");
  select_storage(storage);
  std::array<std::int64_t, 2> local_weights{};
  if (storage == "stack") {
    weight_pointer = local_weights.data();
  }
  std::puts("that buffer follows the weights");
  const int exit_code = lifeline::run_main<ProcessWeight>(argc, argv);
  weight_pointer = nullptr;
  return exit_code;
}
