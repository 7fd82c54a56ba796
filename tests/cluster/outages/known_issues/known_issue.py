"""Marks and checks for the tests of open bugs. Each asserts a promise that its trigger breaks.

With LIFELINE_OMIT_TRIGGERS=1, the tests omit their triggers and must pass.
"""

import os

import pytest

HAS_TRIGGER = not os.environ.get("LIFELINE_OMIT_TRIGGERS")


class BrokenPromise(AssertionError):
    """The only failure that mark_known_issue excuses, so that a broken set-up still fails the test."""


def mark_known_issue(reason, is_deterministic):
    """A test that `is_deterministic` fails once its bug is fixed, until the mark is removed."""
    return pytest.mark.xfail(HAS_TRIGGER, reason=reason, raises=BrokenPromise, strict=is_deterministic)


def assert_promise(is_kept, message, has_known_symptom):
    """Excuse a broken promise only with its known symptom. Check the job's answer before this call.

    The `cluster` fixture fails the test if one of its processes has crashed.
    """
    if not is_kept:
        assert has_known_symptom, f"this is not the known symptom: {message}"
        raise BrokenPromise(message)


def assert_exit_promise(process, known_error):
    """The process should exit 0, and is known to exit 1 with `known_error`."""
    exit_code = process.wait_for_exit()
    stderr = process.read_stderr()
    assert_promise(exit_code == 0, stderr, exit_code == 1 and known_error in stderr)


def assert_time_promise(duration_s, limit_s, known_limit_s, subject):
    """`subject` should take at most `limit_s`, and is known to take at most `known_limit_s`."""
    assert_promise(duration_s <= limit_s, f"{subject} takes {duration_s:.1f} s", duration_s <= known_limit_s)
