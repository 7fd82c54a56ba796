// Each comment `error:` stands for one compile error whose message contains its text. Everything else must
// compile. test_compile_errors.py checks that with one run of each compiler.
#include <lifeline/lifeline.hpp>
#include <lifeline/skeletons.hpp>

// clang-format off
using lifeline::Arguments, lifeline::Decoder, lifeline::Encoder, lifeline::SetupContext;

// Each macro defines a class with the given members, and uses it as a program would.
#define DEFINE_CASE(head, use, ...) \
  namespace BOOST_PP_CAT(line_, __LINE__) { struct Type head { __VA_ARGS__ }; void use_type(SetupContext& context) { use; } }
#define CHECK_PROBLEM(Problem) lifeline::detail::check_problem<Problem>()
#define PROBLEM(...) DEFINE_CASE(, CHECK_PROBLEM(Type), __VA_ARGS__)
#define SEARCH(...) DEFINE_CASE(: Search<>, CHECK_PROBLEM(Type), __VA_ARGS__)
#define FINAL_SEARCH(...) DEFINE_CASE(final : Search<>, CHECK_PROBLEM(Type), __VA_ARGS__)
#define TASK(...) DEFINE_CASE(, CHECK_PROBLEM(Search<Type>), __VA_ARGS__)
#define RESULT(...) DEFINE_CASE(, CHECK_PROBLEM(ResultSearch<Type>), __VA_ARGS__)
#define PRINTED(...) DEFINE_CASE(, lifeline::detail::format_json(std::vector<Type>()), __VA_ARGS__)
#define BAG(...) DEFINE_CASE(: EmptyBag<Type>, CHECK_PROBLEM(BagSearch<Type>), __VA_ARGS__)
#define ENUMERATION(...) DEFINE_CASE(: ChildSpace, sizeof(lifeline::Enumeration<Type>), __VA_ARGS__)
#define OPTIMIZATION(...) DEFINE_CASE(: ChildSpace, sizeof(lifeline::BranchAndBound<Type>), __VA_ARGS__)
#define CONSTRUCTED(Skeleton, ...) DEFINE_CASE(: ChildSpace, Type().make_search(), \
  auto make_search() const { return lifeline::Skeleton(*this); } __VA_ARGS__)
#define DECISION(...) DEFINE_CASE(: ChildSpace, sizeof(lifeline::Decision<Type>), __VA_ARGS__)
#define FOLD(...) DEFINE_CASE(: ChildSpace, sizeof(lifeline::Fold<Type>), __VA_ARGS__)
#define MOVES(...) DEFINE_CASE(: MoveSpace, sizeof(lifeline::BranchAndBound<Type>), __VA_ARGS__)
#define ACCUMULATOR(...) DEFINE_CASE(, lifeline::GlobalRef<lifeline::Accumulator<Type>>("name").add(context, 1), \
  int count; void combine(const Type&); __VA_ARGS__)
#define WITNESS(...) DEFINE_CASE(, (lifeline::MinimumRecord<int, Type>().format_json_members()), __VA_ARGS__)
#define OPERATION(...) DEFINE_CASE(, lifeline::GlobalRef<Counter>("name").apply(context, Type()), \
  static constexpr std::string_view name = "operation"; void apply(Counter&) const; __VA_ARGS__)

template <typename TaskType = int>
struct Search {
  using Task = TaskType;
  using Result = int;
  static Task make_root();
  static void execute(const Task&, auto&);
};

template <typename Type>
struct ResultSearch : Search<> { using Result = Type; };

template <typename Bag>
struct EmptyBag {
  std::size_t size() const;
  std::uint64_t process(const auto&, auto&);
  Bag split();
  void merge(Bag);
};

template <typename Type>
struct BagSearch {
  using Bag = Type;
  using Result = int;
  static Bag make_root_bag();
};

struct Space {
  struct State { int depth; };
  using Result = int;
  using Value = int;
  using Solution = lifeline::Solution<int, int>;
  static constexpr lifeline::Goal goal = lifeline::Goal::minimize;
  static State make_root();
  static void visit(const State&, Result&);
  static bool is_solution(const State&);
  static Value get_bound(const State&);
  static std::optional<Value> get_value(const State&);
  static int get_witness(const State&);
};

