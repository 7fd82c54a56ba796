// A correct program, unless the macro of one mistake is defined.
#include <lifeline/lifeline.hpp>

struct Search {
  struct Task {
#if defined(POINTER_IN_TASK)
    std::vector<std::pair<int, const Task*>> ancestors;
#elif defined(VIEW_IN_TASK)
    std::string_view label;
#elif defined(OPAQUE_TASK)
    class Label {
      std::string text_;
    } label;
#elif defined(HIDDEN_POINTER_IN_TASK)
    struct Cursor {
      Cursor() : position(nullptr) {}
      const int* position;
    } cursor;
#elif defined(POINTER_ARRAY_IN_TASK)
    class Range {
      const int* bounds_[2] = {};
      char step_ = 1;
    } range;
#elif defined(PACKED_POINTER_IN_TASK)
    struct __attribute__((packed)) Cursor {
      Cursor() : position(nullptr) {}
      const int* position;
    } cursor;
#elif defined(POINTER_UNDER_PRAGMA_PACK)
#pragma pack(push, 4)
    class Cursor {
      [[maybe_unused]] int step_ = 1;
      [[maybe_unused]] const int* bounds_[2] = {};
    };
#pragma pack(pop)
    Cursor cursor;
#elif defined(PACKED_POINTER_BESIDE_CHARACTER_BITS)
#pragma pack(push, 4)
    class Cursor {
      [[maybe_unused]] char32_t letter_ : 21 = 0;
      [[maybe_unused]] unsigned offset_ : 11 = 0;
      [[maybe_unused]] const int* position_ = nullptr;
    };
#pragma pack(pop)
    Cursor cursor;
#elif defined(DERIVED_CONTAINER_IN_TASK)
    struct Path : std::vector<int> {
      int length;
    } path;
#endif
  };

#if defined(NO_COMBINE)
  struct Result {
    int max_depth = 0;
  };
#elif defined(COMBINE_RETURNS_A_COPY)
  struct Result {
    lifeline::Sum<> count;
    Result combine(const Result& other) const { return {count.value + other.count.value}; }
  };
#elif !defined(NO_RESULT)
  using Result = int;
#endif

#ifndef NO_ROOT
  static Task make_root() { return {}; }
#endif

#ifdef MUTATING_EXECUTE
  void execute(const Task& /*task*/, lifeline::Context<Search>& /*context*/) {}
#elif defined(FRACTIONAL_COUNT)
  static void execute(const Task& /*task*/, lifeline::Context<Search>& context) { context.add(0.75); }
#else
  static void execute(const Task& /*task*/, lifeline::Context<Search>& /*context*/) {}
#endif

#if defined(BAG_WITHOUT_SPLIT)
  struct Bag {
    static std::size_t size() { return 0; }
  };
#elif defined(WRONG_NEXT_ROUND)
  static bool set_up_next_round(const Result& /*result*/) { return false; }
#endif
};

int main(int argc, char** argv) {
  return lifeline::run_main<Search>(argc, argv);
}
