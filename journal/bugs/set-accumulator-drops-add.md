# `add` of an element to an accumulated set was dropped

## How it showed

A model that tested e13a3b1 found it. `GlobalRef<Accumulator<std::unordered_set<int>>>::add(context, 42)` left the set empty, with no error.

## Cause

`add` constructed its operand as `T(arguments...)`, and 42 selected the constructor that takes a bucket count.

## Fix

For a set or a map, `add` takes exactly one argument that converts implicitly to the container. Anything else is a compile error that shows
the right form, as it already was for `std::set`.

## Cost

A pair of iterators must be written as a container.

## Test

The compile test `ELEMENT_OF_SET_ACCUMULATOR`, and `OperationForms.AccumulatorOfASetTakesASet`.
