import pytest


@pytest.fixture(autouse=True)
def kill_remaining_processes(cluster):
    """An expected failure ends its test while the job runs."""
    yield
    cluster.kill_processes()