struct ChildSpace : Space { static bool make_next_child(State&, State&); };

struct MoveSpace : Space {
  using Move = int;
  static int make_cursor(const State&);
  static bool make_next_move(const State&, int&, Move&);
  static void apply_move(State&, Move);
  static void undo_move(State&, Move);
};

struct Counter { static constexpr std::string_view name = "counter"; int count; };

// Every form of a member is found.
SEARCH(void validate() const;)
SEARCH(template <typename = void> static void validate();)
SEARCH(void validate(int); void validate();)
SEARCH(bool validate();)                                   // error: `validate` must be public and declared as `void validate()`
SEARCH(void validate(int);)                                // error: `validate` must be public and declared as `void validate()`
SEARCH(void validate(int); void validate(char);)           // error: `validate` must be public and declared as `void validate()`
SEARCH(void validate(auto);)                               // error: `validate` must be public and declared as `void validate()`
SEARCH(void validate() &&;)                                // error: `validate` must be public and declared as `void validate()`
SEARCH(private: void validate();)                          // error: `validate` must be public and declared as `void validate()`
SEARCH(protected: void validate();)                        // error: `validate` must be public and declared as `void validate()`
FINAL_SEARCH(void validate();)
FINAL_SEARCH(bool validate();)                             // error: `validate` must be public and declared as `void validate()`
FINAL_SEARCH(void validate(int); void validate(int, int);) // error: `validate` must be public and declared as `void validate()`

// Problems and searches.
SEARCH(void declare_arguments(auto&);)
SEARCH(void declare_arguments(Arguments);)                 // error: `declare_arguments` must
SEARCH(private: void declare_arguments(Arguments&);)       // error: `declare_arguments` must
SEARCH(Search<> make_search();)                            // error: `make_search` must
SEARCH(private: Search<> make_search() const;)             // error: `make_search` must
PROBLEM(using Task = int;)                                 // error: the search needs a member type `Result`
PROBLEM(using Task = int; using Result = int;)             // error: the search needs `Task make_root
SEARCH(void execute(const Task&, auto&);)                  // error: the search needs `void execute
SEARCH(int execute(const Task&, auto&) const;)             // error: `execute` must return void
SEARCH(bool execute(Task&&, auto&) const;)                 // error: `execute` must return void
SEARCH(static long execute(Task&, auto&);)                 // error: `execute` must return void
SEARCH(Counter make_worker() const; void execute(const Task&, Counter&, auto&) const;)
SEARCH(static Counter make_worker(); static void execute(Task, auto&, auto&);)
SEARCH(Counter make_worker() const; void execute(Task, const Counter&, auto&) const;)
SEARCH(Counter make_worker(); void execute(Task, Counter&, auto&) const;)        // error: `make_worker` must
SEARCH(Counter& make_worker() const; void execute(Task, Counter&, auto&) const;) // error: `make_worker` must
SEARCH(int make_worker() const; void execute(Task, int&, auto&) const;)          // error: `make_worker` must
SEARCH(Counter make_worker(int) const;)                    // error: `make_worker` must
SEARCH(private: Counter make_worker() const;)              // error: `make_worker` must
SEARCH(Counter make_worker() const;)                       // error: with `make_worker` needs `void execute
SEARCH(Counter make_worker() const; void execute(Task, Counter, auto&) const;)   // error: with `make_worker` needs `void execute
SEARCH(Counter make_worker() const; int execute(Task, Counter&, auto&) const;)   // error: `execute` must return void
SEARCH(void execute(Task, Counter&, auto&) const;)         // error: the search needs `void execute
SEARCH(private: using Round = int;)                        // error: `Round` must
SEARCH(private: struct Bag;)                               // error: `Bag` must
SEARCH(using Round = int; Round set_up(auto&) const; Task make_root(Round) const;)
SEARCH(using Round = int; Round set_up(auto&);)            // error: `set_up` must
SEARCH(void set_up(SetupContext&) const;)                  // error: `set_up` must
SEARCH(static bool set_up_next_round(const Result&);)      // error: `set_up_next_round` must
SEARCH(using Round = int; std::optional<int> set_up_next_round(int, int, auto&);) // error: `set_up_next_round` must
SEARCH(using Round = int; Task make_root() const; Task make_root(Round);)         // error: `make_root` with a round must
SEARCH(int report(const auto&) const;)
SEARCH(int report(const auto&);)                           // error: `Report report([const Round&,]
SEARCH(void report(Result) const;)                         // error: `Report report([const Round&,]
SEARCH(int report(Result) const; int report(Result, SetupContext&);) // error: `Report report([const Round&,]
SEARCH(static constexpr bool preserves_spawn_order = false, emits_solutions = true;)
SEARCH(static bool preserves_spawn_order;)                 // error: `preserves_spawn_order` must
SEARCH(private: static constexpr bool preserves_spawn_order = true;) // error: `preserves_spawn_order` must
SEARCH(static constexpr bool emits_solutions() { return true; })     // error: `emits_solutions` must
SEARCH(bool stops_at_target();)                            // error: `stops_at_target` must

