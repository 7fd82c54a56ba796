"""The sections uts, same-hash, overhead, clique and network: comparisons with the limits and the peers."""

import re
from functools import partial
from pathlib import Path

from .comparison import Comparison, Figures, Variant
from .programs import CORE_COUNT, LAYOUTS, Programs
from .trees import DEPTH_14, DEPTH_16, T1L, T3L, T3XXL, Tree

MPI_LAUNCHER = (
    f"mpirun -n {CORE_COUNT} --allow-run-as-root --oversubscribe --bind-to none --mca pml ob1"
    " --mca btl tcp,self --mca btl_tcp_if_include lo --mca oob_tcp_if_include lo"
).split()
PACKAGED_PEERS = {"oneTBB": "peer-tbb", "OpenMP": "peer-openmp", "MPI": "peer-mpi"}
QUEENS_COUNTS = {14: (27358553, 365596), 15: (171129072, 2279184)}  # Tasks and solutions, by board size.
CLIQUE_SIZES = {"sanr400_0.7": 21, "brock400_1": 27, "p_hat700-3": 62}


def find_packaged_peers(programs: Programs) -> dict[str, Path]:
    paths = {name: programs.get_path(program) for name, program in PACKAGED_PEERS.items()}
    return {name: path for name, path in paths.items() if path.exists()}


def measure_tree(programs: Programs, command: list[object], tree: Tree, kernel: str) -> Figures:
    execution = programs.run_checked([*command, "--tree", tree.name, "--kernel", kernel], tree.get_result())
    statistics = execution.get_statistics()
    return {
        "M tasks/s": statistics["task_count"] / execution.seconds / 1e6,
        "without start and exit": statistics["task_count"] / statistics["elapsed_seconds"] / 1e6,
    }


def measure_external_tree(programs: Programs, command: list[str], tree: Tree) -> Figures:
    execution = programs.run_peer([*command, *tree.flags.split()], tree.task_count)
    return {"M tasks/s": tree.task_count / execution.seconds / 1e6}


def compare_on_tree(programs: Programs, name: str, kernel: str, tree: Tree, small_tree: Tree) -> Comparison:
    """`small_tree` has the shape of `tree`. It is for the limit and for the peers with a scalar hash."""

    def make_variant(variant_name: str, command: list[object], variant_tree: Tree, widest: str) -> Variant:
        return Variant(variant_name, partial(measure_tree, programs, command, variant_tree, widest))

    threads = ["--threads", CORE_COUNT]
    limit_command = [programs.get_path("limit-threads"), *threads]
    variants = [make_variant("no runtime", limit_command, small_tree, kernel)]
    for layout in LAYOUTS:
        variants.append(
            make_variant(layout, programs.get_search_command("lifeline-uts", layout), tree, kernel)
        )
    for peer_name, path in find_packaged_peers(programs).items():
        command = [*MPI_LAUNCHER, path] if peer_name == "MPI" else [path, *threads]
        variants.append(make_variant(f"{peer_name} scalar", command, small_tree, "scalar"))
        if kernel != "scalar":
            variants.append(make_variant(f"{peer_name} vector", command, tree, kernel))
    return Comparison(name, variants, lambda peer: partial(measure_external_tree, programs, peer, small_tree))


def compare_kernels(programs: Programs) -> Comparison:
    recursion = partial(measure_tree, programs, [programs.get_path("limit-recursion")], T1L, "scalar")
    command = programs.get_search_command("lifeline-uts", "sequential")
    kernels = ["scalar", "avx2", "avx512"]
    variants = [Variant(kernel, partial(measure_tree, programs, command, T1L, kernel)) for kernel in kernels]
    return Comparison("uts/kernels-on-one-thread", [Variant("recursion", recursion), *variants])


def compare_task_overhead(programs: Programs) -> Comparison:
    def measure_queens(command: list[object], size: int = 15, is_external: bool = False) -> Figures:
        task_count, solution_count = QUEENS_COUNTS[size]
        run_program = programs.run_peer if is_external else programs.run_checked
        return {"ns per task": run_program([*command, size], solution_count).seconds / task_count * 1e9}

    variants = [
        Variant("recursion", partial(measure_queens, [programs.get_path("limit-recursion"), "--queens"])),
        Variant("1x1", partial(measure_queens, programs.get_search_command("n_queens", "1x1"))),
    ]
    for name, path in find_packaged_peers(programs).items():
        if name != "MPI":
            variants.append(Variant(name, partial(measure_queens, [path, "--queens"], 14)))
    return Comparison("overhead/queens", variants, lambda peer: partial(measure_queens, list(peer), 15, True))


def compare_on_graph(programs: Programs, path: Path, clique_size: int) -> Comparison:
    def measure_layout(layout: str) -> Figures:
        command = programs.get_search_command("lifeline-clique", layout, path)
        execution = programs.run_checked(command, {"optimum": clique_size})
        task_count = execution.get_statistics()["task_count"]
        return {"s": execution.seconds, "CPU s": execution.cpu_seconds, "tasks": task_count}

    def measure_peer(command: list[str]) -> Figures:
        return {"s": programs.run_peer([*command, path], clique_size).seconds}

    variants = [Variant(layout, partial(measure_layout, layout)) for layout in ["sequential", *LAYOUTS]]
    return Comparison(f"clique/{path.stem}", variants, lambda peer: partial(measure_peer, peer))


def measure_round_trips(programs: Programs) -> Figures:
    output = programs.run_command([programs.get_path("transport-benchmark"), 1]).output
    rows = re.findall(r"^round trip, (.+?) +([0-9.]+) us", output, re.MULTILINE)
    return {f"us, {name}": float(value) for name, value in rows}


def make_comparisons(programs: Programs, graph_directory: Path | None) -> list[Comparison]:
    comparisons = [
        compare_kernels(programs),
        compare_on_tree(programs, "uts/geometric", "avx512", DEPTH_16, DEPTH_14),
        compare_on_tree(programs, "uts/T3L", "avx512", T3L, T3L),
        compare_on_tree(programs, "uts/T3XXL", "avx512", T3XXL, T3L),
        compare_on_tree(programs, "same-hash/T1L", "scalar", T1L, T1L),
        compare_on_tree(programs, "same-hash/T3L", "scalar", T3L, T3L),
        compare_task_overhead(programs),
        Comparison("network/round-trip", [Variant("64 bytes", partial(measure_round_trips, programs))]),
    ]
    if graph_directory:
        for name, clique_size in CLIQUE_SIZES.items():
            comparisons.append(compare_on_graph(programs, graph_directory / f"{name}.clq", clique_size))
    return comparisons
