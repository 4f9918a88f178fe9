"""The handler of torchrun --rdzv-backend rootcast, which PyTorch loads through an entry point."""

import os
import uuid
from collections.abc import Callable
from datetime import timedelta

from torch.distributed.elastic.rendezvous.api import (
    RendezvousClosedError,
    RendezvousHandler,
    RendezvousInfo,
    RendezvousParameters,
)
from torch.distributed.elastic.rendezvous.c10d_rendezvous_backend import C10dRendezvousBackend
from torch.distributed.elastic.rendezvous.dynamic_rendezvous import create_handler

from .torch import AGENT_PREFIX_VARIABLE, Store

# torchrun's --rdzv-id if none is given.
_DEFAULT_RUN_ID = "none"


def _select_prefix(parameters: RendezvousParameters) -> str:
    prefix: str | None = parameters.get("prefix", os.environ.get("ROOTCAST_JOB_PREFIX"))
    if prefix is None and parameters.run_id == _DEFAULT_RUN_ID:
        raise ValueError(
            "the job has no prefix: expected a unique --rdzv-id, --rdzv-conf prefix=P or ROOTCAST_JOB_PREFIX"
        )
    return f"job/{parameters.run_id}/" if prefix is None else prefix


class Handler(RendezvousHandler):
    """PyTorch's dynamic rendezvous on a Store. It also gives the workers of each round a new prefix."""

    def __init__(self, parameters: RendezvousParameters) -> None:
        if parameters.endpoint:
            os.environ["ROOTCAST_ENDPOINT"] = parameters.endpoint  # for the workers too
        timeout = timedelta(seconds=float(parameters.get("read_timeout", 60)))
        self._store = Store(_select_prefix(parameters), timeout=timeout)
        # A fork server keeps the environment of the first round, so workers read their prefix from the store.
        self._agent_store = Store(f"{self._store.prefix}agents/{uuid.uuid4().hex}/", timeout=timeout)
        os.environ[AGENT_PREFIX_VARIABLE] = self._agent_store.prefix
        # Agents that share a TCPStore publish its address only in their first round, so a later node waits forever.
        os.environ["TORCH_DISABLE_SHARE_RDZV_TCP_STORE"] = "1"
        self._handler = create_handler(self._store, C10dRendezvousBackend(self._store, parameters.run_id), parameters)

    def next_rendezvous(self) -> RendezvousInfo:
        try:
            rendezvous = self._handler.next_rendezvous()
        except RendezvousClosedError as error:
            raise RendezvousClosedError(
                f"the run with --rdzv-id {self.get_run_id()!r} under prefix {self._store.prefix!r} has ended: "
                "expected a new --rdzv-id for each run"
            ) from error
        # All agents take the first one's ID, so that restarted workers cannot read the addresses of an earlier round.
        round_id = rendezvous.store.compare_set("rootcast_round_id", "", uuid.uuid4().hex).decode()
        self._agent_store.set(self.get_run_id(), f"{self._store.prefix}workers/{round_id}/")
        return rendezvous

    def get_backend(self) -> str:
        return "rootcast"

    @property
    def use_agent_store(self) -> bool:
        return self._handler.use_agent_store

    def is_closed(self) -> bool:
        return self._handler.is_closed()

    def set_closed(self) -> None:
        self._handler.set_closed()

    def num_nodes_waiting(self) -> int:
        return self._handler.num_nodes_waiting()

    def get_run_id(self) -> str:
        return self._handler.get_run_id()

    def shutdown(self) -> bool:
        return self._handler.shutdown()


def get_handler_factory() -> Callable[[RendezvousParameters], RendezvousHandler]:
    return Handler
