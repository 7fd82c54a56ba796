# A seeded generator passed the comparison

## How it showed

A model that tested 4558818 found it. After `numpy.random.seed(1)`, each worker drew other couplings in a `cached_property`.

## Cause

The comparison reseeded the caller's fork, and ignored what varied.

## Fix

A fork keeps a seeded generator. NumPy's state shows the seeding, and for `random` the user's source does. A part differs if it is constant in the caller and another one on the node in all 13 repetitions. An unseeded global generator is sent by name, since its copies gave each worker the same numbers.

## Cost

A seeded Monte Carlo search needs `compare_with_caller=False`.

## Test

`test_result_of_a_generator_that_the_caller_has_seeded_is_refused`, `test_imported_functions_of_unseeded_generators_use_those_of_the_node`
