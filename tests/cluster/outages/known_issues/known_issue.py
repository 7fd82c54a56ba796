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


def assert_promise(is_kept, message):
    if not is_kept:
        raise BrokenPromise(message)
