from google.protobuf import struct_pb2 as _struct_pb2
from . import store_pb2 as _store_pb2
from google.protobuf.internal import containers as _containers
from google.protobuf.internal import enum_type_wrapper as _enum_type_wrapper
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from typing import ClassVar as _ClassVar, Iterable as _Iterable, Mapping as _Mapping, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class ConfirmClockRequest(_message.Message):
    __slots__ = ()
    def __init__(self) -> None: ...

class TopRequest(_message.Message):
    __slots__ = ()
    def __init__(self) -> None: ...

class TopReport(_message.Message):
    __slots__ = ("tokens", "tags", "nodes", "silent")
    class Token(_message.Message):
        __slots__ = ("name", "appends_per_second", "bytes_per_second", "reads_per_second")
        NAME_FIELD_NUMBER: _ClassVar[int]
        APPENDS_PER_SECOND_FIELD_NUMBER: _ClassVar[int]
        BYTES_PER_SECOND_FIELD_NUMBER: _ClassVar[int]
        READS_PER_SECOND_FIELD_NUMBER: _ClassVar[int]
        name: str
        appends_per_second: int
        bytes_per_second: int
        reads_per_second: int
        def __init__(self, name: _Optional[str] = ..., appends_per_second: _Optional[int] = ..., bytes_per_second: _Optional[int] = ..., reads_per_second: _Optional[int] = ...) -> None: ...
    class Tag(_message.Message):
        __slots__ = ("tag", "events_per_second", "reads_per_second")
        TAG_FIELD_NUMBER: _ClassVar[int]
        EVENTS_PER_SECOND_FIELD_NUMBER: _ClassVar[int]
        READS_PER_SECOND_FIELD_NUMBER: _ClassVar[int]
        tag: str
        events_per_second: int
        reads_per_second: int
        def __init__(self, tag: _Optional[str] = ..., events_per_second: _Optional[int] = ..., reads_per_second: _Optional[int] = ...) -> None: ...
    TOKENS_FIELD_NUMBER: _ClassVar[int]
    TAGS_FIELD_NUMBER: _ClassVar[int]
    NODES_FIELD_NUMBER: _ClassVar[int]
    SILENT_FIELD_NUMBER: _ClassVar[int]
    tokens: _containers.RepeatedCompositeFieldContainer[TopReport.Token]
    tags: _containers.RepeatedCompositeFieldContainer[TopReport.Tag]
    nodes: _containers.RepeatedScalarFieldContainer[str]
    silent: _containers.RepeatedScalarFieldContainer[str]
    def __init__(self, tokens: _Optional[_Iterable[_Union[TopReport.Token, _Mapping]]] = ..., tags: _Optional[_Iterable[_Union[TopReport.Tag, _Mapping]]] = ..., nodes: _Optional[_Iterable[str]] = ..., silent: _Optional[_Iterable[str]] = ...) -> None: ...

class StatusRequest(_message.Message):
    __slots__ = ()
    def __init__(self) -> None: ...

