openapi: 3.1.0
info:
  title: Kestrel
  version: v1
  description: >
    A replicated event store with dynamic consistency boundaries. Every node takes every call.
    JSON is read strictly: an unknown or repeated field is a 400. Any route takes the query parameter
    timeoutMillis (default 5000), and the header Kestrel-History, which pins the history that answers name
    in the same header.
# A node started with --tokens answers 401 without a good one, and 403 if it grants too little. Both bodies are Invalid.
security: [{}, {token: []}]
paths:
  /v1/append:
    post:
      operationId: append
      summary: Append events, if a condition holds
      parameters: [{$ref: "#/components/parameters/IdempotencyKey"}]
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Append"}}}}
      responses:
        "200":
          description: Committed, and synced on a majority.
          content: {application/json: {schema: {$ref: "#/components/schemas/Committed"}}}
        "409":
          description: Conflict. No copy of this request can ever commit.
          content: {application/json: {schema: {$ref: "#/components/schemas/Failure"}}}
        "504":
          description: Unknown. Send the same request with the returned key to settle it.
          content: {application/json: {schema: {$ref: "#/components/schemas/Failure"}}}
        default: {$ref: "#/components/responses/Failure"}
  /v1/group:
    post:
      operationId: appendGroup
      summary: Several appends decided in sequence from one read
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [members]
              properties:
                shared: {$ref: "#/components/schemas/Condition"}
                members: {type: array, minItems: 1, items: {$ref: "#/components/schemas/Append"}}
      responses:
        "200":
          description: Every member committed.
          content: {application/json: {schema: {$ref: "#/components/schemas/GroupResult"}}}
        default:
          description: >
            504 if any member is Unknown, and otherwise the status of the first member that did not commit.
            A group that was turned away whole gets a single failure.
          content:
            application/json:
              schema: {oneOf: [{$ref: "#/components/schemas/GroupResult"}, {$ref: "#/components/schemas/Failure"}]}
  /v1/read:
    post:
      operationId: read
      summary: Read one query, or several as of one head
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                query: {$ref: "#/components/schemas/Query"}
                after: {$ref: "#/components/schemas/Position"}
                before: {$ref: "#/components/schemas/Position"}
                limit: {type: integer, format: int64, minimum: 0}
                backwards: {type: boolean}
                queries:
                  description: Instead of the five fields above.
                  type: array
                  items: {$ref: "#/components/schemas/Selection"}
                consistency: {$ref: "#/components/schemas/Consistency"}
                atLeast: {$ref: "#/components/schemas/Position"}
      responses:
        "200":
          description: The matches, or for `queries` one result each.
          content:
            application/json:
              schema:
                allOf: [{$ref: "#/components/schemas/Matches"}]
                properties:
                  results: {type: array, items: {$ref: "#/components/schemas/Matches"}}
        default: {$ref: "#/components/responses/Failure"}
  /v1/count:
    post:
      operationId: count
      summary: Count the events that match a query
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                query: {$ref: "#/components/schemas/Query"}
                after: {$ref: "#/components/schemas/Position"}
                before: {$ref: "#/components/schemas/Position"}
                consistency: {$ref: "#/components/schemas/Consistency"}
                atLeast: {$ref: "#/components/schemas/Position"}
      responses:
        "200":
          description: The count and its head.
          content: {application/json: {schema: {$ref: "#/components/schemas/Matches"}}}
        default: {$ref: "#/components/responses/Failure"}
  /v1/lookup:
    get:
      operationId: lookUp
      summary: Find out what became of an idempotency key
      parameters:
        - {name: key, in: query, required: true, schema: {$ref: "#/components/schemas/Name"}}
        - {name: consistency, in: query, schema: {$ref: "#/components/schemas/Consistency"}}
        - {name: atLeast, in: query, schema: {$ref: "#/components/schemas/Position"}}
      responses:
        "200":
          description: Its positions, if it was committed by `head`.
          content:
            application/json:
              schema:
                type: object
                required: [committed, head]
                properties:
                  committed: {type: boolean}
                  first: {$ref: "#/components/schemas/Position"}
                  last: {$ref: "#/components/schemas/Position"}
                  head: {$ref: "#/components/schemas/Position"}
        default: {$ref: "#/components/responses/Failure"}
  /v1/subscribe:
    get:
      operationId: subscribe
      summary: History and then live events
      parameters:
        - {name: after, in: query, schema: {$ref: "#/components/schemas/Position"}}
        - {name: query, in: query, content: {application/json: {schema: {$ref: "#/components/schemas/Query"}}}}
        - {name: progress, in: query, schema: {enum: [comments, events], default: comments}}
        - {name: Last-Event-ID, in: header, description: Overrides `after`., schema: {$ref: "#/components/schemas/Position"}}
      responses:
        "200":
          description: Server-sent events. Each has its position as `id` and a StoredEvent as `data`.
          content: {text/event-stream: {schema: {type: string}}}
        default: {$ref: "#/components/responses/Failure"}
  /v1/status:
    get:
      operationId: status
      summary: What this node says about itself, ready or not
      responses:
        "200":
          description: The status.
          content: {application/json: {schema: {$ref: "#/components/schemas/Status"}}}
  /v1/cluster:
    get:
      operationId: cluster
      summary: This node's status, and then that of each other member that answers it within a moment
      responses:
        "200":
          description: The statuses. Read replicas are left out if there are many.
          content:
            application/json:
              schema: {type: object, properties: {nodes: {type: array, items: {$ref: "#/components/schemas/Status"}}}}
  /healthz:
    get:
      operationId: alive
      summary: Whether this node's process answers
      security: []
      responses:
        "200": {description: It does.}
  /readyz:
    get:
      operationId: ready
      summary: Whether this node serves clients
      security: []
      responses:
        "200": {description: It does.}
        "503": {description: It does not. Its status says why.}
  /metrics:
    get:
      operationId: metrics
      summary: This node's figures, for Prometheus
      responses:
        "200":
          description: The text format of Prometheus.
          content: {text/plain: {schema: {type: string}}}
  /v1/admin/init:
    post:
      operationId: init
      summary: Found a new cluster of voters that are all running and empty
      responses:
        "200":
          description: Founded.
          content: {application/json: {schema: {type: object, properties: {history: {type: string, format: uuid}}}}}
        default: {$ref: "#/components/responses/Failure"}
  /v1/admin/add-voter:
    post:
      operationId: addVoter
      summary: Add a voter, and wait until it has caught up
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: object, required: [id, peer], properties: {id: {type: string}, peer: {type: string}}}
      responses:
        "200": {description: Done.}
        default: {$ref: "#/components/responses/Failure"}
  /v1/admin/remove-voter:
    post:
      operationId: removeVoter
      summary: Remove a voter
      requestBody:
        required: true
        content: {application/json: {schema: {type: object, required: [id], properties: {id: {type: string}}}}}
      responses:
        "200": {description: Done.}
        default: {$ref: "#/components/responses/Failure"}
  /v1/admin/transfer-leader:
    post:
      operationId: transferLeader
      summary: Hand leadership to the named voter, or to the best placed
      requestBody:
        content: {application/json: {schema: {type: object, properties: {id: {type: string}}}}}
      responses:
        "200": {description: Done.}
        default: {$ref: "#/components/responses/Failure"}
  /v1/admin/vouch:
    post:
      operationId: vouch
      summary: Give your word that this node's disk holds everything it ever acknowledged
      description: A node that knows it has lost data refuses, and says what is at stake, unless acceptLoss is true.
      requestBody:
        content: {application/json: {schema: {type: object, properties: {acceptLoss: {type: boolean}}}}}
      responses:
        "200": {description: Done.}
        default: {$ref: "#/components/responses/Failure"}
  /v1/openapi.yaml:
    get:
      operationId: describe
      summary: This document
      responses:
        "200": {description: This document.}
