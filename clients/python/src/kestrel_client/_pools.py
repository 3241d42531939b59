"""The pools that appends pick from, for the blocking and the asyncio client."""

from __future__ import annotations

from collections.abc import Iterable
from dataclasses import dataclass

from . import _calls, _wire
from ._cluster import Cluster
from ._errors import Invalid, Refused, Unknown
from ._lineage import Lineage
from ._model import text
from ._proto import admin_pb2
from ._proto import store_pb2 as pb
from ._steps import Budget, Steps
from ._workers import Run, RunAsync


@dataclass(frozen=True, init=False)
class Pool:
    """Rows of tags, best first. Tags that follow each other are neighbours. `rule` says when one is taken."""

    name: str
    rule: str
    rows: tuple[tuple[str, ...], ...]

    def __init__(self, name: str, rule: str, rows: Iterable[Iterable[str]]) -> None:
        vars(self).update(name=text("name", name), rule=text("rule", rule), rows=tuple(map(_row, rows)))


def _row(tags: Iterable[str]) -> tuple[str, ...]:
    if isinstance(tags, str):
        raise TypeError('rows must hold lists of tags, as in [["seat:A1", "seat:A2"]]')
    return tuple(text("a tag", tag) for tag in tags)


class PoolCalls:
    """What the two clients share."""

    def __init__(self, cluster: Cluster, timeout: float) -> None:
        self._cluster = cluster
        self._timeout = timeout

    def set(self, pool: Pool, key: str | None) -> Steps[int]:
        wired = pb.Pool(name=pool.name, rule=pool.rule, rows=[pb.PoolRow(tags=row) for row in pool.rows])
        # gRPC itself would cut this one off, which looks like a fault of the network.
        if wired.ByteSize() > _wire.MAX_MESSAGE_BYTES:
            raise Invalid("TOO_LARGE", "rows", "a pool may hold at most 8 MiB; split it")
        return self._change(admin_pb2.PoolChange(key=_wire.key(key), set=wired))

    def remove(self, name: str, key: str | None) -> Steps[int]:
        return self._change(admin_pb2.PoolChange(key=_wire.key(key), remove=text("name", name)))

    def get(self, name: str) -> Steps[Pool | None]:
        request, admit = pb.GetPoolRequest(name=text("name", name)), self._cluster.pin.admit_call
        found, _ = yield from _calls.repeat(
            self._cluster, "Admin/GetPool", request, pb.PoolLookup, Budget(self._timeout), admit, lambda a: (a.head, 0)
        )
        if not found.HasField("pool"):
            return None
        return Pool(found.pool.name, found.pool.rule, (row.tags for row in found.pool.rows))

    def _change(self, change: admin_pb2.PoolChange) -> Steps[int]:
        sent = 0

        def admit() -> Lineage:
            nonlocal sent
            lineage = self._cluster.pin.admit_call()
            sent += 1
            return lineage

        try:
            changed, lineage = yield from _calls.repeat(
                self._cluster,
                "Admin/ChangePool",
                change,
                admin_pb2.PoolChanged,
                Budget(self._timeout),
                admit,
                lambda a: (a.position, 0),
            )
        except (Refused, Invalid) as failure:
            # An Invalid answers only the last attempt.
            if sent > isinstance(failure, Invalid):
                raise Unknown(change.key, str(failure)) from failure
            raise
        return lineage.cursors.hand_out(changed.position)


class Pools:
    """A change needs a token that may set rules, and returns the position after which it holds.

    After an `Unknown`, make the same change with its `key`. Until then it could undo a later one.
    """

    def __init__(self, calls: PoolCalls, run: Run) -> None:
        self._calls = calls
        self._run = run

    def set(self, pool: Pool, *, key: str | None = None) -> int:
        """In place of any pool of the same name."""
        return self._run(self._calls.set(pool, key))

    def remove(self, name: str, *, key: str | None = None) -> int:
        """It is no error if there is no such pool."""
        return self._run(self._calls.remove(name, key))

    def get(self, name: str) -> Pool | None:
        """By a fresh read."""
        return self._run(self._calls.get(name))


class AsyncPools:
    """`Pools` for asyncio, with the same methods."""

    def __init__(self, calls: PoolCalls, run: RunAsync) -> None:
        self._calls = calls
        self._run = run

    async def set(self, pool: Pool, *, key: str | None = None) -> int:
        return await self._run(self._calls.set(pool, key))

    async def remove(self, name: str, *, key: str | None = None) -> int:
        return await self._run(self._calls.remove(name, key))

    async def get(self, name: str) -> Pool | None:
        return await self._run(self._calls.get(name))
