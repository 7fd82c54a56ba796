#!/usr/bin/env python3
"""Enumerates all interleavings of the end of a phase on three task shards, under R290 and weaker variants.

Shard 0 is the tree root and has the root task. Shard 1 is its child, and shard 2 the child of shard 1. An
idle shard reports the counters of its subtree. Reports can be lost or reordered, and the initial ones are
from the previous phase. Commits are atomic. Exits 1 unless the rule holds and each variant fails.
"""
import sys
from collections import deque
from collections.abc import Iterator
from dataclasses import dataclass, replace

SHARDS = frozenset(range(3))
MAX_TRANSFER_COUNT = 3
MAX_SPAWN_COUNT = 1

Counters = tuple[int, int]  # The sent and the received transfers.


@dataclass(frozen=True)
class Rule:
    has_confirming_wave: bool = True
    compares_counters: bool = True
    reads_root_in_phase: bool = True  # Otherwise the root's report of the previous phase counts too.


@dataclass(frozen=True)
class Shard:
    task_count: int = 0
    counters: Counters = (0, 0)
    outbox: tuple[tuple[int, bool], ...] = ()  # The target of each transfer, and whether it is delivered.
    child_sum: Counters = (0, 0)
    line_count: int = 0  # Solution lines on their way to shard 2. No counter has them.

    def is_idle(self) -> bool:
        return self.task_count == 0 and not self.outbox and self.line_count == 0


@dataclass(frozen=True)
class State:
    shards: tuple[Shard, ...] = (Shard(task_count=1), Shard(), Shard())
    reports: frozenset[tuple[int, Counters]] = frozenset()  # In transit, with their recipient.
    spawn_count: int = 0
    expected_sum: Counters | None = None  # Of the running wave.
    unvisited: frozenset[int] = SHARDS
    wave_sum: Counters = (0, 0)
    stored_line_count: int = 0
    read_line_count: int = 0
    has_ended: bool = False

    def update_shard(self, index: int, shard: Shard) -> "State":
        return replace(self, shards=self.shards[:index] + (shard,) + self.shards[index + 1:])


def add_counters(left: Counters, right: Counters) -> Counters:
    return left[0] + right[0], left[1] + right[1]


def list_task_steps(state: State, index: int) -> Iterator[State]:
    shard = state.shards[index]
    transfer_count = sum(other.counters[0] for other in state.shards)
    if shard.task_count > 0:
        line_count = int(index == 0 and state.stored_line_count == 0)
        worker = replace(shard, task_count=shard.task_count - 1, line_count=line_count)
        yield state.update_shard(index, worker)
        if state.spawn_count < MAX_SPAWN_COUNT:
            parent = replace(shard, task_count=shard.task_count + 1)
            yield replace(state.update_shard(index, parent), spawn_count=state.spawn_count + 1)
        for target in SHARDS - {index} if transfer_count < MAX_TRANSFER_COUNT else ():
            sender = replace(shard, task_count=shard.task_count - 1, outbox=shard.outbox + ((target, False),))
            yield state.update_shard(index, replace(sender, counters=add_counters(shard.counters, (1, 0))))
    if shard.line_count > 0:
        yield replace(state.update_shard(index, replace(shard, line_count=0)), stored_line_count=1)


def list_channel_steps(state: State, index: int) -> Iterator[State]:
    shard = state.shards[index]
    for position, (target, is_delivered) in enumerate(shard.outbox):
        before, after = shard.outbox[:position], shard.outbox[position + 1:]
        if is_delivered:
            yield state.update_shard(index, replace(shard, outbox=before + after))
        else:
            receiver = state.shards[target]
            receiver = replace(receiver, task_count=receiver.task_count + 1,
                               counters=add_counters(receiver.counters, (0, 1)))
            sender = replace(shard, outbox=before + ((target, True),) + after)
            yield state.update_shard(index, sender).update_shard(target, receiver)


def start_wave(state: State, expected_sum: Counters) -> State:
    return replace(state, expected_sum=expected_sum, unvisited=SHARDS, wave_sum=(0, 0), read_line_count=0)


def list_idle_steps(state: State, index: int, rule: Rule) -> Iterator[State]:
    shard = state.shards[index]
    subtree_sum = add_counters(shard.counters, shard.child_sum)
    if index > 0:
        yield replace(state, reports=state.reports | {(index - 1, subtree_sum)})
    elif subtree_sum[0] == subtree_sum[1]:
        yield (start_wave(state, subtree_sum) if rule.has_confirming_wave
               else replace(state, has_ended=True, read_line_count=state.stored_line_count))
    if state.expected_sum is None or index not in state.unvisited:
        return
    wave_sum = add_counters(state.wave_sum, shard.counters)
    state = replace(state, unvisited=state.unvisited - {index}, wave_sum=wave_sum,
                    read_line_count=state.stored_line_count if index == 2 else state.read_line_count)
    if state.unvisited:
        yield state
    elif wave_sum == state.expected_sum or (not rule.compares_counters and wave_sum[0] == wave_sum[1]):
        yield replace(state, has_ended=True)
    else:
        yield start_wave(state, state.wave_sum)


def list_steps(state: State, rule: Rule) -> Iterator[State]:
    for index, shard in enumerate(state.shards):
        yield from list_task_steps(state, index)
        yield from list_channel_steps(state, index)
        if shard.is_idle():
            yield from list_idle_steps(state, index, rule)
    for recipient, subtree_sum in state.reports:
        received = state.update_shard(recipient, replace(state.shards[recipient], child_sum=subtree_sum))
        yield replace(received, reports=state.reports - {(recipient, subtree_sum)})


def find_violation(rule: Rule) -> str | None:
    initial_state = State() if rule.reads_root_in_phase else start_wave(State(), (0, 0))
    visited_states = {initial_state}
    queue = deque(visited_states)
    while queue:
        state = queue.popleft()
        if not state.has_ended:
            new_states = set(list_steps(state, rule)) - visited_states
            visited_states |= new_states
            queue.extend(new_states)
        elif not all(shard.is_idle() for shard in state.shards):
            return "the phase ends while a shard is not idle"
        elif state.read_line_count != state.stored_line_count:
            return "the result lacks a solution line"
    return None if any(state.has_ended for state in visited_states) else "the phase never ends"


def main() -> int:
    is_expected = True
    for rule in (Rule(), Rule(has_confirming_wave=False), Rule(compares_counters=False),
                 Rule(reads_root_in_phase=False)):
        violation = find_violation(rule)
        print(f"{rule}: {violation or 'holds'}", flush=True)
        is_expected &= (violation is None) == (rule == Rule())
    return 0 if is_expected else 1


if __name__ == "__main__":
    sys.exit(main())
