# The updates of a generic `apply` were lost

## How it showed

A model that tested e13a3b1 found it. An operation declared `std::size_t apply(auto& stack) const`. Three acknowledged pushes left no item.

## Cause

An operation counted as read-only if `apply(const State&)` was well-formed, which holds for an unconstrained template with a declared return
type. It then ran on a mutable copy, which was discarded.

## Fix

An operation is an update if some overload or instantiation of `apply` takes `State&`, which a cast of its address decides without
instantiating it for another type. A read-only operation now gets a const state, so a form that this test misses does not compile.

## Cost

A generic `apply` that only reads must take `const auto&` to be usable in a task or a monitor.

## Test

`OperationForms.EveryFormThatTakesAMutableObjectUpdatesIt`.
