# Optional members are found by name

## Problem

The library asked whether a call compiles, and otherwise took the member for absent. A `find_initial_solution` that was not `const` was ignored, as
were a private `validate` and a result's `report` that was not `const`. The value of `execute` was dropped. Each such program exited 0.

## Options

| Test for the name | Finds | Misses |
|---|---|---|
| `&T::name`, which six members had | One public function that is no template | Overloads, `auto` parameters, private members |
| The same call on a mutable object, which `get_key` had | A missing `const` | Every other mistake |
| Calls with up to three arguments that convert to anything | Public overloads and most templates | Private members |
| A class that derives from `T` and from a class with that name. The lookup is ambiguous exactly if `T` has the name. | Every kind of member, with any access | `final` classes and unions |

The last is used, and the first and third together where it cannot be. A lambda declares the second base class in place, so that one line states a member's
name, declaration and condition. Refusing `final` classes would close the remaining gap, a private member of one, but would break correct programs.

A later attempt tried eight more expressions with GCC 12 and Clang 19, among them `object.name::member`, `object.~name()` and `object.operator name()` beside a type of that name. None told a `final` class with a private function
from one without. An access error and an unknown name are the same substitution failure, those lookups ignore functions, and an unused inline function leaves no symbol. A third attempt tried six more, and found that GCC's `__builtin_offsetof` [refuses a private non-static function](bugs/private-function-of-final-class.md). The rest of the gap needs reflection.

## What the first build showed

- Three of the project's own tests disabled a member on purpose, by `= delete` or a `requires` clause. A lookup cannot tell that from a mistake, so they
  were rewritten. The library's bags and the adapter of `Decision` do the same, and are exempt.
- Clang prints a whole lambda in the first line of a failed `static_assert`, so the macros assert a named constant.
- Two of 77 programs that were written for earlier releases were refused wrongly. Their `auto find_initial_solution()` followed an inline `make_search`, and so had no
  return type yet when the skeleton's class was instantiated. That member and `get_solution` are now checked in the constructor. Such a `get_key` stays an error, because
  it selects the type of the bag. Two more programs needed `is_pointer_free`, and one of them did hold a pointer.
- No example, solver or benchmark needed a change.

## Where the name is not enough

- States often have an `encode` or `decode` that packs them into a number, and their fields are then still encoded exactly. So only a public member that takes an
  `Encoder` or a `Decoder` must fit.
- `get_cost` is checked only beside `get_key`, and a value's `report` only where the value is printed. A field named `report` is a field.
- A parameter that should be a reference and is a copy compiles, and loses the update. The argument `{}` binds to a copy and not to a mutable reference, which
  finds it. That misses a copy of type `auto`.

## Tests

Each of 16 compile errors had its own run of GCC. `tests/cluster/mistakes.cpp` now has about 90 in one translation unit, which takes 7 s with
either compiler on a loaded host. The generator's family `declarations` applies six defects to whole programs.
