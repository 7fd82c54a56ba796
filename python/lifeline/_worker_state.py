"""Keeps the workers, which are forks of the process that has loaded the search, from repeating its state.

src/processes/fork_hazards.hpp finds its threads, files and shared memory.
"""

import os
import sys
from typing import Any

MIN_SYSTEM_ENTROPY = 2**64  # NumPy takes 128 bits from the system.


def has_integer_seed(generator: Any) -> bool:
    """`numpy.random.seed` stores that first. Any other state may come from a call without a seed."""
    key = generator.state["state"].get("key")
    if key is None:
        return False
    return bool((sys.modules["numpy.random"].RandomState(int(key[0])).get_state()[1] == key).all())


def is_unused(generator: Any) -> bool:
    """Otherwise a module has drawn from it, or has set its state, which look alike."""
    seed_sequence = generator._seed_seq
    if not isinstance(seed_sequence.entropy, int) or seed_sequence.entropy < MIN_SYSTEM_ENTROPY:
        return False
    copy = type(generator)()
    copy.state = generator.state
    return bool(copy.random_raw() == type(generator)(seed_sequence).random_raw())


class ForkPolicy:
    def __init__(self) -> None:
        self.has_process_state = False

    def prepare_forks(self) -> bool:
        """Return False if each worker must load the search itself. Python reseeds `random` in a fork."""
        if self.has_process_state:  # It may be a generator or a scratch directory.
            return False
        if "numpy.random" not in sys.modules:
            return True
        generator = sys.modules["numpy.random"].mtrand._rand._bit_generator
        if generator._seed_seq is None:  # `numpy.random.seed` has removed it.
            return has_integer_seed(generator)
        if not is_unused(generator):
            return False
        template_pid = os.getpid()

        def reseed_generator() -> None:
            if os.getppid() == template_pid:  # The fork of a task keeps the seed that the task has set.
                generator.state = type(generator)().state

        os.register_at_fork(after_in_child=reseed_generator)
        return True


fork_policy = ForkPolicy()
