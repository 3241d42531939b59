from google.protobuf.internal import containers as _containers
from google.protobuf.internal import enum_type_wrapper as _enum_type_wrapper
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from typing import ClassVar as _ClassVar, Iterable as _Iterable, Mapping as _Mapping, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class Event(_message.Message):
    __slots__ = ("type", "tags", "data", "id", "metadata", "amounts", "per_picked")
    class MetadataEntry(_message.Message):
        __slots__ = ("key", "value")
        KEY_FIELD_NUMBER: _ClassVar[int]
        VALUE_FIELD_NUMBER: _ClassVar[int]
        key: str
        value: str
        def __init__(self, key: _Optional[str] = ..., value: _Optional[str] = ...) -> None: ...
    class AmountsEntry(_message.Message):
        __slots__ = ("key", "value")
        KEY_FIELD_NUMBER: _ClassVar[int]
        VALUE_FIELD_NUMBER: _ClassVar[int]
        key: str
        value: int
        def __init__(self, key: _Optional[str] = ..., value: _Optional[int] = ...) -> None: ...
    TYPE_FIELD_NUMBER: _ClassVar[int]
    TAGS_FIELD_NUMBER: _ClassVar[int]
    DATA_FIELD_NUMBER: _ClassVar[int]
    ID_FIELD_NUMBER: _ClassVar[int]
    METADATA_FIELD_NUMBER: _ClassVar[int]
    AMOUNTS_FIELD_NUMBER: _ClassVar[int]
    PER_PICKED_FIELD_NUMBER: _ClassVar[int]
    type: str
    tags: _containers.RepeatedScalarFieldContainer[str]
    data: bytes
    id: str
    metadata: _containers.ScalarMap[str, str]
    amounts: _containers.ScalarMap[str, int]
    per_picked: bool
    def __init__(self, type: _Optional[str] = ..., tags: _Optional[_Iterable[str]] = ..., data: _Optional[bytes] = ..., id: _Optional[str] = ..., metadata: _Optional[_Mapping[str, str]] = ..., amounts: _Optional[_Mapping[str, int]] = ..., per_picked: bool = ...) -> None: ...

class StoredEvent(_message.Message):
    __slots__ = ("position", "timestamp_millis", "event", "append_continues", "writer")
    POSITION_FIELD_NUMBER: _ClassVar[int]
    TIMESTAMP_MILLIS_FIELD_NUMBER: _ClassVar[int]
    EVENT_FIELD_NUMBER: _ClassVar[int]
    APPEND_CONTINUES_FIELD_NUMBER: _ClassVar[int]
    WRITER_FIELD_NUMBER: _ClassVar[int]
    position: int
    timestamp_millis: int
    event: Event
    append_continues: bool
    writer: str
    def __init__(self, position: _Optional[int] = ..., timestamp_millis: _Optional[int] = ..., event: _Optional[_Union[Event, _Mapping]] = ..., append_continues: bool = ..., writer: _Optional[str] = ...) -> None: ...

class EventBlock(_message.Message):
    __slots__ = ("first_position", "count", "skipped", "timestamp_millis", "plain_bytes", "content")
    FIRST_POSITION_FIELD_NUMBER: _ClassVar[int]
    COUNT_FIELD_NUMBER: _ClassVar[int]
    SKIPPED_FIELD_NUMBER: _ClassVar[int]
    TIMESTAMP_MILLIS_FIELD_NUMBER: _ClassVar[int]
    PLAIN_BYTES_FIELD_NUMBER: _ClassVar[int]
    CONTENT_FIELD_NUMBER: _ClassVar[int]
    first_position: int
    count: int
    skipped: int
    timestamp_millis: int
    plain_bytes: int
    content: bytes
    def __init__(self, first_position: _Optional[int] = ..., count: _Optional[int] = ..., skipped: _Optional[int] = ..., timestamp_millis: _Optional[int] = ..., plain_bytes: _Optional[int] = ..., content: _Optional[bytes] = ...) -> None: ...

class BlockContent(_message.Message):
    __slots__ = ("events", "timestamps_millis", "events_to_come", "writers")
    EVENTS_FIELD_NUMBER: _ClassVar[int]
    TIMESTAMPS_MILLIS_FIELD_NUMBER: _ClassVar[int]
    EVENTS_TO_COME_FIELD_NUMBER: _ClassVar[int]
    WRITERS_FIELD_NUMBER: _ClassVar[int]
    events: _containers.RepeatedCompositeFieldContainer[Event]
    timestamps_millis: _containers.RepeatedScalarFieldContainer[int]
    events_to_come: _containers.RepeatedScalarFieldContainer[int]
    writers: _containers.RepeatedScalarFieldContainer[str]
    def __init__(self, events: _Optional[_Iterable[_Union[Event, _Mapping]]] = ..., timestamps_millis: _Optional[_Iterable[int]] = ..., events_to_come: _Optional[_Iterable[int]] = ..., writers: _Optional[_Iterable[str]] = ...) -> None: ...

class Query(_message.Message):
    __slots__ = ("items",)
    ITEMS_FIELD_NUMBER: _ClassVar[int]
    items: _containers.RepeatedCompositeFieldContainer[QueryItem]
    def __init__(self, items: _Optional[_Iterable[_Union[QueryItem, _Mapping]]] = ...) -> None: ...

