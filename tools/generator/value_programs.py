"""Searches that send random classes and containers through the codec, and one kind of key through every
interface that takes a key."""

import random
from dataclasses import dataclass
from string import Template

from class_layouts import draw_layouts, format_functions, sum_fields
from program import PREAMBLE, Program

KEY_COUNT = 24
VARIANT_COUNT = 3
LAYOUT_COUNT = 12


@dataclass
class KeyKind:
    """C++ fragments that have `index` and `variant`. Keys are equal exactly if their indices are."""

    # Declares `key`, for the interfaces whose key has one type.
    make_key: str
    type_name: str = "Key"
    # Calls `visit` with the key, for the interfaces that take any type.
    visit_key: str = "visit(key);"


KEY_KINDS = {
    "class": KeyKind("Key key; fill_with_garbage(key, variant); fill_fields(key, index);", "LAYOUT"),
    "char array": KeyKind(
        "Key key{}; for (unsigned bit = 0; bit < 7; ++bit) key.sites[bit] = (index >> bit) & 1U;",
        "Occupancies",
        "visit(key.sites);",
    ),
    "integer": KeyKind(
        """const std::array<Int128, 4> bases{0, Int128{1} << 63U, Int128{1} << 64U, -(Int128{1} << 64U)};
        const Key key = bases[index % 4] + static_cast<int>(index / 4) - 3;""",
        "Int128",
        """if (variant == 1 && key == static_cast<std::int64_t>(key)) visit(static_cast<std::int64_t>(key));
        else if (variant == 2 && key == static_cast<std::uint64_t>(key))
          visit(static_cast<std::uint64_t>(key));
        else visit(key);""",
    ),
    "convertible to a string": KeyKind("const Key key{std::string(index % 3, 'a'), index / 3};", "Label"),
    "unordered set": KeyKind(
        """Key key(variant * 20); key.insert({-1, -2, -3}); key.clear();
        for (unsigned bit = 0; bit < 5; ++bit) {
          const unsigned element = variant == 1 ? 4 - bit : bit;
          if ((index >> element) & 1U) key.insert(element);
        }""",
        "std::unordered_set<int>",
    ),
    "floating-point": KeyKind(
        "const Key key{index, std::bit_cast<double>(std::uint64_t{variant % 2} << 63U)};",
        "std::pair<unsigned, double>",
    ),
}

SET_OPERATIONS = [
    "set.clear();",
    "set.reserve(NUMBER);",
    "set.max_load_factor(0.25F * (NUMBER % 9 + 1));",
    "{ Set moved = std::move(set); set.clear(); }",
    "for (int index = 0; index < NUMBER; ++index) set.insert(index * 37);",
]