// Tasks and bags.
TASK(unsigned get_priority() const;)
TASK(std::uint64_t get_priority();)                        // error: `get_priority` must
TASK(double get_priority() const;)                         // error: `get_priority` must
BAG(Type split_top(std::size_t); std::uint64_t get_priority() const;)
BAG(std::uint64_t get_priority();)                         // error: `get_priority` must
BAG(Type split_top();)                                     // error: `split_top` must
BAG(void split();)                                         // error: Bag needs `Bag split
BAG(Type merge(Type) const;)                               // error: Bag needs `void merge

// Results.
RESULT(int max_depth;)                                                          // error: Result needs `void combine
RESULT(lifeline::Sum<> count; Type combine(const Type&) const;)                 // error: Result needs `void combine
RESULT(lifeline::Sum<> count; private: void combine(const Type&);)              // error: Result needs `void combine
RESULT(lifeline::Sum<> count; void combine(Type&); void combine(Type&, int);)   // error: Result needs `void combine
PRINTED(int count; int report() const;)
PRINTED(std::string report;)
PRINTED(int count; int report();)                          // error: `Report report() const`
PRINTED(int count; private: int report() const;)           // error: `Report report() const`
void add_fraction(lifeline::Sum<>& sum) { sum.add(0.75); } // error: this floating-point value would be rounded