class QueryItem(_message.Message):
    __slots__ = ("types", "tags")
    TYPES_FIELD_NUMBER: _ClassVar[int]
    TAGS_FIELD_NUMBER: _ClassVar[int]
    types: _containers.RepeatedScalarFieldContainer[str]
    tags: _containers.RepeatedScalarFieldContainer[str]
    def __init__(self, types: _Optional[_Iterable[str]] = ..., tags: _Optional[_Iterable[str]] = ...) -> None: ...

class Clause(_message.Message):
    __slots__ = ("query", "after", "tolerate")
    QUERY_FIELD_NUMBER: _ClassVar[int]
    AFTER_FIELD_NUMBER: _ClassVar[int]
    TOLERATE_FIELD_NUMBER: _ClassVar[int]
    query: Query
    after: int
    tolerate: int
    def __init__(self, query: _Optional[_Union[Query, _Mapping]] = ..., after: _Optional[int] = ..., tolerate: _Optional[int] = ...) -> None: ...

class Limit(_message.Message):
    __slots__ = ("taken", "returned", "at_most", "sum")
    TAKEN_FIELD_NUMBER: _ClassVar[int]
    RETURNED_FIELD_NUMBER: _ClassVar[int]
    AT_MOST_FIELD_NUMBER: _ClassVar[int]
    SUM_FIELD_NUMBER: _ClassVar[int]
    taken: Query
    returned: Query
    at_most: int
    sum: bool
    def __init__(self, taken: _Optional[_Union[Query, _Mapping]] = ..., returned: _Optional[_Union[Query, _Mapping]] = ..., at_most: _Optional[int] = ..., sum: bool = ...) -> None: ...

class Append(_message.Message):
    __slots__ = ("events", "condition", "key", "wants_missed", "limits", "never_sent", "not_after_millis", "follow_up", "ack", "pick")
    EVENTS_FIELD_NUMBER: _ClassVar[int]
    CONDITION_FIELD_NUMBER: _ClassVar[int]
    KEY_FIELD_NUMBER: _ClassVar[int]
    WANTS_MISSED_FIELD_NUMBER: _ClassVar[int]
    LIMITS_FIELD_NUMBER: _ClassVar[int]
    NEVER_SENT_FIELD_NUMBER: _ClassVar[int]
    NOT_AFTER_MILLIS_FIELD_NUMBER: _ClassVar[int]
    FOLLOW_UP_FIELD_NUMBER: _ClassVar[int]
    ACK_FIELD_NUMBER: _ClassVar[int]
    PICK_FIELD_NUMBER: _ClassVar[int]
    events: _containers.RepeatedCompositeFieldContainer[Event]
    condition: _containers.RepeatedCompositeFieldContainer[Clause]
    key: str
    wants_missed: bool
    limits: _containers.RepeatedCompositeFieldContainer[Limit]
    never_sent: bool
    not_after_millis: int
    follow_up: FollowUp
    ack: Ack
    pick: Pick
    def __init__(self, events: _Optional[_Iterable[_Union[Event, _Mapping]]] = ..., condition: _Optional[_Iterable[_Union[Clause, _Mapping]]] = ..., key: _Optional[str] = ..., wants_missed: bool = ..., limits: _Optional[_Iterable[_Union[Limit, _Mapping]]] = ..., never_sent: bool = ..., not_after_millis: _Optional[int] = ..., follow_up: _Optional[_Union[FollowUp, _Mapping]] = ..., ack: _Optional[_Union[Ack, _Mapping]] = ..., pick: _Optional[_Union[Pick, _Mapping]] = ...) -> None: ...

class Pick(_message.Message):
    __slots__ = ("pools", "count")
    POOLS_FIELD_NUMBER: _ClassVar[int]
    COUNT_FIELD_NUMBER: _ClassVar[int]
    pools: _containers.RepeatedScalarFieldContainer[str]
    count: int
    def __init__(self, pools: _Optional[_Iterable[str]] = ..., count: _Optional[int] = ...) -> None: ...

class FollowUp(_message.Message):
    __slots__ = ("events", "unless", "after_millis")
    EVENTS_FIELD_NUMBER: _ClassVar[int]
    UNLESS_FIELD_NUMBER: _ClassVar[int]
    AFTER_MILLIS_FIELD_NUMBER: _ClassVar[int]
    events: _containers.RepeatedCompositeFieldContainer[Event]
    unless: Query
    after_millis: int
    def __init__(self, events: _Optional[_Iterable[_Union[Event, _Mapping]]] = ..., unless: _Optional[_Union[Query, _Mapping]] = ..., after_millis: _Optional[int] = ...) -> None: ...

class Ack(_message.Message):
    __slots__ = ("consumer", "receipt")
    CONSUMER_FIELD_NUMBER: _ClassVar[int]
    RECEIPT_FIELD_NUMBER: _ClassVar[int]
    consumer: str
    receipt: str
    def __init__(self, consumer: _Optional[str] = ..., receipt: _Optional[str] = ...) -> None: ...

class Abandon(_message.Message):
    __slots__ = ("key",)
    KEY_FIELD_NUMBER: _ClassVar[int]
    key: str
    def __init__(self, key: _Optional[str] = ...) -> None: ...

class Group(_message.Message):
    __slots__ = ("shared", "members")
    SHARED_FIELD_NUMBER: _ClassVar[int]
    MEMBERS_FIELD_NUMBER: _ClassVar[int]
    shared: _containers.RepeatedCompositeFieldContainer[Clause]
    members: _containers.RepeatedCompositeFieldContainer[Append]
    def __init__(self, shared: _Optional[_Iterable[_Union[Clause, _Mapping]]] = ..., members: _Optional[_Iterable[_Union[Append, _Mapping]]] = ...) -> None: ...