SOURCE = Template(
    """
namespace {

struct Unit { constexpr Unit() {} bool operator==(const Unit&) const = default; };
struct Occupancies { char sites[7]; };
struct Label { std::string text; unsigned depth; operator std::string_view() const { return text; } };

std::uint64_t get_field_value(std::uint64_t key_index, std::uint64_t field_index, unsigned bit_count) {
  const std::uint64_t bits = (key_index + 1) * 0x9E3779B97F4A7C15U + field_index * 0x0123456789ABCDEFU;
  return bits << (64 - bit_count) >> (64 - bit_count);
}

template <typename T>
[[gnu::noinline]] void fill_with_garbage(T& value, unsigned variant) {
  std::memset(static_cast<void*>(&value), static_cast<int>(0x55 * variant), sizeof(T));
}

}  // namespace

$layouts

namespace {

template <typename T>
T copy_through_codec(const T& value) {
  std::string bytes;
  Encoder(bytes).write(value);
  return Decoder(bytes).read<T>();
}

template <typename Layout>
std::uint64_t sum_copied_fields(unsigned index) {
  std::tuple<Layout, $neighbor_type> value;
  fill_fields(std::get<0>(value), index);
  return sum_fields(std::get<0>(copy_through_codec(value)));
}

using Set = std::unordered_set<int>;

/// Returns the count of histories after which a copy and the original iterate alike.
unsigned count_equal_futures() {
  unsigned count = 0;
  const auto compare_futures = [&](Set set) {
    Set copy = copy_through_codec(set);
    bool is_equal = true;
    for (int index = 0; index < 40; ++index) {
      set.insert(index * 101);
      copy.insert(index * 101);
      is_equal = is_equal && std::ranges::equal(set, copy);
    }
    count += is_equal ? 1 : 0;
  };
  $histories
  return count;
}

using Key = $key_type;

void visit_key(unsigned index, [[maybe_unused]] unsigned variant, const auto& visit,
               const auto& visit_typed) {
  $make_key
  $visit_key
  visit_typed(key);
}

struct Problem {
  Pacing pacing;
  enum class Kind { root, caller, unique, better };
  struct Task { Kind kind = Kind::root; unsigned index = 0; unsigned variant = 0; $task_layout payload; };
  struct Result { Sum<> unique_count, better_count, claim_count, cache_error_count;
                  WrappingSum<> payload_sum; };
  struct Report {
    Result result;
    std::vector<std::uint64_t> family_counts, field_sums;
    unsigned equal_future_count;
  };
  using Count = GlobalRef<Accumulator<std::uint64_t>>;

  void declare_arguments(Arguments& arguments) { pacing.declare_arguments(arguments); }
  static Task make_root() { return {}; }

  void execute(const Task& task, Context<Problem>& context) const {
    pacing.sleep_in_task();
    Result& result = context.get_result();
    if (task.kind == Kind::root) {
      for (unsigned index = 0; index < $key_count * $variant_count; ++index) {
        Task child{Kind::caller, index % $key_count, index / $key_count};
        fill_fields(child.payload, child.index);
        context.spawn(child);
      }
    } else if (task.kind == Kind::caller) {
      result.payload_sum.add(sum_fields(task.payload));
      visit_key(task.index, task.variant, [&](const auto& key) {
        context.spawn_unique(key, Task{Kind::unique});
        context.spawn_if_better(key, 0, Task{Kind::better});
        Count("family", key).add(context, task.index + 1);
      }, [&](const Key& key) {
        const GlobalRef<Table<Key, unsigned>> table("table");
        result.claim_count.add(table.claim(context, key, task.variant) ? 1U : 0U);
        const Cache<Key, unsigned> cache("cache");
        result.cache_error_count.add(cache.find(context, key).value_or(task.index) != task.index ? 1U : 0U);
        cache.insert(context, key, task.index);
      });
    } else {
      (task.kind == Kind::unique ? result.unique_count : result.better_count).add(1U);
    }
  }

  static Report report(const Result& result, SetupContext& context) {
    Report report{result, {}, {$field_sums}, count_equal_futures()};
    for (unsigned index = 0; index < $key_count; ++index) {
      const auto read_count = [&](const auto& key) {
        report.family_counts.push_back(Count("family", key).read(context));
      };
      visit_key(index, 0, read_count, [](const Key&) {});
    }
    return report;
  }
};

}  // namespace

int main(int argc, char** argv) { return run_main<Problem>(argc, argv); }
"""
)


def draw_history(generator: random.Random) -> str:
    operations = generator.choices(SET_OPERATIONS, k=generator.randrange(4))
    steps = " ".join(operation.replace("NUMBER", str(generator.randrange(40))) for operation in operations)
    return f"{{ Set set; {steps} compare_futures(std::move(set)); }}"


def generate_value_program(seed: int, has_padding: bool) -> Program:
    """Seeds take the kinds of keys in turn. Clang accepts no class with padding."""
    generator = random.Random(seed)
    layouts = draw_layouts(generator, LAYOUT_COUNT, has_padding)
    key_kind = list(KEY_KINDS.values())[seed % len(KEY_KINDS)]
    task_layout, key_layout = generator.choices(layouts[-6:], k=2)
    histories = [draw_history(generator) for _ in range(generator.choice([1, 12]))]
    source = SOURCE.substitute(
        layouts="\n".join(f"{layout.definition}\n{format_functions(layout)}" for layout in layouts),
        neighbor_type=generator.choice(["char", "char", "Unit"]) if has_padding else "char",
        histories="\n  ".join(histories),
        key_type=key_kind.type_name.replace("LAYOUT", key_layout.name),
        make_key=key_kind.make_key,
        visit_key=key_kind.visit_key,
        task_layout=task_layout.name,
        key_count=KEY_COUNT,
        variant_count=VARIANT_COUNT,
        field_sums=", ".join(f"sum_copied_fields<{layout.name}>({seed % 100})" for layout in layouts),
    )
    payload_sum = VARIANT_COUNT * sum(sum_fields(task_layout, index) for index in range(KEY_COUNT))
    expected = {
        "result": {
            **dict.fromkeys(["unique_count", "better_count", "claim_count"], KEY_COUNT),
            "cache_error_count": 0,
            "payload_sum": payload_sum % 2**64,
        },
        "family_counts": [VARIANT_COUNT * (index + 1) for index in range(KEY_COUNT)],
        "field_sums": [sum_fields(layout, seed % 100) for layout in layouts],
        "equal_future_count": len(histories),
    }
    return Program(PREAMBLE + source, task_count=KEY_COUNT * (VARIANT_COUNT + 2), expected_result=expected)
