"""Every answer but Committed is an exception, so that none can be mistaken for a success."""

from dataclasses import dataclass
from datetime import datetime

from ._cursors import cursor_of


class KestrelError(Exception):
    """The base of this package's exceptions."""


@dataclass(eq=False)
class Conflict(KestrelError):
    """The event at `position` breaks this clause, counted from 0. No copy of the request can ever commit."""

    clause: int
    position: int

    @property
    def cursor(self) -> int:
        """Of `position`. Store this number, since no restore or vouch gives it to another event."""
        return cursor_of(self.position)

    def __str__(self) -> str:
        return f"the event at position {self.position} breaks clause {self.clause} of the condition"


@dataclass(eq=False)
class Declined(KestrelError):
    """It would break a `limit`, counted from 0, or a `rule`, or it came after `not_after`. Else its key was abandoned.

    This is final for the key. Whatever is sent with it later is Declined as a `duplicate`, with this same reason.
    `at_most` is None for a rule with no upper bound. `missing_amount` says that an event lacks one that the rule sums.
    `stale_receipt` says that the cause is none of these, but that its `ack` had ended. That leaves the key open.
    A pick is declined as `none_fits` if no row had room, or with a `pool` and its `problem`, such as "unknown_pool".
    """

    limit: int | None
    rule: str | None
    tag: str
    balance: int
    at_most: int | None
    position: int
    duplicate: bool
    missing_amount: bool = False
    not_after: datetime | None = None
    stale_receipt: bool = False
    none_fits: bool = False
    pool: str | None = None
    problem: str | None = None

    @property
    def cursor(self) -> int:
        """Of `position`. Store this number, since no restore or vouch gives it to another event."""
        return cursor_of(self.position)

    def __str__(self) -> str:
        if self.stale_receipt:
            return "its receipt has ended; the message is settled, or will be delivered again"
        if self.none_fits:
            return f"no row had so many free neighbours at position {self.position}"
        if self.pool is not None:
            return f"pool {self.pool!r} cannot serve the pick: {self.problem}"
        if self.not_after is not None:
            return f"its deadline was {self.not_after.isoformat()}"
        if self.missing_amount:
            return f"rule {self.rule!r} sums amounts, and an event has none for {self.tag}"
        if self.limit is None and self.rule is None:
            return f"the key was abandoned at position {self.position}"
        cause = f"limit {self.limit}" if self.rule is None else f"rule {self.rule!r}"
        subject = f"the balance of {self.tag}" if self.tag else "its balance"
        bounds = "at 0 or more" if self.at_most is None else f"between 0 and {self.at_most}"
        return f"{cause} keeps {subject} {bounds}, and it was {self.balance}"


class Rejected(KestrelError):
    """A decision's own "no". Raise it, or a subclass, in the function given to `decide`, which first makes it final."""


class Refused(KestrelError):
    """Time ran out, and nothing that this call sent can commit. It says nothing of earlier calls with the same key."""


@dataclass(eq=False)
class Unknown(KestrelError):
    """It may or may not commit. Make the same call with this `key` to settle it, or abandon the key."""

    key: str
    reason: str

    def __str__(self) -> str:
        return f"the outcome for key {self.key!r} is unknown: {self.reason}"


@dataclass(eq=False)
class Invalid(KestrelError):
    """The request is wrong, and `message` says how to fix `field`.

    `kind` is MALFORMED, TOO_LARGE, KEY_REUSED, BEYOND_HEAD, OTHER_HISTORY, UNAUTHENTICATED or FORBIDDEN.
    """

    kind: str
    field: str
    message: str

    def __str__(self) -> str:
        return f"{self.field}: {self.message}" if self.field else self.message


class KeyReused(Invalid):
    """The key has committed other events. This call appended nothing."""
