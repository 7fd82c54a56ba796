// The C++ fragments of docs/ that are not part of an example. test_documentation.py requires that they match,
// and the build that they compile.
#include <lifeline/client.hpp>
#include <lifeline/lifeline.hpp>
#include <lifeline/skeletons.hpp>

namespace documented_fragments {

struct Result {
  lifeline::Sum<> state_count;
  lifeline::Minimum<std::pair<int, std::string>> ground_state;
  lifeline::Histogram<int> energies;
};
static_assert(lifeline::Combinable<Result>);

class EncodedPair {
 public:
  void encode(lifeline::Encoder& encoder) const {
    encoder.write(first_);
    encoder.write(second_);
  }
  void decode(lifeline::Decoder& decoder) {
    decoder.read_into(first_);
    decoder.read_into(second_);
  }

 private:
  std::string first_, second_;
};
static_assert(lifeline::Serializable<EncodedPair>);

struct Stack {
  static constexpr std::string_view name = "stack";  // Identifies the type in snapshots.
  std::vector<int> items;
};
struct Push {
  static constexpr std::string_view name = "push";
  int item;
  std::size_t apply(Stack& stack) const {
    stack.items.push_back(item);
    return stack.items.size();
  }
};

struct Search {
  using Task = int;
  using Result = std::uint64_t;

  static constexpr bool emits_solutions = true;  // In the search. Adds the problem option --solutions FILE.

  lifeline::GlobalRef<lifeline::MaximumRecord<int, std::vector<int>>> best{"incumbent"};
  lifeline::GlobalRef<lifeline::Table<int, int>> owners{"owners"}, table{"table"};

  using Board = int;
  lifeline::Cache<Board, int> depths{"depths"};  // A field of the search, or a static variable.

  static int f(int key) { return key; }
  static Task make_root() { return 0; }

  void execute(const Task& value, lifeline::Context<Search>& context) const {
    const int upper_bound = value, owner = value, solution = value;
    const std::vector<int> witness, keys;
    context.emit(solution);  // In `execute`, or in a bag's `process`.

    const Board board = value, depth = value;
    if (!depths.update_min(context, board, depth)) {
      return;  // This node has reached the board at no greater depth.
    }

    if (upper_bound > best.get_cached_bound(context)) {  // A local load.
      best.propose(context, value, witness);             // Returns at once.
    }

    std::vector<bool> is_mine =
        owners.claim_all(context, keys, owner);  // Also find_all and lifeline::read_all.
    auto values =
        lifeline::run_batch(keys, [&](int key) { return table.get_or_insert_async(context, key, f(key)); });
    context.add(is_mine.size() + values.size());
  }
};

std::size_t push_item(lifeline::SetupContext& context) {
  std::size_t size = lifeline::GlobalRef<Stack>("stack").apply(context, Push{4});
  return size;
}

std::int64_t increment_register() {
  lifeline::Client client({.job_directory = "job"});
  std::int64_t previous = lifeline::GlobalRef<lifeline::Register<std::int64_t>>("x").fetch_add(client, 5);
  return previous;
}

}  // namespace documented_fragments

namespace geometry {

class Board {
 public:
  using PointerFreeType = Board;

  [[nodiscard]] std::uint64_t get_cells() const { return cells_; }

 private:
  std::uint64_t cells_ = 0;
};

class Point : Board {};

}  // namespace geometry

template <>
inline constexpr bool lifeline::is_pointer_free<geometry::Point> = true;

static_assert(lifeline::Serializable<std::pair<geometry::Board, geometry::Point>>);
