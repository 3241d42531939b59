from . import store_pb2 as _store_pb2
from google.protobuf.internal import containers as _containers
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from typing import ClassVar as _ClassVar, Iterable as _Iterable, Mapping as _Mapping, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class Consumer(_message.Message):
    __slots__ = ("name", "query", "after", "order_by", "max_attempts", "ack_within_millis", "strict", "key")
    NAME_FIELD_NUMBER: _ClassVar[int]
    QUERY_FIELD_NUMBER: _ClassVar[int]
    AFTER_FIELD_NUMBER: _ClassVar[int]
    ORDER_BY_FIELD_NUMBER: _ClassVar[int]
    MAX_ATTEMPTS_FIELD_NUMBER: _ClassVar[int]
    ACK_WITHIN_MILLIS_FIELD_NUMBER: _ClassVar[int]
    STRICT_FIELD_NUMBER: _ClassVar[int]
    KEY_FIELD_NUMBER: _ClassVar[int]
    name: str
    query: _store_pb2.Query
    after: int
    order_by: str
    max_attempts: int
    ack_within_millis: int
    strict: bool
    key: str
    def __init__(self, name: _Optional[str] = ..., query: _Optional[_Union[_store_pb2.Query, _Mapping]] = ..., after: _Optional[int] = ..., order_by: _Optional[str] = ..., max_attempts: _Optional[int] = ..., ack_within_millis: _Optional[int] = ..., strict: bool = ..., key: _Optional[str] = ...) -> None: ...

class DeleteConsumerRequest(_message.Message):
    __slots__ = ("consumer", "key")
    CONSUMER_FIELD_NUMBER: _ClassVar[int]
    KEY_FIELD_NUMBER: _ClassVar[int]
    consumer: str
    key: str
    def __init__(self, consumer: _Optional[str] = ..., key: _Optional[str] = ...) -> None: ...

class ConsumerChanged(_message.Message):
    __slots__ = ("changed",)
    CHANGED_FIELD_NUMBER: _ClassVar[int]
    changed: bool
    def __init__(self, changed: bool = ...) -> None: ...

class ListConsumersRequest(_message.Message):
    __slots__ = ()
    def __init__(self) -> None: ...

class ConsumerList(_message.Message):
    __slots__ = ("consumers",)
    CONSUMERS_FIELD_NUMBER: _ClassVar[int]
    consumers: _containers.RepeatedCompositeFieldContainer[ConsumerStatus]
    def __init__(self, consumers: _Optional[_Iterable[_Union[ConsumerStatus, _Mapping]]] = ...) -> None: ...

class ConsumerStatus(_message.Message):
    __slots__ = ("consumer", "position", "lag_events", "lag_millis", "parked", "counting")
    CONSUMER_FIELD_NUMBER: _ClassVar[int]
    POSITION_FIELD_NUMBER: _ClassVar[int]
    LAG_EVENTS_FIELD_NUMBER: _ClassVar[int]
    LAG_MILLIS_FIELD_NUMBER: _ClassVar[int]
    PARKED_FIELD_NUMBER: _ClassVar[int]
    COUNTING_FIELD_NUMBER: _ClassVar[int]
    consumer: Consumer
    position: int
    lag_events: int
    lag_millis: int
    parked: int
    counting: bool
    def __init__(self, consumer: _Optional[_Union[Consumer, _Mapping]] = ..., position: _Optional[int] = ..., lag_events: _Optional[int] = ..., lag_millis: _Optional[int] = ..., parked: _Optional[int] = ..., counting: bool = ...) -> None: ...

class ReceiveRequest(_message.Message):
    __slots__ = ("consumer", "max", "wait_millis", "confirms", "worker")
    CONSUMER_FIELD_NUMBER: _ClassVar[int]
    MAX_FIELD_NUMBER: _ClassVar[int]
    WAIT_MILLIS_FIELD_NUMBER: _ClassVar[int]
    CONFIRMS_FIELD_NUMBER: _ClassVar[int]
    WORKER_FIELD_NUMBER: _ClassVar[int]
    consumer: str
    max: int
    wait_millis: int
    confirms: bool
    worker: str
    def __init__(self, consumer: _Optional[str] = ..., max: _Optional[int] = ..., wait_millis: _Optional[int] = ..., confirms: bool = ..., worker: _Optional[str] = ...) -> None: ...

class ConfirmRequest(_message.Message):
    __slots__ = ("consumer", "receipts", "worker", "echo")
    CONSUMER_FIELD_NUMBER: _ClassVar[int]
    RECEIPTS_FIELD_NUMBER: _ClassVar[int]
    WORKER_FIELD_NUMBER: _ClassVar[int]
    ECHO_FIELD_NUMBER: _ClassVar[int]
    consumer: str
    receipts: _containers.RepeatedScalarFieldContainer[str]
    worker: str
    echo: str
    def __init__(self, consumer: _Optional[str] = ..., receipts: _Optional[_Iterable[str]] = ..., worker: _Optional[str] = ..., echo: _Optional[str] = ...) -> None: ...

