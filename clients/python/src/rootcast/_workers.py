"""The threads that run blocking calls for rootcast.asyncio."""

import asyncio
import contextlib
import os
import queue
import resource
import threading
import weakref
from collections import deque
from collections.abc import Callable
from typing import Generic, TypeVar, cast

from . import _native
from ._errors import OverloadedError

_Result = TypeVar("_Result")

_MAX_IDLE_WORKERS = 64  # as many as the client's idle connections


class _Notifier:
    """Sets events of one loop for other threads. It lasts until that loop is closed.

    It replaces call_soon_threadsafe, which no longer wakes an epoll loop once a forked child has closed its copy.
    """

    def __init__(self, loop: asyncio.AbstractEventLoop) -> None:
        self._loop = loop  # This keeps its id, which is part of the key in _notifiers, from being reused.
        self._process_id = os.getpid()
        self._events: deque[asyncio.Event] = deque()
        self._descriptor = os.eventfd(0, os.EFD_CLOEXEC | os.EFD_NONBLOCK)
        _finalize_on_collection(self, os.close, self._descriptor)
        loop.add_reader(self._descriptor, self._set_events)

    def queue_event(self, event: asyncio.Event) -> None:
        self._events.append(event)
        os.eventfd_write(self._descriptor, 1)

    def _set_events(self) -> None:
        if os.getpid() != self._process_id:
            return  # The eventfd is the parent's.
        try:
            # After an exception has ended an iteration of the loop, one wakeup can cause two calls.
            with contextlib.suppress(BlockingIOError):
                os.eventfd_read(self._descriptor)
            while self._events:
                self._events[0].set()
                self._events.popleft()
        except BaseException:  # from a signal handler
            os.eventfd_write(self._descriptor, 1)
            raise


# By process ID and the id of the loop. A forked child that runs its parent's loop needs an eventfd of its own.
_notifiers: "weakref.WeakValueDictionary[tuple[int, int], _Notifier]" = weakref.WeakValueDictionary()


def _get_notifier(loop: asyncio.AbstractEventLoop) -> _Notifier:
    key = os.getpid(), id(loop)
    return _notifiers.get(key) or _notifiers.setdefault(key, _Notifier(loop))


def _finalize_on_collection(owner: object, function: Callable[..., object], argument: object) -> Callable[[], object]:
    """Return a weakref.finalize that does not run at exit, because an atexit function may still make calls."""
    finalizer = weakref.finalize(owner, function, argument)
    finalizer.atexit = False  # type: ignore[misc]  # The stub omits that it is a property.
    return finalizer


class Call(Generic[_Result]):
    """A blocking function and its outcome. A worker sets the outcome, and the event loop then sets finished."""

    def __init__(self, function: Callable[[], _Result], notifier: _Notifier) -> None:
        self.function = function
        self.queue_event = weakref.WeakMethod(notifier.queue_event)
        self.finished = asyncio.Event()
        self.result: _Result | None = None
        self.error: BaseException | None = None

    def run_function(self) -> None:
        try:
            self.result = self.function()
        except BaseException as error:
            self.error = error
        if queue_event := self.queue_event():  # Otherwise the loop was closed.
            queue_event(self.finished)
            del queue_event  # The traceback of error refers to this frame.


def _run_calls(calls: "queue.SimpleQueue[Callable[[], None] | None]", cancellation_descriptor: int) -> None:
    _native.set_cancellation_descriptor(cancellation_descriptor)
    while run_call := calls.get():
        run_call()
        del run_call  # An idle thread must not keep the call's client alive.
    os.close(cancellation_descriptor)


def _reserve_descriptors(highest_descriptor: int) -> None:
    """Keep half of the soft RLIMIT_NOFILE free, as far as the hard limit allows. Each call has two descriptors."""
    soft_limit, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    if soft_limit < 2 * highest_descriptor and soft_limit < hard_limit:
        resource.setrlimit(resource.RLIMIT_NOFILE, (min(2 * soft_limit, hard_limit), hard_limit))


class _Worker:
    """A thread whose native calls are canceled while its eventfd is readable. It exits once stopped or collected."""

    def __init__(self) -> None:
        self.calls: queue.SimpleQueue[Callable[[], None] | None] = queue.SimpleQueue()
        self.process_id = os.getpid()
        self.cancellation_descriptor = os.eventfd(0)
        try:
            _reserve_descriptors(self.cancellation_descriptor)
            arguments = self.calls, self.cancellation_descriptor
            threading.Thread(target=_run_calls, args=arguments, name="rootcast", daemon=True).start()
        except (OSError, RuntimeError):
            os.close(self.cancellation_descriptor)
            raise
        self.stop = _finalize_on_collection(self, self.calls.put, None)


class WorkerPool:
    """Gives each call in progress its own thread, so that no call waits for another."""

    def __init__(self) -> None:
        self._idle_workers: list[_Worker] = []
        self._is_closed = False

    def close(self) -> None:
        """Stop the idle threads, and each other one when its call ends."""
        self._is_closed = True
        self._idle_workers.clear()

    def _acquire_worker(self) -> _Worker:
        with contextlib.suppress(IndexError):
            while (worker := self._idle_workers.pop()).process_id != os.getpid():
                pass  # A forked child has none of its parent's threads.
            return worker
        return _Worker()

    async def run_call(
        self,
        function: Callable[[], _Result],
        *,
        is_cancelable: bool = True,
        keep_result: Callable[[_Result], object] | None = None,
    ) -> _Result:
        """Return the result of function. The function has ended whenever this coroutine has, also after CancelledError.

        If the function succeeded although the task was canceled, keep_result receives its result.
        """
        loop = asyncio.get_running_loop()
        try:
            call, worker = Call(function, _get_notifier(loop)), self._acquire_worker()
        except (OSError, RuntimeError) as error:
            raise OverloadedError(f"overloaded: start a thread for the call: {error}") from error
        worker.calls.put(call.run_function)
        cancellation: asyncio.CancelledError | None = None
        while not call.finished.is_set():
            try:
                await call.finished.wait()
            except BaseException as error:
                if worker.process_id != os.getpid():
                    raise  # A forked child shares the eventfd, and does not have the thread.
                if is_cancelable:
                    os.eventfd_write(worker.cancellation_descriptor, 1)
                if not isinstance(error, asyncio.CancelledError):
                    worker.stop()
                    raise
                cancellation = error
        if cancellation and worker.process_id != os.getpid():
            raise cancellation
        if cancellation and is_cancelable:
            os.eventfd_read(worker.cancellation_descriptor)
        if self._is_closed or len(self._idle_workers) >= _MAX_IDLE_WORKERS:
            worker.stop()
        else:
            self._idle_workers.append(worker)
        if cancellation and keep_result and call.error is None:
            keep_result(cast(_Result, call.result))
        try:
            if failure := cancellation or call.error:
                raise failure
            return cast(_Result, call.result)
        finally:
            # The exception's traceback refers to this frame. A cycle would delay the release of the call's arguments.
            del worker
            cancellation = failure = call.error = None
