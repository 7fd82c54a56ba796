import pytest


@pytest.fixture(autouse=True)
def stop_unfinished_job(kill_remaining_processes):
    """An expected failure ends its test while the job runs."""