class AppendResult(_message.Message):
    __slots__ = ("committed", "conflict", "refused", "unknown", "invalid", "declined", "key", "applied_term")
    COMMITTED_FIELD_NUMBER: _ClassVar[int]
    CONFLICT_FIELD_NUMBER: _ClassVar[int]
    REFUSED_FIELD_NUMBER: _ClassVar[int]
    UNKNOWN_FIELD_NUMBER: _ClassVar[int]
    INVALID_FIELD_NUMBER: _ClassVar[int]
    DECLINED_FIELD_NUMBER: _ClassVar[int]
    KEY_FIELD_NUMBER: _ClassVar[int]
    APPLIED_TERM_FIELD_NUMBER: _ClassVar[int]
    committed: Committed
    conflict: Conflict
    refused: Refused
    unknown: Unknown
    invalid: Invalid
    declined: Declined
    key: str
    applied_term: int
    def __init__(self, committed: _Optional[_Union[Committed, _Mapping]] = ..., conflict: _Optional[_Union[Conflict, _Mapping]] = ..., refused: _Optional[_Union[Refused, _Mapping]] = ..., unknown: _Optional[_Union[Unknown, _Mapping]] = ..., invalid: _Optional[_Union[Invalid, _Mapping]] = ..., declined: _Optional[_Union[Declined, _Mapping]] = ..., key: _Optional[str] = ..., applied_term: _Optional[int] = ...) -> None: ...

class GroupResult(_message.Message):
    __slots__ = ("results",)
    RESULTS_FIELD_NUMBER: _ClassVar[int]
    results: _containers.RepeatedCompositeFieldContainer[AppendResult]
    def __init__(self, results: _Optional[_Iterable[_Union[AppendResult, _Mapping]]] = ...) -> None: ...

class Committed(_message.Message):
    __slots__ = ("first", "last", "duplicate", "picked")
    FIRST_FIELD_NUMBER: _ClassVar[int]
    LAST_FIELD_NUMBER: _ClassVar[int]
    DUPLICATE_FIELD_NUMBER: _ClassVar[int]
    PICKED_FIELD_NUMBER: _ClassVar[int]
    first: int
    last: int
    duplicate: bool
    picked: _containers.RepeatedScalarFieldContainer[str]
    def __init__(self, first: _Optional[int] = ..., last: _Optional[int] = ..., duplicate: bool = ..., picked: _Optional[_Iterable[str]] = ...) -> None: ...

class Conflict(_message.Message):
    __slots__ = ("broken_clause", "failed_member", "missed")
    BROKEN_CLAUSE_FIELD_NUMBER: _ClassVar[int]
    FAILED_MEMBER_FIELD_NUMBER: _ClassVar[int]
    MISSED_FIELD_NUMBER: _ClassVar[int]
    broken_clause: BrokenClause
    failed_member: int
    missed: Missed
    def __init__(self, broken_clause: _Optional[_Union[BrokenClause, _Mapping]] = ..., failed_member: _Optional[int] = ..., missed: _Optional[_Union[Missed, _Mapping]] = ...) -> None: ...

class BrokenClause(_message.Message):
    __slots__ = ("clause", "position")
    CLAUSE_FIELD_NUMBER: _ClassVar[int]
    POSITION_FIELD_NUMBER: _ClassVar[int]
    clause: int
    position: int
    def __init__(self, clause: _Optional[int] = ..., position: _Optional[int] = ...) -> None: ...

class Missed(_message.Message):
    __slots__ = ("events", "head", "truncated")
    EVENTS_FIELD_NUMBER: _ClassVar[int]
    HEAD_FIELD_NUMBER: _ClassVar[int]
    TRUNCATED_FIELD_NUMBER: _ClassVar[int]
    events: _containers.RepeatedCompositeFieldContainer[StoredEvent]
    head: int
    truncated: bool
    def __init__(self, events: _Optional[_Iterable[_Union[StoredEvent, _Mapping]]] = ..., head: _Optional[int] = ..., truncated: bool = ...) -> None: ...

class Declined(_message.Message):
    __slots__ = ("limit", "rule", "abandoned", "past_deadline", "stale_receipt", "none_fits", "unusable_pool", "tag", "balance", "at_most", "position", "duplicate", "missing_amount")
    LIMIT_FIELD_NUMBER: _ClassVar[int]
    RULE_FIELD_NUMBER: _ClassVar[int]
    ABANDONED_FIELD_NUMBER: _ClassVar[int]
    PAST_DEADLINE_FIELD_NUMBER: _ClassVar[int]
    STALE_RECEIPT_FIELD_NUMBER: _ClassVar[int]
    NONE_FITS_FIELD_NUMBER: _ClassVar[int]
    UNUSABLE_POOL_FIELD_NUMBER: _ClassVar[int]
    TAG_FIELD_NUMBER: _ClassVar[int]
    BALANCE_FIELD_NUMBER: _ClassVar[int]
    AT_MOST_FIELD_NUMBER: _ClassVar[int]
    POSITION_FIELD_NUMBER: _ClassVar[int]
    DUPLICATE_FIELD_NUMBER: _ClassVar[int]
    MISSING_AMOUNT_FIELD_NUMBER: _ClassVar[int]
    limit: int
    rule: str
    abandoned: bool
    past_deadline: PastDeadline
    stale_receipt: str
    none_fits: bool
    unusable_pool: UnusablePool
    tag: str
    balance: int
    at_most: int
    position: int
    duplicate: bool
    missing_amount: bool
    def __init__(self, limit: _Optional[int] = ..., rule: _Optional[str] = ..., abandoned: bool = ..., past_deadline: _Optional[_Union[PastDeadline, _Mapping]] = ..., stale_receipt: _Optional[str] = ..., none_fits: bool = ..., unusable_pool: _Optional[_Union[UnusablePool, _Mapping]] = ..., tag: _Optional[str] = ..., balance: _Optional[int] = ..., at_most: _Optional[int] = ..., position: _Optional[int] = ..., duplicate: bool = ..., missing_amount: bool = ...) -> None: ...

