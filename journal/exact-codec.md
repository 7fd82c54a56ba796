# The codec accepts only what it reproduces

## Problem

The codec chose an encoding by what a type could do. Anything with `insert` was a container, so a class that derived from `std::vector`
lost its own field, and a set lost its comparator. Any trivially copyable class was copied as bytes, pointers included. Decoding reversed
the order of a `std::unordered_set`, and equal keys could have different bytes.

## Containers and inherited members

A container is now one of the twelve standard templates, with stateless functions, or a class that derives from one and adds no field.
`sizeof` cannot show the latter, since a field can sit in the base's tail padding; the offset of a byte after a `[[no_unique_address]]`
member can. The same test refuses an inherited `encode`, `combine` or `report`, which had the same fault.

## Hidden pointers

A bit cast is a constant expression only for a type without pointers or unions, private ones included.

| Class | GCC 12 | Clang 19 | Remedy |
|---|---|---|---|
| A pointer field | Found | Found | |
| An array of pointers | Missed | Found | GCC's spelling of the value as a template argument shows a public one. |
| No constexpr constructor | The cast is impossible | Decided | An alignment below a pointer's proves it too; so does being a standard random engine. |
| Bit-fields | Decided | The cast is impossible | The alignment |

Six other ways to write the cast gave nothing more on GCC: a round trip, non-zero bytes, `__builtin_constant_p`, a wrapping
aggregate, a union, and a function argument. Counting the fields of a class with a constructor is a hard error. Scanning encoded words for
mapped addresses was rejected, because a bit board can look like one. What is left unproved is refused, and `is_pointer_free` keeps its
bytes, and so its snapshots. With GCC 12, two cases still pass: a private array of pointers, and a pointer in a packed class.

## Order of unordered containers

| Option | Outcome |
|---|---|
| Refuse them in tasks | Most programs use them only for membership, and were right. |
| Encode in reverse | Not enough: elements that share a bucket after decoding change places. |
| Let the decoder search for a bucket count | It needs many rebuilds, and a later insertion would rehash at another time. |
| Encode the bucket count, and the elements in reverse | Chosen, at 10 bytes for each container. |

Each insertion must then become the first element, which the decoder verifies, so a hash function with a seed for each process is an error.
The prefix is a non-minimal LEB128 zero, which no encoder wrote, so old encodings stay valid and decode in their old order. The price is
that a problem with such a container has a new fingerprint. A job that 86cb869 suspended, with unordered containers in its problem, tasks,
result and witness, resumed to the exact result when started without problem arguments.

## Keys

A key encoder is a mode of the encoder, not a second traversal, so that it also reaches through a user's `encode`. It turns -0.0 into 0.0,
sorts unordered elements by their bytes, and throws for NaN. In a class that is copied as bytes nothing shows where the floating-point
fields are, so it clears each word that could be the sign of a zero and asks `operator==` whether that mattered.

`compare_exchange` keeps the stored bytes, including the sign of a zero. When the bytes differ, the home compares both key encodings.

## Cost

GCC's allocations while compiling, which unlike its time are free of noise: 389 to 404 MB for `n_queens.cpp`, and 507 to 521 MB for
`golomb_ruler.cpp`, together with the checks of exact-numbers.md. Four more standard headers account for 6 MB.