components:
  securitySchemes:
    token: {type: http, scheme: bearer}
  parameters:
    IdempotencyKey: {name: Idempotency-Key, in: header, description: The same as `key` in the body., schema: {$ref: "#/components/schemas/Name"}}
  responses:
    Failure:
      description: >
        400, 413 or 422 if the request is invalid; 503 with Retry-After if it was refused;
        409 if an operator's request was declined.
      content: {application/json: {schema: {$ref: "#/components/schemas/Failure"}}}
  schemas:
    Position: {type: integer, format: int64, minimum: 0, description: "Events are numbered from 1. `after` and `before` are exclusive."}
    Name: {type: string, minLength: 1, description: "At most 1,024 bytes of UTF-8."}
    Consistency: {enum: [fresh, any], description: "The default is fresh, unless `atLeast` is given."}
    Event:
      type: object
      required: [type]
      properties:
        type: {$ref: "#/components/schemas/Name"}
        tags: {type: array, maxItems: 64, items: {$ref: "#/components/schemas/Name"}}
        data: {type: string, description: At most 1 MiB.}
        dataBase64: {type: string, contentEncoding: base64, description: "Instead of `data`, for bytes that are not UTF-8."}
        id: {type: string, format: uuid}
        metadata: {type: object, maxProperties: 64, additionalProperties: {type: string}}
    StoredEvent:
      allOf: [{$ref: "#/components/schemas/Event"}]
      required: [position, timestamp]
      properties:
        position: {$ref: "#/components/schemas/Position"}
        timestamp: {type: string, format: date-time}
    Query:
      description: An item matches an event of any of its types that has all of its tags. With no items, everything matches.
      type: object
      additionalProperties: false
      properties:
        items:
          type: array
          maxItems: 1000
          items:
            type: object
            additionalProperties: false
            properties:
              types: {type: array, items: {$ref: "#/components/schemas/Name"}}
              tags: {type: array, items: {$ref: "#/components/schemas/Name"}}
    Condition:
      description: Holds when, for every clause, at most `tolerate` events that match `query` lie after `after`.
      type: array
      items:
        type: object
        additionalProperties: false
        required: [query]
        properties:
          query: {$ref: "#/components/schemas/Query"}
          after: {$ref: "#/components/schemas/Position"}
          tolerate: {type: integer, format: int64, minimum: 0, default: 0}
    Append:
      type: object
      additionalProperties: false
      required: [events]
      properties:
        events: {type: array, minItems: 1, maxItems: 10000, items: {$ref: "#/components/schemas/Event"}}
        condition: {$ref: "#/components/schemas/Condition"}
        key: {$ref: "#/components/schemas/Name"}
        wantsMissed: {type: boolean, description: Whether a conflict should carry the events that caused it.}
    Committed:
      type: object
      required: [first, last, duplicate]
      properties:
        first: {$ref: "#/components/schemas/Position"}
        last: {$ref: "#/components/schemas/Position"}
        duplicate: {type: boolean}
    GroupResult:
      type: object
      required: [results]
      properties:
        results:
          type: array
          items: {oneOf: [{$ref: "#/components/schemas/Committed"}, {$ref: "#/components/schemas/Failure"}]}
    Selection:
      type: object
      additionalProperties: false
      properties:
        query: {$ref: "#/components/schemas/Query"}
        after: {$ref: "#/components/schemas/Position"}
        before: {$ref: "#/components/schemas/Position"}
        limit: {type: integer, format: int64, minimum: 0}
        backwards: {type: boolean}
        count: {type: boolean, description: Return only the number of matches.}
    Matches:
      type: object
      properties:
        events: {type: array, items: {$ref: "#/components/schemas/StoredEvent"}}
        truncated: {type: boolean, description: "More events match, so `head` is no safe `after`."}
        count: {type: integer, format: int64}
        head: {$ref: "#/components/schemas/Position"}
    Failure:
      type: object
      required: [error, message]
      properties:
        error: {enum: [conflict, refused, unknown, invalid, declined, not_found, method_not_allowed]}
        message: {type: string}
        clause: {type: integer, description: "conflict: the broken clause, counted from 0."}
        position: {$ref: "#/components/schemas/Position"}
        member: {type: integer, description: "conflict: the earlier member of the group that failed."}
        missed: {$ref: "#/components/schemas/Matches"}
        retryAfterMillis: {type: integer, description: "refused: when to try again."}
        key: {type: string, description: "unknown: the key to send again."}
        kind: {enum: [malformed, too_large, key_reused, beyond_head, other_history, unauthenticated, forbidden]}
        field: {type: string, description: "invalid: the field to fix."}
    Status:
      type: object
      required: [node, role, ready, head]
      properties:
        node: {type: string}
        role: {enum: [leader, follower, candidate, replica]}
        ready: {type: boolean}
        leader: {type: [string, "null"]}
        head: {$ref: "#/components/schemas/Position"}
        term: {type: integer, format: int64}
        history: {type: [string, "null"], format: uuid}
        waitingFor: {type: [string, "null"]}
        members:
          type: array
          items:
            type: object
            properties: {id: {type: string}, peer: {type: string}, grpc: {type: string}, http: {type: string}, voter: {type: boolean}}
        details: {type: object}