// Spaces.
CONSTRUCTED(BranchAndBound, auto find_initial_solution() const { return Solution(); })
CONSTRUCTED(Enumeration, auto get_solution(const State&) const { return std::optional(1); })
CONSTRUCTED(Enumeration, auto get_key(const State&) const { return 1; }) // error: `get_key` must
ENUMERATION(std::optional<int> get_solution(const State&) const; void visit(const auto&, auto&) const; int get_cost(int, int);)
CONSTRUCTED(Enumeration, std::optional<int> get_solution(const State&);) // error: `get_solution` must
CONSTRUCTED(Enumeration, int get_solution(const State&) const;)         // error: `get_solution` must
ENUMERATION(void visit(const State&, Result) const;)       // error: `void visit(const State&, Result&) const`
ENUMERATION(void visit(const State&, auto) const;)         // error: `void visit(const State&, Result&) const`
ENUMERATION(void visit(const State&, auto&&) const; bool make_next_child(auto&&, auto&) const;)
ENUMERATION(bool make_next_child(auto, auto&) const;)      // error: must take both the parent and the child as `State&`
OPTIMIZATION(bool make_next_child(State&, auto, Value) const;) // error: must take both the parent and the child as `State&`
MOVES(bool make_next_move(const State&, auto, Move&) const;) // error: `make_next_move` must take `Cursor&`
MOVES(void apply_move(auto, Move) const;)                  // error: `make_next_move` must take `Cursor&`
MOVES(bool make_next_move(const State&, auto&&, auto&) const; void undo_move(auto&&, auto) const;)
ENUMERATION(int visit(const State&, Result&) const;)       // error: `void visit(const State&, Result&) const`
ENUMERATION(int get_key(State&) const;)                    // error: `get_key` must
ENUMERATION(Counter make_worker() const; void visit(const State&, Result&, Counter&) const;)
ENUMERATION(Counter make_worker();)                        // error: `make_worker` must
ENUMERATION(void visit(const State&, Result&, Counter&) const;) // error: `void visit(const State&, Result&) const`
ENUMERATION(Counter make_worker() const; void visit(const State&, Result&, Counter) const;) // error: must take the worker as `Worker&`
ENUMERATION(Counter make_worker() const; void visit(const State&, Result, Counter&) const;) // error: changes must be a reference
OPTIMIZATION(Counter make_worker() const; bool make_next_child(State&, State&, Value, Counter&) const;)
OPTIMIZATION(Counter make_worker() const; bool make_next_child(State, State&, Counter&) const;) // error: changes must be a reference
MOVES(Counter make_worker() const; int make_cursor(const State&, Counter&) const; Value get_bound(const State&, Counter&) const;)
DECISION(Counter make_worker() const; bool is_solution(const State&, Counter&) const;)
DECISION(private: Counter make_worker() const;)            // error: `make_worker` must
DECISION(private: int get_key(const State&) const;)        // error: `get_key` must
DECISION(int get_key(const State&) const;)
DECISION(int get_key(const State&) const; int get_cost() const;) // error: `get_cost` must
DECISION(bool make_next_child(State&, State) const;)       // error: must take both the parent and the child as `State&`
#define INITIAL_VALUE static Value get_initial_value(const State&);
#define FOLD_OPERATION(...) FOLD(INITIAL_VALUE struct Operation { __VA_ARGS__ }; static Operation get_operation(const State&);)
FOLD(INITIAL_VALUE std::optional<int> get_key(const State&) const;)
FOLD(double get_initial_value(const State&) const;)        // error: `Value get_initial_value(const State&) const`
FOLD(INITIAL_VALUE Counter get_operation(const State&);)   // error: `get_operation` must
FOLD(INITIAL_VALUE int get_key(const State&) const; int get_cost(const State&) const;) // error: a Fold cannot have `get_cost`
FOLD_OPERATION(void combine(Value&, const Value&) const; Value finish(Value) const;)
FOLD_OPERATION(void combine(Value, Value) const;)          // error: `void combine(Value& total, Value value) const`
FOLD_OPERATION(void combine(auto, auto) const;)            // error: `void combine(Value& total, Value value) const`
FOLD_OPERATION(Value combine(Value&, Value) const;)        // error: `void combine(Value& total, Value value) const`
FOLD_OPERATION(void combine(Value&, Value) const; Value finish(Value);) // error: `finish` must
FOLD_OPERATION(void combine(Value&, Value) const; void finish(Value&) const;) // error: `finish` must
OPTIMIZATION(Solution find_initial_solution() const; double get_display_value(Value) const;)
OPTIMIZATION(Value get_proven_bound(const State&) const; std::optional<Value> evaluate_witness(int) const;)
CONSTRUCTED(BranchAndBound, Solution find_initial_solution();)            // error: `find_initial_solution` must
CONSTRUCTED(BranchAndBound, Solution find_initial_solution(const State&) const;) // error: `find_initial_solution` must
CONSTRUCTED(BranchAndBound, Value find_initial_solution() const;)         // error: `find_initial_solution` must
CONSTRUCTED(BranchAndBound, lifeline::BranchAndBoundOptions<Value> options;) // error: pass the field `options`
CONSTRUCTED(BranchAndBound, int options;)
OPTIMIZATION(Value get_bound(const State&);)               // error: `Value get_bound(const State&)`
OPTIMIZATION(bool make_next_child(State&, State&);)        // error: `Value get_bound(const State&)`
OPTIMIZATION(double get_display_value(Value);)             // error: `Output get_display_value(Value) const`
OPTIMIZATION(Value get_proven_bound(const State&);)        // error: `get_proven_bound` must
OPTIMIZATION(bool evaluate_witness(int) const;)            // error: `evaluate_witness` must
OPTIMIZATION(bool make_next_child(State&, State&) const; bool make_next_child(State&, State&, Value);) // error: with a threshold must
MOVES(bool make_next_move(const State&, int&, Move&, Value) const;)
MOVES(bool make_next_move(const State&, int, Move&) const;) // error: `make_next_move` must take `Cursor&`
MOVES(void undo_move(State, Move) const;)                  // error: `make_next_move` must take `Cursor&`

