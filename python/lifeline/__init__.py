"""Exact searches on clusters whose nodes join, leave and crash. docs/python.md is the reference."""

from ._documents import Document
from ._errors import InputError, Interrupted, JobError, ObjectError, TaskError
from ._job import Job
from ._launch import check, run, submit
from ._native import Context
from ._native import version as __version__
from ._objects import Accumulator, Cache, Constant, MaximumRecord, MemoCache, MinimumRecord, Register, Table
from ._searches import BranchAndBound, Decision, Enumeration, Fold, Search
from ._solvers import Clique, Ising, Knapsack
from ._values import Maximum, Minimum, TopK

__all__ = [
    "Accumulator", "BranchAndBound", "Cache", "Clique", "Constant", "Context", "Decision", "Document",
    "Enumeration", "Fold", "InputError", "Interrupted", "Ising", "Job", "JobError", "Knapsack", "Maximum",
    "MaximumRecord", "MemoCache", "Minimum", "MinimumRecord", "ObjectError", "Register", "Search", "Table",
    "TaskError", "TopK", "__version__", "check", "run", "submit",
]