class Messages(_message.Message):
    __slots__ = ("messages", "order_by", "max_attempts", "ack_within_millis", "applied_term")
    MESSAGES_FIELD_NUMBER: _ClassVar[int]
    ORDER_BY_FIELD_NUMBER: _ClassVar[int]
    MAX_ATTEMPTS_FIELD_NUMBER: _ClassVar[int]
    ACK_WITHIN_MILLIS_FIELD_NUMBER: _ClassVar[int]
    APPLIED_TERM_FIELD_NUMBER: _ClassVar[int]
    messages: _containers.RepeatedCompositeFieldContainer[Message]
    order_by: str
    max_attempts: int
    ack_within_millis: int
    applied_term: int
    def __init__(self, messages: _Optional[_Iterable[_Union[Message, _Mapping]]] = ..., order_by: _Optional[str] = ..., max_attempts: _Optional[int] = ..., ack_within_millis: _Optional[int] = ..., applied_term: _Optional[int] = ...) -> None: ...

class Message(_message.Message):
    __slots__ = ("receipt", "attempt", "events")
    RECEIPT_FIELD_NUMBER: _ClassVar[int]
    ATTEMPT_FIELD_NUMBER: _ClassVar[int]
    EVENTS_FIELD_NUMBER: _ClassVar[int]
    receipt: str
    attempt: int
    events: _containers.RepeatedCompositeFieldContainer[_store_pb2.StoredEvent]
    def __init__(self, receipt: _Optional[str] = ..., attempt: _Optional[int] = ..., events: _Optional[_Iterable[_Union[_store_pb2.StoredEvent, _Mapping]]] = ...) -> None: ...

class AckRequest(_message.Message):
    __slots__ = ("consumer", "receipts")
    CONSUMER_FIELD_NUMBER: _ClassVar[int]
    RECEIPTS_FIELD_NUMBER: _ClassVar[int]
    consumer: str
    receipts: _containers.RepeatedScalarFieldContainer[str]
    def __init__(self, consumer: _Optional[str] = ..., receipts: _Optional[_Iterable[str]] = ...) -> None: ...

class NackRequest(_message.Message):
    __slots__ = ("consumer", "receipts", "error", "delay_millis", "unhandled")
    CONSUMER_FIELD_NUMBER: _ClassVar[int]
    RECEIPTS_FIELD_NUMBER: _ClassVar[int]
    ERROR_FIELD_NUMBER: _ClassVar[int]
    DELAY_MILLIS_FIELD_NUMBER: _ClassVar[int]
    UNHANDLED_FIELD_NUMBER: _ClassVar[int]
    consumer: str
    receipts: _containers.RepeatedScalarFieldContainer[str]
    error: str
    delay_millis: int
    unhandled: bool
    def __init__(self, consumer: _Optional[str] = ..., receipts: _Optional[_Iterable[str]] = ..., error: _Optional[str] = ..., delay_millis: _Optional[int] = ..., unhandled: bool = ...) -> None: ...

class Settled(_message.Message):
    __slots__ = ("stale", "echo")
    STALE_FIELD_NUMBER: _ClassVar[int]
    ECHO_FIELD_NUMBER: _ClassVar[int]
    stale: _containers.RepeatedScalarFieldContainer[str]
    echo: str
    def __init__(self, stale: _Optional[_Iterable[str]] = ..., echo: _Optional[str] = ...) -> None: ...

class ListParkedRequest(_message.Message):
    __slots__ = ("consumer", "after")
    CONSUMER_FIELD_NUMBER: _ClassVar[int]
    AFTER_FIELD_NUMBER: _ClassVar[int]
    consumer: str
    after: int
    def __init__(self, consumer: _Optional[str] = ..., after: _Optional[int] = ...) -> None: ...

class ParkedList(_message.Message):
    __slots__ = ("parked",)
    PARKED_FIELD_NUMBER: _ClassVar[int]
    parked: _containers.RepeatedCompositeFieldContainer[ParkedMessage]
    def __init__(self, parked: _Optional[_Iterable[_Union[ParkedMessage, _Mapping]]] = ...) -> None: ...

class ParkedMessage(_message.Message):
    __slots__ = ("position", "last", "attempts", "error")
    POSITION_FIELD_NUMBER: _ClassVar[int]
    LAST_FIELD_NUMBER: _ClassVar[int]
    ATTEMPTS_FIELD_NUMBER: _ClassVar[int]
    ERROR_FIELD_NUMBER: _ClassVar[int]
    position: int
    last: int
    attempts: int
    error: str
    def __init__(self, position: _Optional[int] = ..., last: _Optional[int] = ..., attempts: _Optional[int] = ..., error: _Optional[str] = ...) -> None: ...

class UnparkRequest(_message.Message):
    __slots__ = ("consumer", "position", "key")
    CONSUMER_FIELD_NUMBER: _ClassVar[int]
    POSITION_FIELD_NUMBER: _ClassVar[int]
    KEY_FIELD_NUMBER: _ClassVar[int]
    consumer: str
    position: int
    key: str
    def __init__(self, consumer: _Optional[str] = ..., position: _Optional[int] = ..., key: _Optional[str] = ...) -> None: ...

class Unparked(_message.Message):
    __slots__ = ("messages",)
    MESSAGES_FIELD_NUMBER: _ClassVar[int]
    messages: int
    def __init__(self, messages: _Optional[int] = ...) -> None: ...