class UnusablePool(_message.Message):
    __slots__ = ("pool", "problem")
    class Problem(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
        __slots__ = ()
        UNKNOWN_POOL: _ClassVar[UnusablePool.Problem]
        ROWS_TOO_SHORT: _ClassVar[UnusablePool.Problem]
        RULE_NOT_IN_FORCE: _ClassVar[UnusablePool.Problem]
        TAG_NOT_COVERED: _ClassVar[UnusablePool.Problem]
        EVENTS_NOT_COUNTED: _ClassVar[UnusablePool.Problem]
    UNKNOWN_POOL: UnusablePool.Problem
    ROWS_TOO_SHORT: UnusablePool.Problem
    RULE_NOT_IN_FORCE: UnusablePool.Problem
    TAG_NOT_COVERED: UnusablePool.Problem
    EVENTS_NOT_COUNTED: UnusablePool.Problem
    POOL_FIELD_NUMBER: _ClassVar[int]
    PROBLEM_FIELD_NUMBER: _ClassVar[int]
    pool: str
    problem: UnusablePool.Problem
    def __init__(self, pool: _Optional[str] = ..., problem: _Optional[_Union[UnusablePool.Problem, str]] = ...) -> None: ...

class PastDeadline(_message.Message):
    __slots__ = ("not_after_millis", "timestamp_millis")
    NOT_AFTER_MILLIS_FIELD_NUMBER: _ClassVar[int]
    TIMESTAMP_MILLIS_FIELD_NUMBER: _ClassVar[int]
    not_after_millis: int
    timestamp_millis: int
    def __init__(self, not_after_millis: _Optional[int] = ..., timestamp_millis: _Optional[int] = ...) -> None: ...

class Refused(_message.Message):
    __slots__ = ("reason", "retry_after_millis")
    REASON_FIELD_NUMBER: _ClassVar[int]
    RETRY_AFTER_MILLIS_FIELD_NUMBER: _ClassVar[int]
    reason: str
    retry_after_millis: int
    def __init__(self, reason: _Optional[str] = ..., retry_after_millis: _Optional[int] = ...) -> None: ...

class Unknown(_message.Message):
    __slots__ = ("reason",)
    REASON_FIELD_NUMBER: _ClassVar[int]
    reason: str
    def __init__(self, reason: _Optional[str] = ...) -> None: ...

class Invalid(_message.Message):
    __slots__ = ("kind", "field", "message")
    class Kind(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
        __slots__ = ()
        MALFORMED: _ClassVar[Invalid.Kind]
        TOO_LARGE: _ClassVar[Invalid.Kind]
        KEY_REUSED: _ClassVar[Invalid.Kind]
        BEYOND_HEAD: _ClassVar[Invalid.Kind]
        OTHER_HISTORY: _ClassVar[Invalid.Kind]
        UNAUTHENTICATED: _ClassVar[Invalid.Kind]
        FORBIDDEN: _ClassVar[Invalid.Kind]
    MALFORMED: Invalid.Kind
    TOO_LARGE: Invalid.Kind
    KEY_REUSED: Invalid.Kind
    BEYOND_HEAD: Invalid.Kind
    OTHER_HISTORY: Invalid.Kind
    UNAUTHENTICATED: Invalid.Kind
    FORBIDDEN: Invalid.Kind
    KIND_FIELD_NUMBER: _ClassVar[int]
    FIELD_FIELD_NUMBER: _ClassVar[int]
    MESSAGE_FIELD_NUMBER: _ClassVar[int]
    kind: Invalid.Kind
    field: str
    message: str
    def __init__(self, kind: _Optional[_Union[Invalid.Kind, str]] = ..., field: _Optional[str] = ..., message: _Optional[str] = ...) -> None: ...

class Selection(_message.Message):
    __slots__ = ("query", "after", "before", "mode", "limit", "since_millis", "until_millis")
    class Mode(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
        __slots__ = ()
        FORWARDS: _ClassVar[Selection.Mode]
        BACKWARDS: _ClassVar[Selection.Mode]
        COUNT: _ClassVar[Selection.Mode]
        NEWEST: _ClassVar[Selection.Mode]
        SUM: _ClassVar[Selection.Mode]
    FORWARDS: Selection.Mode
    BACKWARDS: Selection.Mode
    COUNT: Selection.Mode
    NEWEST: Selection.Mode
    SUM: Selection.Mode
    QUERY_FIELD_NUMBER: _ClassVar[int]
    AFTER_FIELD_NUMBER: _ClassVar[int]
    BEFORE_FIELD_NUMBER: _ClassVar[int]
    MODE_FIELD_NUMBER: _ClassVar[int]
    LIMIT_FIELD_NUMBER: _ClassVar[int]
    SINCE_MILLIS_FIELD_NUMBER: _ClassVar[int]
    UNTIL_MILLIS_FIELD_NUMBER: _ClassVar[int]
    query: Query
    after: int
    before: int
    mode: Selection.Mode
    limit: int
    since_millis: int
    until_millis: int
    def __init__(self, query: _Optional[_Union[Query, _Mapping]] = ..., after: _Optional[int] = ..., before: _Optional[int] = ..., mode: _Optional[_Union[Selection.Mode, str]] = ..., limit: _Optional[int] = ..., since_millis: _Optional[int] = ..., until_millis: _Optional[int] = ...) -> None: ...

class Read(_message.Message):
    __slots__ = ("selections", "at_least")
    SELECTIONS_FIELD_NUMBER: _ClassVar[int]
    AT_LEAST_FIELD_NUMBER: _ClassVar[int]
    selections: _containers.RepeatedCompositeFieldContainer[Selection]
    at_least: int
    def __init__(self, selections: _Optional[_Iterable[_Union[Selection, _Mapping]]] = ..., at_least: _Optional[int] = ...) -> None: ...

class ReadResult(_message.Message):
    __slots__ = ("head", "matches", "applied_term")
    HEAD_FIELD_NUMBER: _ClassVar[int]
    MATCHES_FIELD_NUMBER: _ClassVar[int]
    APPLIED_TERM_FIELD_NUMBER: _ClassVar[int]
    head: int
    matches: _containers.RepeatedCompositeFieldContainer[Matches]
    applied_term: int
    def __init__(self, head: _Optional[int] = ..., matches: _Optional[_Iterable[_Union[Matches, _Mapping]]] = ..., applied_term: _Optional[int] = ...) -> None: ...

class Matches(_message.Message):
    __slots__ = ("events", "count", "truncated", "newest", "blocks", "sum")
    EVENTS_FIELD_NUMBER: _ClassVar[int]
    COUNT_FIELD_NUMBER: _ClassVar[int]
    TRUNCATED_FIELD_NUMBER: _ClassVar[int]
    NEWEST_FIELD_NUMBER: _ClassVar[int]
    BLOCKS_FIELD_NUMBER: _ClassVar[int]
    SUM_FIELD_NUMBER: _ClassVar[int]
    events: _containers.RepeatedCompositeFieldContainer[StoredEvent]
    count: int
    truncated: bool
    newest: Newest
    blocks: _containers.RepeatedCompositeFieldContainer[EventBlock]
    sum: str
    def __init__(self, events: _Optional[_Iterable[_Union[StoredEvent, _Mapping]]] = ..., count: _Optional[int] = ..., truncated: bool = ..., newest: _Optional[_Union[Newest, _Mapping]] = ..., blocks: _Optional[_Iterable[_Union[EventBlock, _Mapping]]] = ..., sum: _Optional[str] = ...) -> None: ...

class Newest(_message.Message):
    __slots__ = ("position", "type")
    POSITION_FIELD_NUMBER: _ClassVar[int]
    TYPE_FIELD_NUMBER: _ClassVar[int]
    position: int
    type: str
    def __init__(self, position: _Optional[int] = ..., type: _Optional[str] = ...) -> None: ...

class LookUp(_message.Message):
    __slots__ = ("key", "at_least")
    KEY_FIELD_NUMBER: _ClassVar[int]
    AT_LEAST_FIELD_NUMBER: _ClassVar[int]
    key: str
    at_least: int
    def __init__(self, key: _Optional[str] = ..., at_least: _Optional[int] = ...) -> None: ...

class KeyLookup(_message.Message):
    __slots__ = ("head", "committed", "declined", "applied_term")
    HEAD_FIELD_NUMBER: _ClassVar[int]
    COMMITTED_FIELD_NUMBER: _ClassVar[int]
    DECLINED_FIELD_NUMBER: _ClassVar[int]
    APPLIED_TERM_FIELD_NUMBER: _ClassVar[int]
    head: int
    committed: Committed
    declined: Declined
    applied_term: int
    def __init__(self, head: _Optional[int] = ..., committed: _Optional[_Union[Committed, _Mapping]] = ..., declined: _Optional[_Union[Declined, _Mapping]] = ..., applied_term: _Optional[int] = ...) -> None: ...

class ScanRequest(_message.Message):
    __slots__ = ("selection", "at_least", "history")
    SELECTION_FIELD_NUMBER: _ClassVar[int]
    AT_LEAST_FIELD_NUMBER: _ClassVar[int]
    HISTORY_FIELD_NUMBER: _ClassVar[int]
    selection: Selection
    at_least: int
    history: str
    def __init__(self, selection: _Optional[_Union[Selection, _Mapping]] = ..., at_least: _Optional[int] = ..., history: _Optional[str] = ...) -> None: ...

class Page(_message.Message):
    __slots__ = ("head", "matches", "history", "searched_to", "applied_term")
    HEAD_FIELD_NUMBER: _ClassVar[int]
    MATCHES_FIELD_NUMBER: _ClassVar[int]
    HISTORY_FIELD_NUMBER: _ClassVar[int]
    SEARCHED_TO_FIELD_NUMBER: _ClassVar[int]
    APPLIED_TERM_FIELD_NUMBER: _ClassVar[int]
    head: int
    matches: Matches
    history: str
    searched_to: int
    applied_term: int
    def __init__(self, head: _Optional[int] = ..., matches: _Optional[_Union[Matches, _Mapping]] = ..., history: _Optional[str] = ..., searched_to: _Optional[int] = ..., applied_term: _Optional[int] = ...) -> None: ...

class SubscribeRequest(_message.Message):
    __slots__ = ("query", "after", "history", "since_millis")
    QUERY_FIELD_NUMBER: _ClassVar[int]
    AFTER_FIELD_NUMBER: _ClassVar[int]
    HISTORY_FIELD_NUMBER: _ClassVar[int]
    SINCE_MILLIS_FIELD_NUMBER: _ClassVar[int]
    query: Query
    after: int
    history: str
    since_millis: int
    def __init__(self, query: _Optional[_Union[Query, _Mapping]] = ..., after: _Optional[int] = ..., history: _Optional[str] = ..., since_millis: _Optional[int] = ...) -> None: ...

class Delivery(_message.Message):
    __slots__ = ("events", "through", "history", "blocks", "applied_term")
    EVENTS_FIELD_NUMBER: _ClassVar[int]
    THROUGH_FIELD_NUMBER: _ClassVar[int]
    HISTORY_FIELD_NUMBER: _ClassVar[int]
    BLOCKS_FIELD_NUMBER: _ClassVar[int]
    APPLIED_TERM_FIELD_NUMBER: _ClassVar[int]
    events: _containers.RepeatedCompositeFieldContainer[StoredEvent]
    through: int
    history: str
    blocks: _containers.RepeatedCompositeFieldContainer[EventBlock]
    applied_term: int
    def __init__(self, events: _Optional[_Iterable[_Union[StoredEvent, _Mapping]]] = ..., through: _Optional[int] = ..., history: _Optional[str] = ..., blocks: _Optional[_Iterable[_Union[EventBlock, _Mapping]]] = ..., applied_term: _Optional[int] = ...) -> None: ...

class Rule(_message.Message):
    __slots__ = ("name", "tag", "tag_prefix", "taken", "returned", "at_most", "sum")
    NAME_FIELD_NUMBER: _ClassVar[int]
    TAG_FIELD_NUMBER: _ClassVar[int]
    TAG_PREFIX_FIELD_NUMBER: _ClassVar[int]
    TAKEN_FIELD_NUMBER: _ClassVar[int]
    RETURNED_FIELD_NUMBER: _ClassVar[int]
    AT_MOST_FIELD_NUMBER: _ClassVar[int]
    SUM_FIELD_NUMBER: _ClassVar[int]
    name: str
    tag: str
    tag_prefix: str
    taken: _containers.RepeatedScalarFieldContainer[str]
    returned: _containers.RepeatedScalarFieldContainer[str]
    at_most: int
    sum: bool
    def __init__(self, name: _Optional[str] = ..., tag: _Optional[str] = ..., tag_prefix: _Optional[str] = ..., taken: _Optional[_Iterable[str]] = ..., returned: _Optional[_Iterable[str]] = ..., at_most: _Optional[int] = ..., sum: bool = ...) -> None: ...

class ListRulesRequest(_message.Message):
    __slots__ = ("after", "at_least")
    AFTER_FIELD_NUMBER: _ClassVar[int]
    AT_LEAST_FIELD_NUMBER: _ClassVar[int]
    after: str
    at_least: int
    def __init__(self, after: _Optional[str] = ..., at_least: _Optional[int] = ...) -> None: ...

class RuleList(_message.Message):
    __slots__ = ("head", "rules", "truncated")
    HEAD_FIELD_NUMBER: _ClassVar[int]
    RULES_FIELD_NUMBER: _ClassVar[int]
    TRUNCATED_FIELD_NUMBER: _ClassVar[int]
    head: int
    rules: _containers.RepeatedCompositeFieldContainer[Rule]
    truncated: bool
    def __init__(self, head: _Optional[int] = ..., rules: _Optional[_Iterable[_Union[Rule, _Mapping]]] = ..., truncated: bool = ...) -> None: ...

class BalancesRequest(_message.Message):
    __slots__ = ("rule", "prefix", "types", "at_least", "history", "resume")
    RULE_FIELD_NUMBER: _ClassVar[int]
    PREFIX_FIELD_NUMBER: _ClassVar[int]
    TYPES_FIELD_NUMBER: _ClassVar[int]
    AT_LEAST_FIELD_NUMBER: _ClassVar[int]
    HISTORY_FIELD_NUMBER: _ClassVar[int]
    RESUME_FIELD_NUMBER: _ClassVar[int]
    rule: str
    prefix: str
    types: _containers.RepeatedScalarFieldContainer[str]
    at_least: int
    history: str
    resume: BalanceBookmark
    def __init__(self, rule: _Optional[str] = ..., prefix: _Optional[str] = ..., types: _Optional[_Iterable[str]] = ..., at_least: _Optional[int] = ..., history: _Optional[str] = ..., resume: _Optional[_Union[BalanceBookmark, _Mapping]] = ...) -> None: ...

class BalanceBookmark(_message.Message):
    __slots__ = ("head", "rule", "after_tag")
    HEAD_FIELD_NUMBER: _ClassVar[int]
    RULE_FIELD_NUMBER: _ClassVar[int]
    AFTER_TAG_FIELD_NUMBER: _ClassVar[int]
    head: int
    rule: Rule
    after_tag: str
    def __init__(self, head: _Optional[int] = ..., rule: _Optional[_Union[Rule, _Mapping]] = ..., after_tag: _Optional[str] = ...) -> None: ...

class BalancePage(_message.Message):
    __slots__ = ("head", "rule", "history", "tags", "balances", "positions", "types", "type_names", "large_balances", "last", "applied_term")
    class LargeBalancesEntry(_message.Message):
        __slots__ = ("key", "value")
        KEY_FIELD_NUMBER: _ClassVar[int]
        VALUE_FIELD_NUMBER: _ClassVar[int]
        key: int
        value: str
        def __init__(self, key: _Optional[int] = ..., value: _Optional[str] = ...) -> None: ...
    HEAD_FIELD_NUMBER: _ClassVar[int]
    RULE_FIELD_NUMBER: _ClassVar[int]
    HISTORY_FIELD_NUMBER: _ClassVar[int]
    TAGS_FIELD_NUMBER: _ClassVar[int]
    BALANCES_FIELD_NUMBER: _ClassVar[int]
    POSITIONS_FIELD_NUMBER: _ClassVar[int]
    TYPES_FIELD_NUMBER: _ClassVar[int]
    TYPE_NAMES_FIELD_NUMBER: _ClassVar[int]
    LARGE_BALANCES_FIELD_NUMBER: _ClassVar[int]
    LAST_FIELD_NUMBER: _ClassVar[int]
    APPLIED_TERM_FIELD_NUMBER: _ClassVar[int]
    head: int
    rule: Rule
    history: str
    tags: _containers.RepeatedScalarFieldContainer[str]
    balances: _containers.RepeatedScalarFieldContainer[int]
    positions: _containers.RepeatedScalarFieldContainer[int]
    types: _containers.RepeatedScalarFieldContainer[int]
    type_names: _containers.RepeatedScalarFieldContainer[str]
    large_balances: _containers.ScalarMap[int, str]
    last: bool
    applied_term: int
    def __init__(self, head: _Optional[int] = ..., rule: _Optional[_Union[Rule, _Mapping]] = ..., history: _Optional[str] = ..., tags: _Optional[_Iterable[str]] = ..., balances: _Optional[_Iterable[int]] = ..., positions: _Optional[_Iterable[int]] = ..., types: _Optional[_Iterable[int]] = ..., type_names: _Optional[_Iterable[str]] = ..., large_balances: _Optional[_Mapping[int, str]] = ..., last: bool = ..., applied_term: _Optional[int] = ...) -> None: ...

class Pool(_message.Message):
    __slots__ = ("name", "rule", "rows")
    NAME_FIELD_NUMBER: _ClassVar[int]
    RULE_FIELD_NUMBER: _ClassVar[int]
    ROWS_FIELD_NUMBER: _ClassVar[int]
    name: str
    rule: str
    rows: _containers.RepeatedCompositeFieldContainer[PoolRow]
    def __init__(self, name: _Optional[str] = ..., rule: _Optional[str] = ..., rows: _Optional[_Iterable[_Union[PoolRow, _Mapping]]] = ...) -> None: ...

class PoolRow(_message.Message):
    __slots__ = ("tags",)
    TAGS_FIELD_NUMBER: _ClassVar[int]
    tags: _containers.RepeatedScalarFieldContainer[str]
    def __init__(self, tags: _Optional[_Iterable[str]] = ...) -> None: ...

class GetPoolRequest(_message.Message):
    __slots__ = ("name", "at_least")
    NAME_FIELD_NUMBER: _ClassVar[int]
    AT_LEAST_FIELD_NUMBER: _ClassVar[int]
    name: str
    at_least: int
    def __init__(self, name: _Optional[str] = ..., at_least: _Optional[int] = ...) -> None: ...

class PoolLookup(_message.Message):
    __slots__ = ("head", "pool")
    HEAD_FIELD_NUMBER: _ClassVar[int]
    POOL_FIELD_NUMBER: _ClassVar[int]
    head: int
    pool: Pool
    def __init__(self, head: _Optional[int] = ..., pool: _Optional[_Union[Pool, _Mapping]] = ...) -> None: ...

class ViewReport(_message.Message):
    __slots__ = ("name", "version", "state", "position", "lag_events", "lag_millis", "instances", "parked", "problem")
    class State(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
        __slots__ = ()
        LIVE: _ClassVar[ViewReport.State]
        BUILDING: _ClassVar[ViewReport.State]
        STOPPED: _ClassVar[ViewReport.State]
    LIVE: ViewReport.State
    BUILDING: ViewReport.State
    STOPPED: ViewReport.State
    NAME_FIELD_NUMBER: _ClassVar[int]
    VERSION_FIELD_NUMBER: _ClassVar[int]
    STATE_FIELD_NUMBER: _ClassVar[int]
    POSITION_FIELD_NUMBER: _ClassVar[int]
    LAG_EVENTS_FIELD_NUMBER: _ClassVar[int]
    LAG_MILLIS_FIELD_NUMBER: _ClassVar[int]
    INSTANCES_FIELD_NUMBER: _ClassVar[int]
    PARKED_FIELD_NUMBER: _ClassVar[int]
    PROBLEM_FIELD_NUMBER: _ClassVar[int]
    name: str
    version: int
    state: ViewReport.State
    position: int
    lag_events: int
    lag_millis: int
    instances: int
    parked: int
    problem: str
    def __init__(self, name: _Optional[str] = ..., version: _Optional[int] = ..., state: _Optional[_Union[ViewReport.State, str]] = ..., position: _Optional[int] = ..., lag_events: _Optional[int] = ..., lag_millis: _Optional[int] = ..., instances: _Optional[int] = ..., parked: _Optional[int] = ..., problem: _Optional[str] = ...) -> None: ...

class ViewReported(_message.Message):
    __slots__ = ()
    def __init__(self) -> None: ...

class Requests(_message.Message):
    __slots__ = ("requests", "history")
    REQUESTS_FIELD_NUMBER: _ClassVar[int]
    HISTORY_FIELD_NUMBER: _ClassVar[int]
    requests: _containers.RepeatedCompositeFieldContainer[Request]
    history: str
    def __init__(self, requests: _Optional[_Iterable[_Union[Request, _Mapping]]] = ..., history: _Optional[str] = ...) -> None: ...

class Request(_message.Message):
    __slots__ = ("id", "timeout_millis", "append", "group", "read", "look_up", "abandon", "order")
    ID_FIELD_NUMBER: _ClassVar[int]
    TIMEOUT_MILLIS_FIELD_NUMBER: _ClassVar[int]
    APPEND_FIELD_NUMBER: _ClassVar[int]
    GROUP_FIELD_NUMBER: _ClassVar[int]
    READ_FIELD_NUMBER: _ClassVar[int]
    LOOK_UP_FIELD_NUMBER: _ClassVar[int]
    ABANDON_FIELD_NUMBER: _ClassVar[int]
    ORDER_FIELD_NUMBER: _ClassVar[int]
    id: int
    timeout_millis: int
    append: Append
    group: Group
    read: Read
    look_up: LookUp
    abandon: Abandon
    order: bytes
    def __init__(self, id: _Optional[int] = ..., timeout_millis: _Optional[int] = ..., append: _Optional[_Union[Append, _Mapping]] = ..., group: _Optional[_Union[Group, _Mapping]] = ..., read: _Optional[_Union[Read, _Mapping]] = ..., look_up: _Optional[_Union[LookUp, _Mapping]] = ..., abandon: _Optional[_Union[Abandon, _Mapping]] = ..., order: _Optional[bytes] = ...) -> None: ...

class Replies(_message.Message):
    __slots__ = ("replies", "history", "leader", "pong", "members_changed", "keeps_order", "applied_term")
    REPLIES_FIELD_NUMBER: _ClassVar[int]
    HISTORY_FIELD_NUMBER: _ClassVar[int]
    LEADER_FIELD_NUMBER: _ClassVar[int]
    PONG_FIELD_NUMBER: _ClassVar[int]
    MEMBERS_CHANGED_FIELD_NUMBER: _ClassVar[int]
    KEEPS_ORDER_FIELD_NUMBER: _ClassVar[int]
    APPLIED_TERM_FIELD_NUMBER: _ClassVar[int]
    replies: _containers.RepeatedCompositeFieldContainer[Reply]
    history: str
    leader: Leader
    pong: Pong
    members_changed: bool
    keeps_order: bool
    applied_term: int
    def __init__(self, replies: _Optional[_Iterable[_Union[Reply, _Mapping]]] = ..., history: _Optional[str] = ..., leader: _Optional[_Union[Leader, _Mapping]] = ..., pong: _Optional[_Union[Pong, _Mapping]] = ..., members_changed: bool = ..., keeps_order: bool = ..., applied_term: _Optional[int] = ...) -> None: ...

class Pong(_message.Message):
    __slots__ = ("ready", "is_leader", "term")
    READY_FIELD_NUMBER: _ClassVar[int]
    IS_LEADER_FIELD_NUMBER: _ClassVar[int]
    TERM_FIELD_NUMBER: _ClassVar[int]
    ready: bool
    is_leader: bool
    term: int
    def __init__(self, ready: bool = ..., is_leader: bool = ..., term: _Optional[int] = ...) -> None: ...

class Leader(_message.Message):
    __slots__ = ("id", "grpc_address")
    ID_FIELD_NUMBER: _ClassVar[int]
    GRPC_ADDRESS_FIELD_NUMBER: _ClassVar[int]
    id: str
    grpc_address: str
    def __init__(self, id: _Optional[str] = ..., grpc_address: _Optional[str] = ...) -> None: ...

class Reply(_message.Message):
    __slots__ = ("id", "append", "group", "read", "look_up", "refused", "invalid")
    ID_FIELD_NUMBER: _ClassVar[int]
    APPEND_FIELD_NUMBER: _ClassVar[int]
    GROUP_FIELD_NUMBER: _ClassVar[int]
    READ_FIELD_NUMBER: _ClassVar[int]
    LOOK_UP_FIELD_NUMBER: _ClassVar[int]
    REFUSED_FIELD_NUMBER: _ClassVar[int]
    INVALID_FIELD_NUMBER: _ClassVar[int]
    id: int
    append: AppendResult
    group: GroupResult
    read: ReadResult
    look_up: KeyLookup
    refused: Refused
    invalid: Invalid
    def __init__(self, id: _Optional[int] = ..., append: _Optional[_Union[AppendResult, _Mapping]] = ..., group: _Optional[_Union[GroupResult, _Mapping]] = ..., read: _Optional[_Union[ReadResult, _Mapping]] = ..., look_up: _Optional[_Union[KeyLookup, _Mapping]] = ..., refused: _Optional[_Union[Refused, _Mapping]] = ..., invalid: _Optional[_Union[Invalid, _Mapping]] = ...) -> None: ...
