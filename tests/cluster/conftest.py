"""The `cluster` fixture. LIFELINE_BIN_DIR names the programs' directory (default: build/release/bin)."""

import shutil
import signal
import socket
import tempfile
from collections.abc import Generator, Iterator
from pathlib import Path
from typing import Any

import pytest

pytest.register_assert_rewrite("cluster", "controlled_search", "processes")

from cluster import Cluster  # noqa: E402
from controlled_search import ControlledSearch  # noqa: E402

HAS_FAILED = pytest.StashKey[bool]()
CRASH_SIGNALS = [signal.SIGSEGV, signal.SIGBUS, signal.SIGILL, signal.SIGFPE, signal.SIGABRT]


def pytest_configure(config: pytest.Config) -> None:
    config.addinivalue_line("markers", "sanitizer: also runs with the programs of the ASan and TSan builds")
    # Under nohup, the programs would inherit SIG_IGN. They inherit no handler.
    if signal.getsignal(signal.SIGHUP) == signal.SIG_IGN:
        signal.signal(signal.SIGHUP, lambda _signal_number, _frame: None)


def fail_after_crash(report: Any, cluster: Any) -> None:
    """An expected failure excuses no crash."""
    crashed = [process for process in cluster.processes if -(process.get_exit_code() or 0) in CRASH_SIGNALS]
    if crashed:
        del report.wasxfail
        report.outcome, report.longrepr = "failed", f"{crashed} crashed during an expected failure"


@pytest.hookimpl(hookwrapper=True, tryfirst=True)  # type: ignore[misc]
def pytest_runtest_makereport(item: pytest.Function) -> Generator[None, Any, None]:
    report = (yield).get_result()
    if hasattr(report, "wasxfail") and isinstance(item.funcargs.get("cluster"), Cluster):
        fail_after_crash(report, item.funcargs["cluster"])
    if report.when == "call" and report.failed and isinstance(item.funcargs.get("cluster"), Cluster):
        item.stash[HAS_FAILED] = True
        cluster: Any = item.funcargs["cluster"]
        report.sections.append(("cluster", cluster.format_diagnostics()))


@pytest.fixture(name="cluster")
def create_cluster(request: pytest.FixtureRequest) -> Iterator[Cluster]:
    """Fail the test if a process remains or a sanitizer reported an error. Keep the logs of a failed test."""
    cluster = Cluster(Path(tempfile.mkdtemp(prefix="lifeline-test-")))
    yield cluster
    try:
        cluster.assert_no_sanitizer_report()
        if not request.node.stash.get(HAS_FAILED, False):
            cluster.assert_no_process_left()
            shutil.rmtree(cluster.directory)
    except AssertionError as error:
        raise AssertionError(f"{error}\n{cluster.format_diagnostics()}") from None
    finally:
        cluster.kill_processes()


@pytest.fixture(name="reserved_address")
def reserve_address() -> Iterator[str]:
    """Return an address at which nodes can listen in turn. Its port is reserved on another interface."""
    with socket.create_server(("127.0.0.1", 0)) as port_reservation:
        yield f"127.0.0.2:{port_reservation.getsockname()[1]}"


@pytest.fixture(name="search")
def create_controlled_search(cluster: Cluster) -> ControlledSearch:
    return ControlledSearch(cluster)
