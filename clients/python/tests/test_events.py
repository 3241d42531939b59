"""An event holds what it was given, or is refused as it is made."""

from datetime import timedelta
from email.message import Message
from typing import Any

import pytest

from kestrel_client import Client, Event, FollowUp


class _Repeating(dict[str, str]):
    """As the headers of a web framework."""

    def items(self) -> Any:
        return [("via", "a"), ("via", "b")]


@pytest.mark.parametrize(
    "fields",
    [
        {"data": None},
        {"data": {"price": 80}},
        {"data": 80},
        {"data": "half a pair \ud83d"},
        {"tags": ["seat:\ud83d"]},
        {"tags": [b"seat:A1"]},
        {"tags": [None]},
        {"id": 0},
        {"metadata": {"a": "1", b"a": "2"}},
        {"metadata": {1: "a"}},
        {"metadata": {"a": None}},
        {"metadata": {"a": "\ud83d"}},
        {"metadata": [("via", "a"), ("via", "b")]},
        {"metadata": _Repeating()},
        {"metadata": Message()},
    ],
    ids=ascii,
)
def test_what_could_not_be_stored_whole_is_refused(fields: dict[str, Any]) -> None:
    with pytest.raises((TypeError, ValueError)):
        Event("SeatSold", **fields)


def test_an_event_does_not_change_with_the_buffer_that_it_was_made_from() -> None:
    buffer: Any = bytearray(b"80")
    event = Event("SeatSold", data=buffer)
    buffer[0] = ord("9")
    assert event.data == b"80"


def test_a_tag_does_not_pass_for_the_query_of_a_follow_up() -> None:
    tag: Any = "seat:A1"
    with pytest.raises(TypeError, match="unless must be a Query"):
        FollowUp(Event("SeatReleased"), after=timedelta(minutes=5), unless=tag)


def test_empty_bytes_do_not_pass_for_a_key() -> None:
    key: Any = b""
    with Client("127.0.0.1:1", timeout=0.1) as client, pytest.raises(TypeError):
        client.append(Event("SeatSold"), key=key)
