"""Keeps the result of `make_worker` in a worker process, and releases it at its end."""

import functools
import gc
import weakref
from collections.abc import Callable
from typing import Any

caches: weakref.WeakSet[Any] = weakref.WeakSet()


def discard_workers() -> None:
    for cache in caches:
        cache.cache_clear()


def cache_worker(make_worker: Callable[[], Any]) -> Callable[[], Any]:
    """A process has one worker at a time, since `make_worker` may configure a library for its own search."""

    def replace_worker() -> Any:
        discard_workers()
        return make_worker()

    cache = functools.cache(replace_worker)
    caches.add(cache)
    return cache


def destroy_workers() -> None:
    """Run the finalizers of the workers, since the process exits without finalizing the interpreter."""
    used_caches = [cache for cache in caches if cache.cache_info().currsize > 0]
    for cache in used_caches:
        cache.cache_clear()
    if used_caches:
        gc.collect()  # A worker may be part of a cycle.
