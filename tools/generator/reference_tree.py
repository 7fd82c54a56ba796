"""The tree that every generated program searches. It is the oracle's copy of `Node` in support.hpp."""

from collections.abc import Iterator
from dataclasses import dataclass

MAX_DEPTH = 7
WORD_MASK = 2**64 - 1


def mix_bits(bits: int) -> int:
    bits &= WORD_MASK
    for _ in range(2):
        bits = ((bits ^ bits >> 31) * 0x9E3779B97F4A7C15 + 0x632BE59BD9B4E019) & WORD_MASK
    return bits ^ bits >> 32


@dataclass(frozen=True)
class Node:
    id: int
    path: tuple[int, ...] = ()  # The child indices from the root.
    cost: int = 0  # The sum of get_bits(1) % 100 over the path, without the root.

    def get_bits(self, salt: int) -> int:
        return mix_bits(self.id ^ salt)

    def is_deepest(self) -> bool:
        return len(self.path) == MAX_DEPTH

    def iterate_subtree(self) -> Iterator["Node"]:
        yield self
        for index in range(0 if self.is_deepest() else 5 if len(self.path) < 2 else mix_bits(self.id) % 5):
            child_id = mix_bits(self.id + index + 1)
            yield from Node(
                child_id, (*self.path, index), self.cost + mix_bits(child_id ^ 1) % 100
            ).iterate_subtree()
