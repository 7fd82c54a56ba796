"""Random trivially copyable classes, with nested arrays, padding, bit-fields, bases and empty members."""

import random
from dataclasses import dataclass

INTEGER_TYPES = ["std::uint8_t", "std::uint16_t", "std::uint32_t", "std::uint64_t"]
MAX_FIELD_COUNT = 400


@dataclass
class ClassLayout:
    name: str
    definition: str
    # One for each number in the class: the expression that names it in `value`, and its count of value bits.
    fields: list[tuple[str, int]]


def get_field_value(key_index: int, field_index: int, bit_count: int) -> int:
    """The generated code computes the same. Requires a `bit_count` of at most 64."""
    return ((key_index + 1) * 0x9E3779B97F4A7C15 + field_index * 0x0123456789ABCDEF) % (1 << bit_count)


def draw_member(
    generator: random.Random, name: str, earlier: list[ClassLayout], has_padding: bool
) -> tuple[str, list[tuple[str, int]]]:
    """Return the declaration of a member and its numbers. Without padding, all have one size."""
    kind = generator.choice(2 * ["number", "class"] + (["bits", "empty"] if has_padding else []))
    if kind == "empty":
        return f"[[no_unique_address]] Unit {name};", []
    if kind == "bits":
        bit_count = generator.randrange(1, 32)
        return f"std::uint32_t {name} : {bit_count} = 0;", [(name, bit_count)]
    if kind == "class" and earlier:
        layout = generator.choice(earlier)
        type_name, parts = layout.name, [(f".{path}", bit_count) for path, bit_count in layout.fields]
    elif has_padding and generator.random() < 0.2:
        type_name, parts = "double", [("", 52)]
    else:
        index = generator.randrange(len(INTEGER_TYPES)) if has_padding else 2
        type_name, parts = INTEGER_TYPES[index], [("", 8 << index)]
    for _ in range(generator.choice([0, 0, 1, 1, 2])):
        size = generator.choice([1, 2, 3, 5, 8, 9, 17])
        if size * len(parts) <= MAX_FIELD_COUNT // 4:
            type_name = f"std::array<{type_name}, {size}>"
            parts = [(f"[{index}]{path}", bit_count) for index in range(size) for path, bit_count in parts]
    return f"{type_name} {name}{{}};", [(name + path, bit_count) for path, bit_count in parts]


def draw_layouts(generator: random.Random, count: int, has_padding: bool) -> list[ClassLayout]:
    """A class may contain earlier ones, or derive from one."""
    layouts: list[ClassLayout] = []
    for class_index in range(count):
        name = f"Layout{class_index}"
        earlier = [layout for layout in layouts if len(layout.fields) <= MAX_FIELD_COUNT // 4]
        base = generator.choice(earlier) if earlier and generator.random() < 0.25 else None
        members = [
            draw_member(generator, f"field_{class_index}_{index}", earlier, has_padding)
            for index in range(generator.randrange(1, 5))
        ]
        key_name = f"key_{class_index}"  # Its odd multiplier tells up to 256 keys apart.
        key_type, key_bit_count = ("std::uint8_t", 8) if has_padding else ("std::uint32_t", 32)
        position = generator.randrange(len(members) + 1)
        members.insert(position, (f"{key_type} {key_name}{{}};", [(key_name, key_bit_count)]))
        is_declared_inside = class_index % 2 == 0
        definition = f"""struct {name}{f" : {base.name}" if base else ""} {{
  {f"using PointerFreeType = {name};" if is_declared_inside else ""}
  constexpr {name}() {{}}
  bool operator==(const {name}&) const = default;
  {" ".join(declaration for declaration, _ in members)}
}};"""
        if not is_declared_inside:
            definition += f"\ntemplate <> inline constexpr bool lifeline::is_pointer_free<{name}> = true;"
        fields = (base.fields if base else []) + [field for _, parts in members for field in parts]
        layouts.append(ClassLayout(name, definition, fields))
    return layouts


def format_functions(layout: ClassLayout) -> str:
    """Return `fill_fields` and `sum_fields`, which use no code of the library."""
    assignments, terms = [], []
    for index, (path, bit_count) in enumerate(layout.fields):
        assignments.append(f"value.{path} = get_field_value(key_index, {index}, {bit_count});")
        terms.append(f"sum = sum * 31 + static_cast<std::uint64_t>(value.{path});")
    return f"""void fill_fields({layout.name}& value, std::uint64_t key_index) {{ {" ".join(assignments)} }}
std::uint64_t sum_fields(const {layout.name}& value) {{
  std::uint64_t sum = 0; {" ".join(terms)} return sum;
}}"""


def sum_fields(layout: ClassLayout, key_index: int) -> int:
    total = 0
    for index, (_, bit_count) in enumerate(layout.fields):
        total = (total * 31 + get_field_value(key_index, index, bit_count)) % 2**64
    return total
