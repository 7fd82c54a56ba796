"""Replies, tasks and results wait for nothing that they do not need."""

from known_issue import HAS_TRIGGER, assert_promise, mark_known_issue
from limit_job import get_call_count, read_printed_result, select_limit_search


@mark_known_issue("each state that waits at its key has its path applied before it is pruned", False)
def test_decision_with_keys_applies_few_moves_after_its_solution(cluster):
    select_limit_search(cluster, "sequences")
    move_count = 20_000
    launcher = cluster.start_launcher("--workers", 1, "--json", move_count, *["--keys"] * HAS_TRIGGER)
    assert read_printed_result(launcher)["witness"]
    late_count = get_call_count(cluster, "moves") - move_count
    message = f"{late_count} moves follow the solution, and {move_count} precede it"
    assert_promise(late_count <= move_count // 10, message, has_known_symptom=True)
