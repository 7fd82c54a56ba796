"""Fixtures of the tests that wait for long timeouts. Their tasks sleep, so that many can run at once."""

import contextlib
import sys

import pytest

from processes import REPOSITORY_DIRECTORY

sys.path.append(str(REPOSITORY_DIRECTORY / "tools/promises"))
pytest.register_assert_rewrite("gated_job", "line_client", "networked_job")

from gated_job import GatedJob  # noqa: E402
from line_client import LineClient  # noqa: E402
from namespace_network import NamespaceNetwork, is_network_supported  # noqa: E402
from networked_job import NetworkedJob  # noqa: E402

HOST_COUNT = 12


@pytest.fixture(name="search")
def slow_down_search(search):
    search.task_sleep_us = 10_000
    return search


@pytest.fixture(name="network")
def create_networked_job(cluster, search):
    if not is_network_supported():
        pytest.skip("network namespaces need root, iproute2 and nftables")
    with contextlib.closing(NamespaceNetwork(HOST_COUNT)) as namespaces:
        yield NetworkedJob(cluster, search, namespaces)


@pytest.fixture(name="start_client")
def create_client_factory(cluster):
    with contextlib.ExitStack() as stack:
        yield lambda *arguments: stack.enter_context(contextlib.closing(LineClient(cluster, *arguments)))


@pytest.fixture(name="gated_job")
def create_gated_job(cluster):
    job = GatedJob(cluster)
    yield job
    if job.client:
        job.client.close()


@pytest.fixture
def kill_remaining_processes(cluster):
    """For tests that end while their job runs."""
    yield
    cluster.kill_processes()
