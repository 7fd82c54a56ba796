# A class that is copied as bytes is declared free of pointers

## Problem

C++20 cannot list private fields. The library inferred them from a constant bit cast, the spelling of a value, the alignment, Clang's `__builtin_dump_struct`, and two
probes of GCC's optimizer. [Ten of 100 generated classes](bugs/hidden-pointers.md) with an array of pointers and one of `char` still passed.

## Options

| Option | Outcome |
|---|---|
| More probes | One for each byte of a packed class, and valid for one version of one optimizer |
| Accept a class if the bit cast proves it, and ask otherwise | GCC 12's bit cast overlooks arrays of pointers, so it proves nothing there. A program would compile with one compiler only. |
| Require `encode` and `decode` | It changes the stored bytes and the type ids of saved jobs. |
| Require a declaration from 8 bytes on | Chosen. A smaller class cannot hold a pointer. |

The declaration replaces about 180 lines. Of the project's own code, only the global references, `Cache` and six classes of tests needed one.

## The form of the declaration

A specialization of `is_pointer_free` serves a class of another library. It can come too late for a class that is nested in the search, because an inline `make_search`
has used the variable by then. So a class can also declare itself. A member `static constexpr bool` would be inherited by a derived class that adds a pointer, and a local class
cannot have one. `using PointerFreeType = Board;` names the one class that it covers.

Standard types are listed, since `std::error_code` and `std::source_location` hold pointers. The failed assertion has the refused class as a template
argument, so that both compilers print its name.
