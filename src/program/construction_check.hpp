// The checks of `make_search` that only the process which has parsed the arguments can make
// (journal/state-outside-the-problem.md).
#pragma once

#include "lifeline/detail/program.hpp"
#include "program/generator_states.hpp"

namespace lifeline::detail {

/// Precedes each call that seeds `generator` or draws from it. Thread-safe.
void note_generator_call(LibraryGenerator generator, bool is_seed);

/// The search that is being constructed has moves, so only its first task calls `make_root`.
void note_worker_roots();

/// Nodes run `main` up to the first call of `run_main`, so they have the state of the generators at that
/// time.
void mark_initial_generators();

/// Returns the states that a parser or a later part of `main` has left in generators, as a suffix for the
/// problem. It is empty if the nodes have them.
Bytes encode_private_generators();

/// Where a search draws from a generator whose state the nodes lack.
enum class PrivateDraws : std::uint8_t { none, in_construction, possible_in_rounds };

/// Constructs the search if `is_required`, or if one of the checks applies, and throws InputError if one
/// fails. With `has_nodes`, it also looks for draws. No other thread of the runtime may be running.
[[nodiscard]] PrivateDraws verify_construction(Program& program, BytesView problem, bool has_nodes,
                                               bool is_required);

/// Follows verify_construction(). Returns false only if a forked child completes `set_up` and the first
/// `make_root` without a draw from a private generator.
bool may_draw_in_first_round(const Program& program);

/// Whether the calling thread is inside verify_construction().
bool is_verifying_construction();

}  // namespace lifeline::detail