// Objects.
ACCUMULATOR(void add(int);)
ACCUMULATOR(private: void add(int);)                       // error: `add` must
ACCUMULATOR(Type add(int) const;)                          // error: `add` must
WITNESS(double get_display_value() const;)
WITNESS(double get_display_value();)                       // error: `Output get_display_value() const`
OPERATION(static constexpr bool is_idempotent = true;)
OPERATION(private: static constexpr bool is_idempotent = true;) // error: `is_idempotent` must

// Serialization.
TASK(std::vector<std::pair<int, const Type*>> ancestors;)  // error: Task contains a pointer or a view
TASK(std::string_view label;)                              // error: Task contains a pointer or a view
TASK(private: std::string text_;)                          // error: Task is not serializable
TASK(struct Path : std::vector<int> { int length; } path;) // error: Task contains a class that adds fields to a container
TASK(int depth; long encode() const; static Type decode(long);)
TASK(int depth; void encode(Encoder&); void decode(Decoder&);)              // error: misdeclared `encode` or `decode`
TASK(int depth; void decode(Decoder&);)                                     // error: misdeclared `encode` or `decode`
TASK(int depth; void encode(Encoder&) const; static Type decode(Decoder&);) // error: misdeclared `encode` or `decode`

template <typename Source, typename Target>
struct Foreign { int depth; operator int&(); operator int() const; };
template <typename Source, typename Target>
struct lifeline::Serializer<Foreign<Source, Target>> { static void encode(Encoder&, Source); static void decode(Decoder&, Target); };
TASK(Foreign<int, int&> value;)
TASK(Foreign<int&, int&> value;)                           // error: misdeclared `encode` or `decode`
TASK(Foreign<int, int> value;)                             // error: misdeclared `encode` or `decode`

template <int Size>
class ForeignBoard { char cells_[Size] = {}; };
template <>
inline constexpr bool lifeline::is_pointer_free<ForeignBoard<9>> = true;
class Board { public: using PointerFreeType = Board; private: long cells_ = 0; };
TASK(Board board; ForeignBoard<7> small_board; ForeignBoard<9> declared_board;)
TASK(lifeline::GlobalRef<Counter> counter; lifeline::GlobalRef<lifeline::Constant<int>> constant; lifeline::Cache<int, int> cache;)
TASK(std::map<int, ForeignBoard<8>> boards;)               // error: lifeline::is_pointer_free<T> = true
TASK(class Linked : public Board { const Board* next_; } board;) // error: lifeline::is_pointer_free<T> = true
TASK(Type(); const int* position;)                         // error: lifeline::is_pointer_free<T> = true
TASK(private: const int* bounds_[2]; char name_[8];)       // error: lifeline::is_pointer_free<T> = true
TASK(private: const int* bounds_[2]; unsigned flag_ : 1, index_ : 31; char name_[4];) // error: lifeline::is_pointer_free<T> = true
TASK(struct [[gnu::packed]] Cursor { Cursor(); const int* position; } cursor;)        // error: lifeline::is_pointer_free<T> = true
#pragma pack(push, 4)
class PackedCursor { char32_t letter_ : 21; unsigned offset_ : 11; const int* position_; };
#pragma pack(pop)
TASK(PackedCursor cursor;)                                 // error: lifeline::is_pointer_free<T> = true

// `run_main` applies the checks, and adds no error to theirs.
struct ReturningSearch : Search<> { static int execute(Task, auto&); };
int main(int argc, char** argv) { return lifeline::run_main<ReturningSearch>(argc, argv); } // error: `execute` must return void
