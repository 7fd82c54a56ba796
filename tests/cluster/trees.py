"""UTS trees with their exact results."""

import math
import os
from dataclasses import dataclass

MAX_HASHES_PER_CORE_SECOND = 2.5e8


@dataclass(frozen=True)
class Tree:
    flags: str
    task_count: int
    leaf_count: int
    max_depth: int
    checksum: str

    def get_arguments(self) -> list[str]:
        return self.flags.split()

    def get_timed_arguments(self, duration_s: float, worker_count: int) -> list[str]:
        """Return arguments with which `worker_count` workers need at least `duration_s` on this machine."""
        task_duration_us = 1e6 * self._compute_task_duration_s(duration_s, worker_count)
        return [*self.get_arguments(), "--task-duration-us", f"{task_duration_us:.3f}"]

    def get_batched_arguments(self, duration_s: float, worker_count: int) -> list[str]:
        """Like get_timed_arguments, for the vector kernel. The job takes longer on slower processors."""
        hash_count = MAX_HASHES_PER_CORE_SECOND * self._compute_task_duration_s(duration_s, worker_count)
        return [*self.get_arguments(), "-g", str(math.ceil(hash_count))]

    def _compute_task_duration_s(self, duration_s: float, worker_count: int) -> float:
        return duration_s * min(worker_count, len(os.sched_getaffinity(0))) / self.task_count

    def get_result(self) -> dict[str, int | str]:
        """Return the expected `result` field of the result document."""
        return {
            "task_count": self.task_count,
            "leaf_count": self.leaf_count,
            "max_depth": self.max_depth,
            "checksum": self.checksum,
        }


T1 = Tree("--tree T1", 4130071, 3305118, 10, "1b0607dd20722ac1")
T3 = Tree("--tree T3", 4112897, 3599034, 1572, "30cc16e1abec82e3")
T1L = Tree("--tree T1L", 102181082, 81746377, 13, "66ed7c877e77c9b5")
T3L = Tree("--tree T3L", 111345631, 89076904, 17844, "3ed732af8dd1cfe7")
T1XL = Tree("--tree T1XL", 1635119272, 1308100063, 15, "91055e95f52c72da")
T1XXL = Tree("--tree T1XXL", 4230646601, 3384495738, 15, "431b555e0346c0f2")
T3XXL = Tree("--tree T3XXL", 2793220501, 1396611250, 99049, "31946cb8e94e81ae")
# For get_timed_arguments: few enough tasks that the task duration dominates, also under sanitizers.
SMALL_TREE = Tree("-t 1 -a 3 -d 7 -b 4 -r 19", 63914, 51124, 7, "1f471ef793dc370c")
