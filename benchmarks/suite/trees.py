"""The UTS trees of the benchmarks, with their exact results."""

from dataclasses import dataclass


@dataclass(frozen=True)
class Tree:
    name: str
    flags: str
    task_count: int
    checksum: str

    def get_result(self) -> dict[str, object]:
        return {"task_count": self.task_count, "checksum": self.checksum}


def make_geometric_tree(depth: int, task_count: int, checksum: str) -> Tree:
    return Tree(f"geometric_depth_{depth}", f"-t 1 -a 3 -d {depth} -b 4 -r 19", task_count, checksum)


DEPTH_8 = make_geometric_tree(8, 257042, "a41956f3de18c2f1")
DEPTH_14 = make_geometric_tree(14, 1057675516, "cec0f19586bb0bf4")
DEPTH_16 = make_geometric_tree(16, 16922208327, "df897cccdea7ea05")
T1L = Tree("T1L", "-t 1 -a 3 -d 13 -b 4 -r 29", 102181082, "66ed7c877e77c9b5")
T3 = Tree("T3", "-t 0 -b 2000 -q 0.124875 -m 8 -r 42", 4112897, "30cc16e1abec82e3")
T3L = Tree("T3L", "-t 0 -b 2000 -q 0.200014 -m 5 -r 7", 111345631, "3ed732af8dd1cfe7")
T3XXL = Tree("T3XXL", "-t 0 -b 2000 -q 0.499995 -m 2 -r 316", 2793220501, "31946cb8e94e81ae")
# At 276 µs per task, it outlasts a churn cycle of 30 s on 16 initial cores.
CHURN_TREE = Tree("churn", "-t 1 -a 3 -d 10 -b 4 -r 9", 2633347, "bd7acdabcc198da9")