class NodeStatus(_message.Message):
    __slots__ = ("node", "role", "ready", "leader", "head", "term", "history", "waiting_for", "members", "details", "ancestors")
    class Role(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
        __slots__ = ()
        FOLLOWER: _ClassVar[NodeStatus.Role]
        LEADER: _ClassVar[NodeStatus.Role]
        CANDIDATE: _ClassVar[NodeStatus.Role]
        REPLICA: _ClassVar[NodeStatus.Role]
    FOLLOWER: NodeStatus.Role
    LEADER: NodeStatus.Role
    CANDIDATE: NodeStatus.Role
    REPLICA: NodeStatus.Role
    NODE_FIELD_NUMBER: _ClassVar[int]
    ROLE_FIELD_NUMBER: _ClassVar[int]
    READY_FIELD_NUMBER: _ClassVar[int]
    LEADER_FIELD_NUMBER: _ClassVar[int]
    HEAD_FIELD_NUMBER: _ClassVar[int]
    TERM_FIELD_NUMBER: _ClassVar[int]
    HISTORY_FIELD_NUMBER: _ClassVar[int]
    WAITING_FOR_FIELD_NUMBER: _ClassVar[int]
    MEMBERS_FIELD_NUMBER: _ClassVar[int]
    DETAILS_FIELD_NUMBER: _ClassVar[int]
    ANCESTORS_FIELD_NUMBER: _ClassVar[int]
    node: str
    role: NodeStatus.Role
    ready: bool
    leader: str
    head: int
    term: int
    history: str
    waiting_for: str
    members: _containers.RepeatedCompositeFieldContainer[Member]
    details: _struct_pb2.Struct
    ancestors: _containers.RepeatedCompositeFieldContainer[Ancestor]
    def __init__(self, node: _Optional[str] = ..., role: _Optional[_Union[NodeStatus.Role, str]] = ..., ready: bool = ..., leader: _Optional[str] = ..., head: _Optional[int] = ..., term: _Optional[int] = ..., history: _Optional[str] = ..., waiting_for: _Optional[str] = ..., members: _Optional[_Iterable[_Union[Member, _Mapping]]] = ..., details: _Optional[_Union[_struct_pb2.Struct, _Mapping]] = ..., ancestors: _Optional[_Iterable[_Union[Ancestor, _Mapping]]] = ...) -> None: ...

class Ancestor(_message.Message):
    __slots__ = ("history", "cause", "fork", "shared_through", "followers", "same_cluster", "terms", "forgotten")
    class Cause(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
        __slots__ = ()
        RESTORE: _ClassVar[Ancestor.Cause]
        VOUCH: _ClassVar[Ancestor.Cause]
        ACCEPTED_LOSS: _ClassVar[Ancestor.Cause]
    RESTORE: Ancestor.Cause
    VOUCH: Ancestor.Cause
    ACCEPTED_LOSS: Ancestor.Cause
    class Followers(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
        __slots__ = ()
        NOBODY: _ClassVar[Ancestor.Followers]
        READERS: _ClassVar[Ancestor.Followers]
        EVERYONE: _ClassVar[Ancestor.Followers]
    NOBODY: Ancestor.Followers
    READERS: Ancestor.Followers
    EVERYONE: Ancestor.Followers
    class ForkPoint(_message.Message):
        __slots__ = ("entry", "position", "hash")
        ENTRY_FIELD_NUMBER: _ClassVar[int]
        POSITION_FIELD_NUMBER: _ClassVar[int]
        HASH_FIELD_NUMBER: _ClassVar[int]
        entry: int
        position: int
        hash: str
        def __init__(self, entry: _Optional[int] = ..., position: _Optional[int] = ..., hash: _Optional[str] = ...) -> None: ...
    class TermEnd(_message.Message):
        __slots__ = ("term", "position")
        TERM_FIELD_NUMBER: _ClassVar[int]
        POSITION_FIELD_NUMBER: _ClassVar[int]
        term: int
        position: int
        def __init__(self, term: _Optional[int] = ..., position: _Optional[int] = ...) -> None: ...
    HISTORY_FIELD_NUMBER: _ClassVar[int]
    CAUSE_FIELD_NUMBER: _ClassVar[int]
    FORK_FIELD_NUMBER: _ClassVar[int]
    SHARED_THROUGH_FIELD_NUMBER: _ClassVar[int]
    FOLLOWERS_FIELD_NUMBER: _ClassVar[int]
    SAME_CLUSTER_FIELD_NUMBER: _ClassVar[int]
    TERMS_FIELD_NUMBER: _ClassVar[int]
    FORGOTTEN_FIELD_NUMBER: _ClassVar[int]
    history: str
    cause: Ancestor.Cause
    fork: Ancestor.ForkPoint
    shared_through: int
    followers: Ancestor.Followers
    same_cluster: bool
    terms: _containers.RepeatedCompositeFieldContainer[Ancestor.TermEnd]
    forgotten: bool
    def __init__(self, history: _Optional[str] = ..., cause: _Optional[_Union[Ancestor.Cause, str]] = ..., fork: _Optional[_Union[Ancestor.ForkPoint, _Mapping]] = ..., shared_through: _Optional[int] = ..., followers: _Optional[_Union[Ancestor.Followers, str]] = ..., same_cluster: bool = ..., terms: _Optional[_Iterable[_Union[Ancestor.TermEnd, _Mapping]]] = ..., forgotten: bool = ...) -> None: ...

class Member(_message.Message):
    __slots__ = ("id", "peer_address", "grpc_address", "http_address", "voter", "zone")
    ID_FIELD_NUMBER: _ClassVar[int]
    PEER_ADDRESS_FIELD_NUMBER: _ClassVar[int]
    GRPC_ADDRESS_FIELD_NUMBER: _ClassVar[int]
    HTTP_ADDRESS_FIELD_NUMBER: _ClassVar[int]
    VOTER_FIELD_NUMBER: _ClassVar[int]
    ZONE_FIELD_NUMBER: _ClassVar[int]
    id: str
    peer_address: str
    grpc_address: str
    http_address: str
    voter: bool
    zone: str
    def __init__(self, id: _Optional[str] = ..., peer_address: _Optional[str] = ..., grpc_address: _Optional[str] = ..., http_address: _Optional[str] = ..., voter: bool = ..., zone: _Optional[str] = ...) -> None: ...

class InitRequest(_message.Message):
    __slots__ = ()
    def __init__(self) -> None: ...

class Founded(_message.Message):
    __slots__ = ("history",)
    HISTORY_FIELD_NUMBER: _ClassVar[int]
    history: str
    def __init__(self, history: _Optional[str] = ...) -> None: ...

class AddVoterRequest(_message.Message):
    __slots__ = ("id", "peer_address")
    ID_FIELD_NUMBER: _ClassVar[int]
    PEER_ADDRESS_FIELD_NUMBER: _ClassVar[int]
    id: str
    peer_address: str
    def __init__(self, id: _Optional[str] = ..., peer_address: _Optional[str] = ...) -> None: ...

class ReplaceVoterRequest(_message.Message):
    __slots__ = ("replaced", "id", "peer_address")
    REPLACED_FIELD_NUMBER: _ClassVar[int]
    ID_FIELD_NUMBER: _ClassVar[int]
    PEER_ADDRESS_FIELD_NUMBER: _ClassVar[int]
    replaced: str
    id: str
    peer_address: str
    def __init__(self, replaced: _Optional[str] = ..., id: _Optional[str] = ..., peer_address: _Optional[str] = ...) -> None: ...

class RemoveVoterRequest(_message.Message):
    __slots__ = ("id",)
    ID_FIELD_NUMBER: _ClassVar[int]
    id: str
    def __init__(self, id: _Optional[str] = ...) -> None: ...

class DeclareEmptiedRequest(_message.Message):
    __slots__ = ("id",)
    ID_FIELD_NUMBER: _ClassVar[int]
    id: str
    def __init__(self, id: _Optional[str] = ...) -> None: ...

class TransferLeaderRequest(_message.Message):
    __slots__ = ("id",)
    ID_FIELD_NUMBER: _ClassVar[int]
    id: str
    def __init__(self, id: _Optional[str] = ...) -> None: ...

class VouchRequest(_message.Message):
    __slots__ = ("accept_loss", "all", "parent_dead")
    ACCEPT_LOSS_FIELD_NUMBER: _ClassVar[int]
    ALL_FIELD_NUMBER: _ClassVar[int]
    PARENT_DEAD_FIELD_NUMBER: _ClassVar[int]
    accept_loss: bool
    all: bool
    parent_dead: bool
    def __init__(self, accept_loss: bool = ..., all: bool = ..., parent_dead: bool = ...) -> None: ...

class VerifyRequest(_message.Message):
    __slots__ = ()
    def __init__(self) -> None: ...

class Verification(_message.Message):
    __slots__ = ("node", "head", "hash", "agreed", "bytes_read", "repaired", "problems")
    NODE_FIELD_NUMBER: _ClassVar[int]
    HEAD_FIELD_NUMBER: _ClassVar[int]
    HASH_FIELD_NUMBER: _ClassVar[int]
    AGREED_FIELD_NUMBER: _ClassVar[int]
    BYTES_READ_FIELD_NUMBER: _ClassVar[int]
    REPAIRED_FIELD_NUMBER: _ClassVar[int]
    PROBLEMS_FIELD_NUMBER: _ClassVar[int]
    node: str
    head: int
    hash: str
    agreed: bool
    bytes_read: int
    repaired: _containers.RepeatedScalarFieldContainer[str]
    problems: _containers.RepeatedScalarFieldContainer[str]
    def __init__(self, node: _Optional[str] = ..., head: _Optional[int] = ..., hash: _Optional[str] = ..., agreed: bool = ..., bytes_read: _Optional[int] = ..., repaired: _Optional[_Iterable[str]] = ..., problems: _Optional[_Iterable[str]] = ...) -> None: ...

class BatchesRequest(_message.Message):
    __slots__ = ("history", "after", "fresh")
    HISTORY_FIELD_NUMBER: _ClassVar[int]
    AFTER_FIELD_NUMBER: _ClassVar[int]
    FRESH_FIELD_NUMBER: _ClassVar[int]
    history: str
    after: bytes
    fresh: bool
    def __init__(self, history: _Optional[str] = ..., after: _Optional[bytes] = ..., fresh: bool = ...) -> None: ...

class BatchPage(_message.Message):
    __slots__ = ("batches", "head_hash", "lineage")
    BATCHES_FIELD_NUMBER: _ClassVar[int]
    HEAD_HASH_FIELD_NUMBER: _ClassVar[int]
    LINEAGE_FIELD_NUMBER: _ClassVar[int]
    batches: _containers.RepeatedScalarFieldContainer[bytes]
    head_hash: str
    lineage: bytes
    def __init__(self, batches: _Optional[_Iterable[bytes]] = ..., head_hash: _Optional[str] = ..., lineage: _Optional[bytes] = ...) -> None: ...

class RuleChange(_message.Message):
    __slots__ = ("set", "remove", "key", "force")
    SET_FIELD_NUMBER: _ClassVar[int]
    REMOVE_FIELD_NUMBER: _ClassVar[int]
    KEY_FIELD_NUMBER: _ClassVar[int]
    FORCE_FIELD_NUMBER: _ClassVar[int]
    set: _store_pb2.Rule
    remove: str
    key: str
    force: bool
    def __init__(self, set: _Optional[_Union[_store_pb2.Rule, _Mapping]] = ..., remove: _Optional[str] = ..., key: _Optional[str] = ..., force: bool = ...) -> None: ...

class RuleChanged(_message.Message):
    __slots__ = ("position",)
    POSITION_FIELD_NUMBER: _ClassVar[int]
    position: int
    def __init__(self, position: _Optional[int] = ...) -> None: ...

class PoolChange(_message.Message):
    __slots__ = ("key", "remove", "set")
    KEY_FIELD_NUMBER: _ClassVar[int]
    REMOVE_FIELD_NUMBER: _ClassVar[int]
    SET_FIELD_NUMBER: _ClassVar[int]
    key: str
    remove: str
    set: _store_pb2.Pool
    def __init__(self, key: _Optional[str] = ..., remove: _Optional[str] = ..., set: _Optional[_Union[_store_pb2.Pool, _Mapping]] = ...) -> None: ...

class PoolChanged(_message.Message):
    __slots__ = ("position",)
    POSITION_FIELD_NUMBER: _ClassVar[int]
    position: int
    def __init__(self, position: _Optional[int] = ...) -> None: ...

class CheckRuleRequest(_message.Message):
    __slots__ = ("rule", "after")
    RULE_FIELD_NUMBER: _ClassVar[int]
    AFTER_FIELD_NUMBER: _ClassVar[int]
    rule: _store_pb2.Rule
    after: str
    def __init__(self, rule: _Optional[_Union[_store_pb2.Rule, _Mapping]] = ..., after: _Optional[str] = ...) -> None: ...

class RuleViolations(_message.Message):
    __slots__ = ("head", "violations", "checked", "resume_after", "follow_ups")
    class Violation(_message.Message):
        __slots__ = ("tag", "balance", "missing_amounts", "missing_at")
        TAG_FIELD_NUMBER: _ClassVar[int]
        BALANCE_FIELD_NUMBER: _ClassVar[int]
        MISSING_AMOUNTS_FIELD_NUMBER: _ClassVar[int]
        MISSING_AT_FIELD_NUMBER: _ClassVar[int]
        tag: str
        balance: int
        missing_amounts: int
        missing_at: _containers.RepeatedScalarFieldContainer[int]
        def __init__(self, tag: _Optional[str] = ..., balance: _Optional[int] = ..., missing_amounts: _Optional[int] = ..., missing_at: _Optional[_Iterable[int]] = ...) -> None: ...
    class AtRisk(_message.Message):
        __slots__ = ("position", "reason")
        POSITION_FIELD_NUMBER: _ClassVar[int]
        REASON_FIELD_NUMBER: _ClassVar[int]
        position: int
        reason: str
        def __init__(self, position: _Optional[int] = ..., reason: _Optional[str] = ...) -> None: ...
    HEAD_FIELD_NUMBER: _ClassVar[int]
    VIOLATIONS_FIELD_NUMBER: _ClassVar[int]
    CHECKED_FIELD_NUMBER: _ClassVar[int]
    RESUME_AFTER_FIELD_NUMBER: _ClassVar[int]
    FOLLOW_UPS_FIELD_NUMBER: _ClassVar[int]
    head: int
    violations: _containers.RepeatedCompositeFieldContainer[RuleViolations.Violation]
    checked: int
    resume_after: str
    follow_ups: _containers.RepeatedCompositeFieldContainer[RuleViolations.AtRisk]
    def __init__(self, head: _Optional[int] = ..., violations: _Optional[_Iterable[_Union[RuleViolations.Violation, _Mapping]]] = ..., checked: _Optional[int] = ..., resume_after: _Optional[str] = ..., follow_ups: _Optional[_Iterable[_Union[RuleViolations.AtRisk, _Mapping]]] = ...) -> None: ...

class ListDeclinedFollowUpsRequest(_message.Message):
    __slots__ = ("after",)
    AFTER_FIELD_NUMBER: _ClassVar[int]
    after: int
    def __init__(self, after: _Optional[int] = ...) -> None: ...

class DeclinedFollowUps(_message.Message):
    __slots__ = ("follow_ups", "unsettled", "unlisted")
    class Entry(_message.Message):
        __slots__ = ("position", "due_millis", "reason", "types", "tags")
        POSITION_FIELD_NUMBER: _ClassVar[int]
        DUE_MILLIS_FIELD_NUMBER: _ClassVar[int]
        REASON_FIELD_NUMBER: _ClassVar[int]
        TYPES_FIELD_NUMBER: _ClassVar[int]
        TAGS_FIELD_NUMBER: _ClassVar[int]
        position: int
        due_millis: int
        reason: str
        types: _containers.RepeatedScalarFieldContainer[str]
        tags: _containers.RepeatedScalarFieldContainer[str]
        def __init__(self, position: _Optional[int] = ..., due_millis: _Optional[int] = ..., reason: _Optional[str] = ..., types: _Optional[_Iterable[str]] = ..., tags: _Optional[_Iterable[str]] = ...) -> None: ...
    FOLLOW_UPS_FIELD_NUMBER: _ClassVar[int]
    UNSETTLED_FIELD_NUMBER: _ClassVar[int]
    UNLISTED_FIELD_NUMBER: _ClassVar[int]
    follow_ups: _containers.RepeatedCompositeFieldContainer[DeclinedFollowUps.Entry]
    unsettled: int
    unlisted: int
    def __init__(self, follow_ups: _Optional[_Iterable[_Union[DeclinedFollowUps.Entry, _Mapping]]] = ..., unsettled: _Optional[int] = ..., unlisted: _Optional[int] = ...) -> None: ...

class RetryFollowUpRequest(_message.Message):
    __slots__ = ("position", "force")
    POSITION_FIELD_NUMBER: _ClassVar[int]
    FORCE_FIELD_NUMBER: _ClassVar[int]
    position: int
    force: bool
    def __init__(self, position: _Optional[int] = ..., force: bool = ...) -> None: ...

class DismissFollowUpRequest(_message.Message):
    __slots__ = ("position",)
    POSITION_FIELD_NUMBER: _ClassVar[int]
    position: int
    def __init__(self, position: _Optional[int] = ...) -> None: ...

class Settlement(_message.Message):
    __slots__ = ("outcome", "duplicate", "explanation", "later")
    class Outcome(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
        __slots__ = ()
        UNSPECIFIED: _ClassVar[Settlement.Outcome]
        COMMITTED: _ClassVar[Settlement.Outcome]
        DROPPED: _ClassVar[Settlement.Outcome]
        DISMISSED: _ClassVar[Settlement.Outcome]
        DECLINED: _ClassVar[Settlement.Outcome]
        OVERTAKEN: _ClassVar[Settlement.Outcome]
    UNSPECIFIED: Settlement.Outcome
    COMMITTED: Settlement.Outcome
    DROPPED: Settlement.Outcome
    DISMISSED: Settlement.Outcome
    DECLINED: Settlement.Outcome
    OVERTAKEN: Settlement.Outcome
    class LaterEvent(_message.Message):
        __slots__ = ("position", "type")
        POSITION_FIELD_NUMBER: _ClassVar[int]
        TYPE_FIELD_NUMBER: _ClassVar[int]
        position: int
        type: str
        def __init__(self, position: _Optional[int] = ..., type: _Optional[str] = ...) -> None: ...
    class LaterEvents(_message.Message):
        __slots__ = ("tag", "count", "latest")
        TAG_FIELD_NUMBER: _ClassVar[int]
        COUNT_FIELD_NUMBER: _ClassVar[int]
        LATEST_FIELD_NUMBER: _ClassVar[int]
        tag: str
        count: int
        latest: _containers.RepeatedCompositeFieldContainer[Settlement.LaterEvent]
        def __init__(self, tag: _Optional[str] = ..., count: _Optional[int] = ..., latest: _Optional[_Iterable[_Union[Settlement.LaterEvent, _Mapping]]] = ...) -> None: ...
    OUTCOME_FIELD_NUMBER: _ClassVar[int]
    DUPLICATE_FIELD_NUMBER: _ClassVar[int]
    EXPLANATION_FIELD_NUMBER: _ClassVar[int]
    LATER_FIELD_NUMBER: _ClassVar[int]
    outcome: Settlement.Outcome
    duplicate: bool
    explanation: str
    later: _containers.RepeatedCompositeFieldContainer[Settlement.LaterEvents]
    def __init__(self, outcome: _Optional[_Union[Settlement.Outcome, str]] = ..., duplicate: bool = ..., explanation: _Optional[str] = ..., later: _Optional[_Iterable[_Union[Settlement.LaterEvents, _Mapping]]] = ...) -> None: ...

class Done(_message.Message):
    __slots__ = ()
    def __init__(self) -> None: ...
