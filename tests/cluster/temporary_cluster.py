"""A cluster for the benchmarks, which run outside pytest."""

import contextlib
import signal
import tempfile
from collections.abc import Iterator
from pathlib import Path

from cluster import Cluster


@contextlib.contextmanager
def open_temporary_cluster(directory_prefix: str) -> Iterator[Cluster]:
    """Print diagnostics after a failed assertion, and end the cluster's processes, also on SIGTERM."""
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with tempfile.TemporaryDirectory(prefix=directory_prefix) as directory:
        cluster = Cluster(Path(directory))
        try:
            yield cluster
        except AssertionError:
            print(cluster.format_diagnostics())
            raise
        finally:
            cluster.kill_processes()
