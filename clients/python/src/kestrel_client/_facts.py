"""What a decision needs to know."""

from __future__ import annotations

from collections.abc import Callable, Iterable, Mapping
from dataclasses import dataclass
from typing import Any, Generic, TypeAlias, TypeVar

from . import _wire
from ._cursors import UNFORKED, Cursors
from ._model import Event, Limit, Newest, Query
from ._proto import store_pb2 as pb

T = TypeVar("T")
U = TypeVar("U")


@dataclass(frozen=True, eq=False)
class Fact(Generic[T]):
    """Something drawn from the events that match one query. Make one with a static method, such as `exists`.

    The decision's append commits only if no further event has matched that query, so the fact is still true then.
    """

    _selection: pb.Selection
    _meaning: Callable[[pb.Matches, Cursors], T]

    @staticmethod
    def exists(query: Query) -> Fact[bool]:
        """Whether any event matches."""
        return Fact.latest(query).map(lambda event: event is not None)

    @staticmethod
    def newest(query: Query) -> Fact[Newest | None]:
        """The type and position of the newest match. The index has them, so on a long log it beats `latest`."""
        return Fact(pb.Selection(query=_wire.query(query), mode=pb.Selection.NEWEST), _wire.newest)

    @staticmethod
    def count(query: Query) -> Fact[int]:
        """How many events match. It reads none of them."""
        return Fact(pb.Selection(query=_wire.query(query), mode=pb.Selection.COUNT), lambda found, _: found.count)

    @staticmethod
    def sum(query: Query) -> Fact[int]:
        """The sum of the amounts that the matches give the query's one tag. It reads none of them."""
        return Fact(pb.Selection(query=_wire.query(query), mode=pb.Selection.SUM), lambda found, _: int(found.sum or 0))

    @staticmethod
    def latest(query: Query) -> Fact[Event | None]:
        """The newest matching event. It costs the same however long the history is."""
        newest = pb.Selection(query=_wire.query(query), mode=pb.Selection.BACKWARDS, limit=1)
        return Fact(newest, lambda found, _: _wire.event(found.events[0]) if found.events else None)

    @staticmethod
    def events(query: Query) -> Fact[list[Event]]:
        """Every matching event, oldest first."""
        return Fact(pb.Selection(query=_wire.query(query)), lambda found, _: [_wire.event(e) for e in found.events])

    def map(self, conversion: Callable[[T], U]) -> Fact[U]:
        """The same fact in another form, such as state folded from its events."""
        return Fact(self._selection, lambda found, cursors: conversion(self._meaning(found, cursors)))


class Facts:
    """The values of a decision's facts, all as of one position: `facts[sold]`."""

    def __init__(self, found: Mapping[Fact[Any], pb.Matches], cursors: Cursors = UNFORKED) -> None:
        self._found = found
        self._cursors = cursors

    def __getitem__(self, fact: Fact[T]) -> T:
        if fact not in self._found:
            raise KeyError("this fact is not among those given to decide")
        return fact._meaning(self._found[fact], self._cursors)


Logic: TypeAlias = Callable[[Facts], Event | Iterable[Event]]
Limits: TypeAlias = Iterable[Limit] | Callable[[Facts], Iterable[Limit]]
