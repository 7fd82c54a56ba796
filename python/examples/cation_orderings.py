"""The 20 orderings of Li+ and Fe3+ in a rock-salt supercell of LiFeO2 that have the least Ewald energy."""

import sys
from collections.abc import Iterator
from typing import Any

import numpy

import lifeline

State = tuple[tuple[int, ...], float]


def compute_couplings(supercell: list[int]) -> tuple[Any, float]:
    """Return J and c of the energy s @ J @ s + c, in eV. A spin s is -1 for Li+, and 1 for Fe3+."""
    from pymatgen.analysis.ewald import EwaldSummation  # type: ignore
    from pymatgen.core import Lattice, Structure  # type: ignore

    cell = Structure.from_spacegroup(
        "Fm-3m", Lattice.cubic(4.16), ["Fe2+", "O2-"], [[0, 0, 0], [0.5, 0.5, 0.5]]
    )
    structure = cell * supercell
    ewald = EwaldSummation(structure)
    cations = structure.indices_from_symbol("Fe")
    # The matrix contains the mean charges of 2. All cation sites are equivalent, so no term is linear in s.
    return ewald.total_energy_matrix[numpy.ix_(cations, cations)] / 4, float(ewald.total_energy)


class Orderings(lifeline.BranchAndBound):
    """A state is the spins of the first sites, and a lower bound on the energy."""

    def __init__(self, couplings: Any, constant: float) -> None:
        # The spins sum to 0 and their squares to site_count, so both added matrices add only a constant.
        self.site_count = len(couplings)
        matrix = couplings + numpy.abs(couplings).max()
        shift = 1e-6 - numpy.linalg.eigvalsh(matrix)[0]
        matrix += shift * numpy.eye(self.site_count)
        # The energy is now root_bound + |factor @ s|^2, and row k of factor needs only the first k + 1 spins.
        self.factor = numpy.linalg.cholesky(matrix[::-1, ::-1]).T[::-1, ::-1].copy()
        self.root_bound = constant - shift * self.site_count

    def make_root(self) -> State:
        return (), self.root_bound

    def make_children(self, state: State) -> Iterator[State]:
        spins, bound = state
        site = len(spins)
        if site < self.site_count:
            row = self.factor[site]
            field = float(row[:site] @ spins)
            for spin in (-1, 1) if field > 0 else (1, -1):
                if spins.count(spin) < self.site_count // 2:
                    yield (*spins, spin), bound + (field + spin * float(row[site])) ** 2

    def get_bound(self, state: State) -> float:
        return state[1]

    def get_value(self, state: State) -> float | None:
        return state[1] if len(state[0]) == self.site_count else None

    def get_witness(self, state: State) -> str:
        return "".join("L" if spin < 0 else "F" for spin in state[0])


if __name__ == "__main__":
    search = Orderings(*compute_couplings([int(word) for word in sys.argv[1:4]]))
    for solution in lifeline.run(search, best=20).result.solutions:
        print(f"{solution.value:.6f} eV  {solution.witness}")
