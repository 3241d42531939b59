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
      summary: Append events, if a condition holds and no limit or rule is broken
      parameters: [{$ref: "#/components/parameters/IdempotencyKey"}]
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Append"}}}}
      responses:
        "200":
          description: Committed, and synced on a majority.
          content: {application/json: {schema: {$ref: "#/components/schemas/Committed"}}}
        "409":
          description: Conflict. No copy of this request can ever commit.
          content: {application/json: {schema: {$ref: "#/components/schemas/Failure"}}}
        "412":
          description: Declined by a limit or a rule. The key is closed; try again with a new one.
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
  /v1/abandon:
    post:
      operationId: abandon
      summary: Close a key, so that nothing can ever commit with it
      parameters: [{$ref: "#/components/parameters/IdempotencyKey"}]
      requestBody:
        content:
          application/json:
            schema: {type: object, additionalProperties: false, properties: {key: {$ref: "#/components/schemas/Name"}}}
      responses:
        "200":
          description: Too late. It has committed, at these positions.
          content: {application/json: {schema: {$ref: "#/components/schemas/Committed"}}}
        "412":
          description: The key is closed, by this call or an earlier Declined.
          content: {application/json: {schema: {$ref: "#/components/schemas/Failure"}}}
        default: {$ref: "#/components/responses/Failure"}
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
                after: {$ref: "#/components/schemas/Cursor"}
                before: {$ref: "#/components/schemas/Cursor"}
                since: {$ref: "#/components/schemas/Time"}
                until: {$ref: "#/components/schemas/Time"}
                limit: {type: integer, format: int64, minimum: 0}
                backwards: {type: boolean}
                newest: {type: boolean, description: Return only the type and position of the newest match.}
                queries:
                  description: Instead of the six fields above.
                  type: array
                  items: {$ref: "#/components/schemas/Selection"}
                wholeAppends: {type: boolean, description: Gives each event `lastOfAppend`.}
                consistency: {$ref: "#/components/schemas/Consistency"}
                atLeast: {$ref: "#/components/schemas/Cursor"}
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
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Range"}}}}
      responses:
        "200":
          description: The count and its head.
          content: {application/json: {schema: {$ref: "#/components/schemas/Matches"}}}
        default: {$ref: "#/components/responses/Failure"}
  /v1/sum:
    post:
      operationId: sum
      summary: Sum the amounts that the matches give the query's one tag
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Range"}}}}
      responses:
        "200":
          description: The sum and its head.
          content: {application/json: {schema: {$ref: "#/components/schemas/Matches"}}}
        default: {$ref: "#/components/responses/Failure"}
  /v1/balances:
    post:
      operationId: balances
      summary: Every tag under a prefix whose balance under a rule is not zero
      description: The token must read the rule's types, and those in `types`.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [rule]
              properties:
                rule: {type: string}
                prefix: {type: string, description: "Without it, all tags that the rule covers."}
                types: {type: array, maxItems: 64, items: {$ref: "#/components/schemas/Name"}, description: "Without it, the rule's."}
                consistency: {$ref: "#/components/schemas/Consistency"}
                atLeast: {$ref: "#/components/schemas/Cursor"}
      responses:
        "200":
          description: All of them as of `head`, in the order of their bytes. A long answer is streamed.
          content:
            application/json:
              schema:
                type: object
                required: [balances, head]
                properties:
                  balances:
                    type: array
                    items:
                      type: object
                      required: [tag, balance]
                      properties:
                        tag: {type: string}
                        balance: {type: integer, description: A sum may need 128 bits.}
                        type: {type: string, description: "Of the tag's newest event of `types`, if it has one."}
                        position: {$ref: "#/components/schemas/Position"}
                        cursor: {$ref: "#/components/schemas/Cursor"}
                  head: {$ref: "#/components/schemas/Position"}
                  cursor: {$ref: "#/components/schemas/Cursor"}
        default: {$ref: "#/components/responses/Failure"}
  /v1/explain:
    post:
      operationId: explain
      summary: Say how an append would fare now, without appending it or closing its key
      description: Needs only a token that grants read. An append that would be malformed or beyond the head gets that Invalid.
      parameters: [{$ref: "#/components/parameters/IdempotencyKey"}]
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Append"}}}}
      responses:
        "200":
          description: Every check, as of a fresh `head`. It reserves nothing.
          content: {application/json: {schema: {$ref: "#/components/schemas/Explanation"}}}
        default: {$ref: "#/components/responses/Failure"}
  /v1/lookup:
    get:
      operationId: lookUp
      summary: Find out what became of an idempotency key
      parameters:
        - {name: key, in: query, required: true, schema: {$ref: "#/components/schemas/Name"}}
        - {name: consistency, in: query, schema: {$ref: "#/components/schemas/Consistency"}}
        - {name: atLeast, in: query, schema: {$ref: "#/components/schemas/Cursor"}}
      responses:
        "200":
          description: Its positions, if it was committed by `head`, or why it is closed.
          content:
            application/json:
              schema:
                type: object
                required: [committed, head]
                properties:
                  committed: {type: boolean}
                  declined: {$ref: "#/components/schemas/Declined"}
                  first: {$ref: "#/components/schemas/Position"}
                  last: {$ref: "#/components/schemas/Position"}
                  lastCursor: {$ref: "#/components/schemas/Cursor"}
                  head: {$ref: "#/components/schemas/Position"}
                  cursor: {$ref: "#/components/schemas/Cursor"}
        default: {$ref: "#/components/responses/Failure"}
  /v1/subscribe:
    get:
      operationId: subscribe
      summary: History and then live events
      description: >-
        The token may also be in the cookie `kestrel-token`. With `Accept: text/event-stream` or a `Last-Event-ID`, a
        refusal is not 503, but a stream that ends after a `retry:` line.
      parameters:
        - {name: after, in: query, schema: {$ref: "#/components/schemas/Cursor"}}
        - {name: since, in: query, description: It may lie in the future., schema: {$ref: "#/components/schemas/Time"}}
        - {name: query, in: query, content: {application/json: {schema: {$ref: "#/components/schemas/Query"}}}}
        - {name: history, in: query, description: The one that `after` belongs to., schema: {type: string, format: uuid}}
        - {name: progress, in: query, schema: {enum: [comments, events], default: comments}}
        - {name: wholeAppends, in: query, description: Gives each event `lastOfAppend`., schema: {type: boolean}}
        - {name: Last-Event-ID, in: header, description: "An event's id, or a cursor. It overrides `after`.", schema: {type: string}}
      responses:
        "200":
          description: Server-sent events. Each has HISTORY:POSITION as `id` and a StoredEvent as `data`.
          content: {text/event-stream: {schema: {type: string}}}
        default: {$ref: "#/components/responses/Failure"}
  /v1/rules:
    get:
      operationId: listRules
      summary: The rules in force, in the order of their names
      parameters:
        - {name: after, in: query, description: Only names after this., schema: {type: string}}
        - {name: tag, in: query, description: Only the rules that cover this tag., schema: {type: string}}
        - {name: limit, in: query, schema: {type: integer, format: int64, minimum: 0}}
        - {name: consistency, in: query, schema: {$ref: "#/components/schemas/Consistency"}}
        - {name: atLeast, in: query, schema: {$ref: "#/components/schemas/Cursor"}}
      responses:
        "200":
          description: The rules.
          content:
            application/json:
              schema:
                type: object
                required: [rules, truncated, head]
                properties:
                  rules: {type: array, items: {$ref: "#/components/schemas/Rule"}}
                  truncated: {type: boolean, description: "`limit` cut the list short."}
                  head: {$ref: "#/components/schemas/Position"}
                  cursor: {$ref: "#/components/schemas/Cursor"}
        default: {$ref: "#/components/responses/Failure"}
  /v1/rules/{name}:
    parameters: [{name: name, in: path, required: true, schema: {$ref: "#/components/schemas/RuleName"}}]
    get:
      operationId: getRule
      summary: One rule
      parameters:
        - {name: consistency, in: query, schema: {$ref: "#/components/schemas/Consistency"}}
        - {name: atLeast, in: query, schema: {$ref: "#/components/schemas/Cursor"}}
      responses:
        "200":
          description: The rule.
          content: {application/json: {schema: {$ref: "#/components/schemas/Rule"}}}
        "404": {description: There is none of this name.}
        default: {$ref: "#/components/responses/Failure"}
    put:
      operationId: setRule
      summary: Set a rule, in place of any of the same name
      parameters: [{$ref: "#/components/parameters/IdempotencyKey"}]
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Rule"}}}}
      responses:
        "200": {$ref: "#/components/responses/RuleChanged"}
        "504": {$ref: "#/components/responses/RuleChangeUnknown"}
        default: {$ref: "#/components/responses/Failure"}
    delete:
      operationId: removeRule
      summary: Remove a rule, if there is one of this name
      parameters: [{$ref: "#/components/parameters/IdempotencyKey"}]
      responses:
        "200": {$ref: "#/components/responses/RuleChanged"}
        "504": {$ref: "#/components/responses/RuleChangeUnknown"}
        default: {$ref: "#/components/responses/Failure"}
  /v1/pools/{name}:
    parameters: [{name: name, in: path, required: true, schema: {$ref: "#/components/schemas/RuleName"}}]
    get:
      operationId: getPool
      summary: One pool
      parameters:
        - {name: consistency, in: query, schema: {$ref: "#/components/schemas/Consistency"}}
        - {name: atLeast, in: query, schema: {$ref: "#/components/schemas/Cursor"}}
      responses:
        "200":
          description: The pool.
          content: {application/json: {schema: {$ref: "#/components/schemas/Pool"}}}
        "404": {description: There is none of this name.}
        default: {$ref: "#/components/responses/Failure"}
    put:
      operationId: setPool
      summary: Set a pool, in place of any of the same name
      parameters: [{$ref: "#/components/parameters/IdempotencyKey"}]
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Pool"}}}}
      responses:
        "200": {$ref: "#/components/responses/RuleChanged"}
        "504": {$ref: "#/components/responses/RuleChangeUnknown"}
        default: {$ref: "#/components/responses/Failure"}
    delete:
      operationId: removePool
      summary: Remove a pool, if there is one of this name
      parameters: [{$ref: "#/components/parameters/IdempotencyKey"}]
      responses:
        "200": {$ref: "#/components/responses/RuleChanged"}
        "504": {$ref: "#/components/responses/RuleChangeUnknown"}
        default: {$ref: "#/components/responses/Failure"}
  /v1/consumers:
    get:
      operationId: listConsumers
      summary: All consumers and their progress, as of a fresh head
      responses:
        "200":
          description: In the order of their names.
          content: {application/json: {schema: {type: object, properties: {consumers: {type: array, items: {$ref: "#/components/schemas/Consumer"}}}}}}
        default: {$ref: "#/components/responses/Failure"}
  /v1/consumers/{name}:
    parameters: [{$ref: "#/components/parameters/ConsumerName"}]
    get:
      operationId: getConsumer
      summary: One consumer and its progress
      responses:
        "200": {description: The consumer., content: {application/json: {schema: {$ref: "#/components/schemas/Consumer"}}}}
        "404": {description: There is none of this name.}
        default: {$ref: "#/components/responses/Failure"}
    put:
      operationId: putConsumer
      summary: Create a consumer, or change its `maxAttempts` and `ackWithinMillis`
      parameters: [{$ref: "#/components/parameters/IdempotencyKey"}]
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Consumer"}}}}
      responses:
        "200": {$ref: "#/components/responses/ConsumerChanged"}
        default: {$ref: "#/components/responses/Failure"}
    delete:
      operationId: deleteConsumer
      summary: Delete a consumer, with its position and its parked messages
      parameters: [{$ref: "#/components/parameters/IdempotencyKey"}]
      responses:
        "200": {$ref: "#/components/responses/ConsumerChanged"}
        default: {$ref: "#/components/responses/Failure"}
  /v1/consumers/{name}/receive:
    parameters: [{$ref: "#/components/parameters/ConsumerName"}]
    post:
      operationId: receive
      summary: Take messages, each of which is one append's matching events
      requestBody:
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                max: {type: integer, minimum: 1, maximum: 10000, default: 1}
                waitMillis: {type: integer, minimum: 0, maximum: 60000, default: 0, description: How long to wait for the first.}
                confirms: {type: boolean, description: "The caller will confirm what it gets, so an answer that is lost costs no attempt."}
                worker: {type: string, description: The name under which it does so. It implies `confirms`.}
      responses:
        "200":
          description: About a megabyte at most, unless one message is larger.
          content:
            application/json:
              schema:
                type: object
                properties:
                  messages:
                    type: array
                    items:
                      type: object
                      properties:
                        receipt: {type: string}
                        attempt: {type: integer, minimum: 1}
                        events: {type: array, items: {$ref: "#/components/schemas/StoredEvent"}}
        default: {$ref: "#/components/responses/Failure"}
  /v1/consumers/{name}/confirm:
    parameters: [{$ref: "#/components/parameters/ConsumerName"}]
    post:
      operationId: confirm
      summary: Say that messages have arrived, or are still being handled
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [receipts]
              properties:
                receipts: {$ref: "#/components/schemas/Receipts"}
                worker: {type: string, description: "A name that no other worker has had. With one, list all messages that you are at, after each receive and every second."}
                echo: {type: string, description: That of the last answer to this worker. It shows that the list has not been delayed on its way.}
      responses:
        "200":
          description: The `stale` receipts had ended. Begin on none of those.
          content: {application/json: {schema: {type: object, properties: {stale: {$ref: "#/components/schemas/Receipts"}, echo: {type: string}}}}}
        default: {$ref: "#/components/responses/Failure"}
  /v1/consumers/{name}/ack:
    parameters: [{$ref: "#/components/parameters/ConsumerName"}]
    post:
      operationId: ack
      summary: Acknowledge messages
      requestBody:
        required: true
        content: {application/json: {schema: {type: object, additionalProperties: false, required: [receipts], properties: {receipts: {$ref: "#/components/schemas/Receipts"}}}}}
      responses:
        "200": {$ref: "#/components/responses/Settled"}
        default: {$ref: "#/components/responses/Failure"}
  /v1/consumers/{name}/nack:
    parameters: [{$ref: "#/components/parameters/ConsumerName"}]
    post:
      operationId: nack
      summary: Give messages back
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [receipts]
              properties:
                receipts: {$ref: "#/components/schemas/Receipts"}
                error: {type: string, description: A message that is parked for this keeps the first 500 characters.}
                delayMillis: {type: integer, minimum: 0, maximum: 86400000, description: Before the next delivery.}
                unhandled: {type: boolean, description: "The worker has not begun on them, so this delivery is no attempt."}
      responses:
        "200": {$ref: "#/components/responses/Settled"}
        default: {$ref: "#/components/responses/Failure"}
  /v1/consumers/{name}/parked:
    parameters: [{$ref: "#/components/parameters/ConsumerName"}]
    get:
      operationId: listParked
      summary: The oldest thousand parked messages after a position
      parameters:
        - {name: after, in: query, schema: {$ref: "#/components/schemas/Cursor"}}
        - {name: consistency, in: query, schema: {$ref: "#/components/schemas/Consistency"}}
      responses:
        "200":
          description: Each has the positions of its first and last events.
          content:
            application/json:
              schema:
                type: object
                properties:
                  parked:
                    type: array
                    items:
                      type: object
                      properties:
                        position: {$ref: "#/components/schemas/Position"}
                        cursor: {$ref: "#/components/schemas/Cursor"}
                        last: {$ref: "#/components/schemas/Position"}
                        attempts: {type: integer}
                        error: {type: string}
        default: {$ref: "#/components/responses/Failure"}
  /v1/consumers/{name}/replay:
    parameters: [{$ref: "#/components/parameters/ConsumerName"}]
    post:
      operationId: replay
      summary: Deliver one parked message again, or without a position all
      parameters: [{$ref: "#/components/parameters/IdempotencyKey"}]
      requestBody: {content: {application/json: {schema: {type: object, additionalProperties: false, properties: {position: {$ref: "#/components/schemas/Cursor"}}}}}}
      responses:
        "200": {$ref: "#/components/responses/Unparked"}
        default: {$ref: "#/components/responses/Failure"}
  /v1/consumers/{name}/discard:
    parameters: [{$ref: "#/components/parameters/ConsumerName"}]
    post:
      operationId: discard
      summary: Give one parked message up for good
      parameters: [{$ref: "#/components/parameters/IdempotencyKey"}]
      requestBody:
        required: true
        content: {application/json: {schema: {type: object, additionalProperties: false, required: [position], properties: {position: {$ref: "#/components/schemas/Cursor"}}}}}
      responses:
        "200": {$ref: "#/components/responses/Unparked"}
        default: {$ref: "#/components/responses/Failure"}
  /v1/declined-follow-ups:
    get:
      operationId: listDeclinedFollowUps
      summary: One page of the follow-ups that a rule has declined, and that have been neither retried nor dismissed
      parameters: [{name: after, in: query, description: "The `cursor` of the previous page's last.", schema: {$ref: "#/components/schemas/Position"}}]
      responses:
        "200":
          description: Only an empty page shows the end.
          content:
            application/json:
              schema:
                type: object
                required: [followUps, unsettled, unlisted]
                properties:
                  followUps:
                    type: array
                    items:
                      type: object
                      properties:
                        position: {$ref: "#/components/schemas/Position"}
                        cursor: {$ref: "#/components/schemas/Position"}
                        due: {type: string, format: date-time}
                        reason: {type: string}
                        types: {type: array, description: The first 20., items: {type: string}}
                        tags: {type: array, description: The first 20., items: {type: string}}
                  unsettled: {type: integer, format: int64, description: How many there are in all.}
                  unlisted: {type: integer, format: int64, description: "Those that an earlier release declined, and the leader has yet to find."}
        default: {$ref: "#/components/responses/Failure"}
  /v1/declined-follow-ups/retry:
    post:
      operationId: retryFollowUp
      summary: Judge a declined follow-up anew. It commits at most once.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [position]
              properties:
                position: {$ref: "#/components/schemas/Position"}
                force: {type: boolean, description: Commit it although later events carry its tags.}
      responses:
        "200": {$ref: "#/components/responses/Settlement"}
        "409": {$ref: "#/components/responses/Settlement"}
        "412": {$ref: "#/components/responses/Settlement"}
        default: {$ref: "#/components/responses/Failure"}
  /v1/declined-follow-ups/dismiss:
    post:
      operationId: dismissFollowUp
      summary: Give a declined follow-up up for good
      requestBody:
        required: true
        content: {application/json: {schema: {type: object, additionalProperties: false, required: [position], properties: {position: {$ref: "#/components/schemas/Position"}}}}}
      responses:
        "200": {$ref: "#/components/responses/Settlement"}
        default: {$ref: "#/components/responses/Failure"}
  /v1/admin/check-rule:
    post:
      operationId: checkRule
      summary: One page of the tags whose history already breaks a rule, and then of the pending follow-ups that it would decline
      parameters: [{name: after, in: query, description: "The previous page's `resumeAfter`.", schema: {type: string}}]
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Rule"}}}}
      responses:
        "200":
          description: The tags whose balance at `head` is above `atMost` or below zero.
          content:
            application/json:
              schema:
                type: object
                required: [violations, followUps, checked, head]
                properties:
                  followUps:
                    type: array
                    items: {type: object, properties: {position: {$ref: "#/components/schemas/Position"}, cursor: {$ref: "#/components/schemas/Position"}, reason: {type: string}}}
                  violations:
                    type: array
                    items:
                      type: object
                      properties:
                        tag: {type: string}
                        balance: {type: integer, format: int64}
                        missingAmounts: {type: integer, format: int64, description: "Under a rule that sums: the events with no amount. Such a tag is listed whatever its balance."}
                        missingAt: {type: array, description: The first ten., items: {$ref: "#/components/schemas/Position"}}
                  checked: {type: integer, format: int64, description: How many tags this page looked at.}
                  head: {$ref: "#/components/schemas/Position"}
                  cursor: {$ref: "#/components/schemas/Cursor"}
                  resumeAfter: {type: string, description: Absent on the last page.}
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
  /v1/top:
    get:
      operationId: top
      summary: The tokens and tags that are busiest now, in the whole cluster
      responses:
        "200":
          description: Estimates from one second's calls, the busiest first.
          content:
            application/json:
              schema:
                type: object
                properties:
                  tokens:
                    type: array
                    items:
                      type: object
                      properties:
                        name: {type: string}
                        appendsPerSecond: {type: integer}
                        bytesPerSecond: {type: integer}
                        readsPerSecond: {type: integer}
                  tags:
                    type: array
                    items:
                      type: object
                      properties:
                        tag: {type: string}
                        eventsPerSecond: {type: integer}
                        readsPerSecond: {type: integer}
                  nodes: {type: array, items: {type: string}}
                  silent: {type: array, items: {type: string}}
  /v1/views:
    get:
      operationId: views
      summary: The read views that have reported to this node
      responses:
        "200":
          description: One entry for each version of a view, by name.
          content:
            application/json:
              schema:
                type: object
                properties:
                  views:
                    type: array
                    items:
                      type: object
                      properties:
                        name: {type: string}
                        version: {type: integer}
                        state: {type: string, enum: [live, building, stopped, silent]}
                        position: {type: integer}
                        cursor: {$ref: "#/components/schemas/Cursor"}
                        lagEvents: {type: integer}
                        lagSeconds: {type: number}
                        instances: {type: integer}
                        parked: {type: integer}
                        problem: {type: string}
                        silentSeconds: {type: number}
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
  /v1/admin/replace-voter:
    post:
      operationId: replaceVoter
      summary: Swap a voter for a new one or a spare in one change, once that has caught up
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [replaced, id, peer]
              properties: {replaced: {type: string}, id: {type: string}, peer: {type: string}}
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
  /v1/admin/declare-emptied:
    post:
      operationId: declareEmptied
      summary: Give your word that a former voter's disk has been emptied or destroyed
      description: Among five voters, the leader swaps in no spare by itself until it has that word for each.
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
  /v1/admin/confirm-clock:
    post:
      operationId: confirmClock
      summary: Accept a large step forward of the voters' clocks
      responses:
        "200": {description: Done.}
        default: {$ref: "#/components/responses/Failure"}
  /v1/admin/vouch:
    post:
      operationId: vouch
      summary: Give your word that this node's disk holds everything it ever acknowledged
      description: >
        Once a majority is vouched for, a new history begins; the call does not wait for that. It is refused if a seal, a
        mark or the archive shows a loss, unless acceptLoss is true. With all, the word is for every running voter. With
        parentDead, readers may carry on after the loss.
      requestBody:
        content: {application/json: {schema: {type: object, properties: {acceptLoss: {type: boolean}, all: {type: boolean}, parentDead: {type: boolean}}}}}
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
    ConsumerName: {name: name, in: path, required: true, schema: {$ref: "#/components/schemas/RuleName"}}
    IdempotencyKey: {name: Idempotency-Key, in: header, description: Makes the request safe to send again. It is the same as a `key` in the body., schema: {$ref: "#/components/schemas/Name"}}
  responses:
    RuleChanged:
      description: The change holds for every append after this position.
      content: {application/json: {schema: {type: object, properties: {position: {$ref: "#/components/schemas/Position"}, cursor: {$ref: "#/components/schemas/Cursor"}}}}}
    ConsumerChanged:
      description: "`changed` is false if all was as asked for already."
      content: {application/json: {schema: {type: object, properties: {changed: {type: boolean}}}}}
    Settled:
      description: It has committed. The `stale` receipts had ended, and did nothing.
      content: {application/json: {schema: {type: object, properties: {stale: {$ref: "#/components/schemas/Receipts"}}}}}
    Unparked:
      description: How many parked messages that concerns.
      content: {application/json: {schema: {type: object, properties: {messages: {type: integer, format: int64}}}}}
    Settlement:
      description: 409 if it is `overtaken`, 412 if it is `declined` again, and otherwise 200.
      content:
        application/json:
          schema:
            type: object
            properties:
              outcome: {type: string, enum: [committed, dropped, dismissed, declined, overtaken]}
              duplicate: {type: boolean, description: An earlier call had settled it.}
              explanation: {type: string}
              later:
                type: array
                description: Up to 20 of its tags that later events carry, the rarest first.
                items:
                  type: object
                  properties:
                    tag: {type: string}
                    count: {type: integer, format: int64}
                    latest:
                      type: array
                      items: {type: object, properties: {position: {$ref: "#/components/schemas/Position"}, cursor: {$ref: "#/components/schemas/Position"}, type: {type: string}}}
    RuleChangeUnknown:
      description: It may or may not take effect. Send the same request with the returned key as its Idempotency-Key.
      content: {application/json: {schema: {$ref: "#/components/schemas/Failure"}}}
    Failure:
      description: >
        400, 413 or 422 if the request is invalid; 503 with Retry-After if it was refused;
        409 if an operator's request was rejected.
      content: {application/json: {schema: {$ref: "#/components/schemas/Failure"}}}
  schemas:
    Position: {type: integer, format: int64, minimum: 0, description: "Events are numbered from 1. A restore or a vouch may give a position to another event."}
    Time: {type: string, format: date-time, description: "With its offset. A range includes `since` and not `until`, and never splits an append."}
    Cursor: {type: integer, format: int64, minimum: 0, description: "Names one event in every history. Answers give it beside a position. Requests take it, or a position if they name the history. `after` and `before` are exclusive."}
    Name: {type: string, minLength: 1, description: "At most 1,024 bytes of UTF-8."}
    Consistency: {enum: [fresh, any], description: "The default is fresh, unless `atLeast` is given."}
    Event:
      type: object
      required: [type]
      properties:
        type: {$ref: "#/components/schemas/Name"}
        tags: {type: array, maxItems: 64, items: {$ref: "#/components/schemas/Name"}}
        data: {type: [string, object, array], description: "At most 1 MiB. An object or a list is stored as compact JSON, and comes back as a string."}
        dataBase64: {type: string, contentEncoding: base64, description: "Instead of `data`, for bytes that are not UTF-8."}
        id: {type: string, format: uuid}
        metadata: {type: object, maxProperties: 64, additionalProperties: {type: string}}
        amounts: {type: object, description: For some of `tags`., additionalProperties: {type: integer, format: int64, minimum: 0, maximum: 9007199254740991}}
        perPicked: {type: boolean, writeOnly: true, description: "With a `pick`: it is repeated for each picked tag, with that tag added."}
    StoredEvent:
      allOf: [{$ref: "#/components/schemas/Event"}]
      required: [position, timestamp]
      properties:
        position: {$ref: "#/components/schemas/Position"}
        cursor: {$ref: "#/components/schemas/Cursor"}
        timestamp: {type: string, format: date-time}
        writer: {type: string, description: "The name of the token that appended it, if there was one."}
        lastOfAppend: {type: boolean, description: "With `wholeAppends`: no later event of its append matches the query."}
    Range:
      type: object
      additionalProperties: false
      properties:
        query: {$ref: "#/components/schemas/Query"}
        after: {$ref: "#/components/schemas/Cursor"}
        before: {$ref: "#/components/schemas/Cursor"}
        since: {$ref: "#/components/schemas/Time"}
        until: {$ref: "#/components/schemas/Time"}
        consistency: {$ref: "#/components/schemas/Consistency"}
        atLeast: {$ref: "#/components/schemas/Cursor"}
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
          after: {$ref: "#/components/schemas/Cursor"}
          tolerate: {type: integer, format: int64, minimum: 0, default: 0}
    Limit:
      description: >
        Keeps a balance between 0 and `atMost`: the events that match `taken`, less those that match `returned`, over all
        history and this append. An absent or empty `returned` matches nothing.
      type: object
      additionalProperties: false
      required: [taken, atMost]
      properties:
        taken: {$ref: "#/components/schemas/Query"}
        returned: {$ref: "#/components/schemas/Query"}
        atMost: {type: integer, format: int64, minimum: 0}
        sum: {type: boolean, description: Sums amounts in place of counting events. Every item must then name one and the same tag.}
    Receipts: {type: array, maxItems: 10000, items: {type: string}}
    Consumer:
      type: object
      additionalProperties: false
      properties:
        name: {$ref: "#/components/schemas/RuleName"}
        query: {$ref: "#/components/schemas/Query"}
        after: {$ref: "#/components/schemas/Cursor"}
        orderBy: {type: string, description: A message waits for earlier ones on each of its tags that begin with this.}
        maxAttempts: {type: integer, minimum: 1, maximum: 1000000, default: 5}
        ackWithinMillis: {type: integer, minimum: 10, maximum: 86400000, default: 30000}
        strict: {type: boolean, description: Whether a parked message goes on holding up the later ones on its tags.}
        position: {type: integer, format: int64, readOnly: true, description: Every message through here is settled.}
        cursor: {type: integer, format: int64, readOnly: true, description: That of `position`.}
        lagEvents: {type: integer, format: int64, readOnly: true, description: How many matching events are left.}
        lagMillis: {type: integer, format: int64, readOnly: true, description: The age of the oldest of those.}
        counting: {type: boolean, readOnly: true, description: Stands in place of the two lags while a costly query's events are being counted.}
        parked: {type: integer, format: int64, readOnly: true}
    RuleName: {type: string, maxLength: 128, pattern: "^[A-Za-z0-9][A-Za-z0-9._:-]*$"}
    Rule:
      description: A limit that the store applies to every append. Each tag that it covers has a balance of its own.
      type: object
      additionalProperties: false
      required: [taken]
      oneOf: [{required: [tag]}, {required: [tagPrefix]}]
      properties:
        name: {$ref: "#/components/schemas/RuleName"}
        tag: {$ref: "#/components/schemas/Name"}
        tagPrefix: {$ref: "#/components/schemas/Name"}
        taken: {type: array, minItems: 1, description: Event types., items: {$ref: "#/components/schemas/Name"}}
        returned: {type: array, description: Event types., items: {$ref: "#/components/schemas/Name"}}
        atMost: {type: integer, format: int64, minimum: 0, description: Only a rule that sums may leave it out.}
        sum: {type: boolean, description: Sums amounts in place of counting events.}
        force: {type: boolean, writeOnly: true, description: Sets it although it would decline pending follow-ups.}
    Pool:
      description: Up to 200,000 tags, of 8 MiB in all, that appends may pick from. No tag may be there twice.
      type: object
      additionalProperties: false
      required: [rule, rows]
      properties:
        name: {$ref: "#/components/schemas/RuleName"}
        rule: {$ref: "#/components/schemas/RuleName"}
        rows:
          description: Best first. Tags that follow each other in a row are neighbours.
          type: array
          minItems: 1
          items: {type: array, minItems: 1, items: {$ref: "#/components/schemas/Name"}}
    Declined:
      description: Has one of `limit`, `rule`, `notAfter`, `abandoned`, `staleReceipt`, `noneFits` and `pool`.
      type: object
      properties:
        limit: {type: integer, description: Counted from 0.}
        rule: {$ref: "#/components/schemas/RuleName"}
        abandoned: {type: boolean}
        noneFits: {type: boolean, description: "No row of the pick's pools had so many free neighbours at `position`."}
        pool: {$ref: "#/components/schemas/RuleName"}
        problem:
          description: Why `pool` cannot serve the pick.
          enum: [unknown_pool, rows_too_short, rule_not_in_force, tag_not_covered, events_not_counted]
        missingAmount: {type: boolean, description: "The rule sums, and an event has no amount for `tag`."}
        notAfter: {type: string, format: date-time}
        timestamp: {type: string, format: date-time, description: The one that a late append would have had.}
        staleReceipt: {type: boolean, description: "The receipt in `ack` had ended."}
        consumer: {$ref: "#/components/schemas/RuleName"}
        tag: {type: string, description: "For a limit, the first tag that every item of `taken` has, or empty."}
        balance: {type: integer, format: int64, description: "At `position`, without the declined events."}
        atMost: {type: integer, format: int64}
        position: {$ref: "#/components/schemas/Position"}
        cursor: {$ref: "#/components/schemas/Cursor"}
        duplicate: {type: boolean, description: "The key was closed before, for this reason."}
    Append:
      type: object
      additionalProperties: false
      required: [events]
      properties:
        events: {type: array, minItems: 1, maxItems: 10000, items: {$ref: "#/components/schemas/Event"}}
        condition: {$ref: "#/components/schemas/Condition"}
        limits: {type: array, items: {$ref: "#/components/schemas/Limit"}}
        notAfter: {type: string, format: date-time, description: It is Declined if its timestamp would be later.}
        key: {$ref: "#/components/schemas/Name"}
        ack:
          description: Acknowledges a consumer's message. Both commit or neither does.
          type: object
          additionalProperties: false
          required: [consumer, receipt]
          properties: {consumer: {$ref: "#/components/schemas/RuleName"}, receipt: {type: string}}
        wantsMissed: {type: boolean, description: Whether a conflict should carry the events that caused it.}
        followUp: {$ref: "#/components/schemas/FollowUp"}
        pick:
          description: Takes the first `count` free neighbours in one row, by pool, row and place. Not in a group of several.
          type: object
          additionalProperties: false
          required: [pools, count]
          properties:
            pools: {type: array, minItems: 1, maxItems: 100, items: {$ref: "#/components/schemas/RuleName"}}
            count: {type: integer, minimum: 1, maximum: 10000}
    FollowUp:
      description: >
        Events that the store appends by itself, once afterMillis have passed since the append. They
        are dropped if an event after the append matches unless. An absent unless matches nothing.
      type: object
      additionalProperties: false
      required: [afterMillis, events]
      properties:
        afterMillis: {type: integer, format: int64, minimum: 1}
        events: {type: array, minItems: 1, maxItems: 10000, items: {$ref: "#/components/schemas/Event"}}
        unless: {$ref: "#/components/schemas/Query"}
    Committed:
      type: object
      required: [first, last, duplicate]
      properties:
        first: {$ref: "#/components/schemas/Position"}
        last: {$ref: "#/components/schemas/Position"}
        cursor: {$ref: "#/components/schemas/Cursor"}
        duplicate: {type: boolean}
        picked: {type: array, items: {type: string}, description: "In the answer to an append with a `pick`."}
    Explanation:
      type: object
      required: [wouldBe, key, clauses, balances, head]
      properties:
        wouldBe: {enum: [committed, duplicate, key_reused, conflict, declined]}
        key:
          type: object
          required: [committed]
          properties:
            committed: {type: boolean}
            first: {$ref: "#/components/schemas/Position"}
            last: {$ref: "#/components/schemas/Position"}
            lastCursor: {$ref: "#/components/schemas/Cursor"}
            declined: {$ref: "#/components/schemas/Declined"}
        receipt: {type: object, description: For an append with `ack`., required: [holds], properties: {holds: {type: boolean}}}
        clauses:
          description: One for each clause of the condition.
          type: array
          items:
            type: object
            required: [holds, matches, after, tolerate]
            properties:
              holds: {type: boolean}
              matches: {type: integer, format: int64}
              after: {$ref: "#/components/schemas/Cursor"}
              tolerate: {type: integer, format: int64}
        deadline:
          type: object
          required: [holds, notAfter, now]
          properties: {holds: {type: boolean}, notAfter: {type: string, format: date-time}, now: {type: string, format: date-time}}
        balances:
          description: The limits, and then each rule on each tag that it counts. A Declined names the first that does not hold.
          type: array
          items:
            type: object
            required: [holds, tag, balance, change]
            properties:
              holds: {type: boolean}
              limit: {type: integer, description: Counted from 0.}
              rule: {$ref: "#/components/schemas/RuleName"}
              tag: {type: string}
              balance: {type: integer, format: int64, description: Before this append.}
              change: {type: integer}
              missingAmount: {type: boolean}
              atMost: {type: integer, format: int64}
        head: {$ref: "#/components/schemas/Position"}
        cursor: {$ref: "#/components/schemas/Cursor"}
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
        after: {$ref: "#/components/schemas/Cursor"}
        before: {$ref: "#/components/schemas/Cursor"}
        since: {$ref: "#/components/schemas/Time"}
        until: {$ref: "#/components/schemas/Time"}
        limit: {type: integer, format: int64, minimum: 0}
        backwards: {type: boolean}
        count: {type: boolean, description: Return only the number of matches.}
        sum: {type: boolean, description: Return only the sum of their amounts.}
        newest: {type: boolean, description: Return only the type and position of the newest match.}
    Matches:
      type: object
      properties:
        events: {type: array, items: {$ref: "#/components/schemas/StoredEvent"}}
        truncated: {type: boolean, description: "More events match. `head` is then a safe `after` only for a decision that the rest cannot change, such as one on the latest event."}
        count: {type: integer, format: int64}
        sum: {type: integer, description: It may need 128 bits.}
        newest:
          description: Absent if nothing matches.
          type: object
          required: [position, type]
          properties:
            position: {$ref: "#/components/schemas/Position"}
            cursor: {$ref: "#/components/schemas/Cursor"}
            type: {type: string}
        head: {$ref: "#/components/schemas/Position"}
        cursor: {$ref: "#/components/schemas/Cursor"}
    Failure:
      allOf: [{$ref: "#/components/schemas/Declined"}]
      required: [error, message]
      properties:
        error: {enum: [conflict, declined, refused, unknown, invalid, rejected, not_found, method_not_allowed]}
        message: {type: string}
        clause: {type: integer, description: "conflict: the broken clause, counted from 0."}
        position: {$ref: "#/components/schemas/Position"}
        cursor: {$ref: "#/components/schemas/Cursor"}
        member: {type: integer, description: "conflict: the earlier member of the group that failed."}
        missed: {$ref: "#/components/schemas/Matches"}
        retryAfterMillis: {type: integer, description: "refused: when to try again."}
        key: {type: string, description: "unknown: the key to send again."}
        kind: {enum: [malformed, too_large, key_reused, beyond_head, other_history, unauthenticated, forbidden]}
        field: {type: string, description: "invalid: the field to fix."}
        earlier:
          description: "key_reused, for a lone append: where the key's own events are."
          type: object
          properties: {first: {$ref: "#/components/schemas/Position"}, last: {$ref: "#/components/schemas/Position"}, cursor: {$ref: "#/components/schemas/Cursor"}}
    Status:
      type: object
      required: [node, role, ready, head]
      properties:
        node: {type: string}
        role: {enum: [leader, follower, candidate, replica]}
        ready: {type: boolean}
        leader: {type: [string, "null"]}
        head: {$ref: "#/components/schemas/Position"}
        cursor: {$ref: "#/components/schemas/Cursor"}
        term: {type: integer, format: int64}
        history: {type: [string, "null"], format: uuid}
        ancestors:
          type: array
          description: The histories that this one has come from, its parent first.
          items:
            type: object
            properties:
              history: {type: string, format: uuid}
              cause: {enum: [vouch, accepted_loss, restore], description: Why the next history began.}
              fork:
                type: object
                description: The last entry that the next history took over.
                properties: {entry: {type: integer, format: int64}, position: {$ref: "#/components/schemas/Position"}, hash: {type: string}}
              sharedThrough: {$ref: "#/components/schemas/Position"}
              followers: {enum: [nobody, readers, everyone], description: Who may carry on with no position beyond `sharedThrough`.}
              sameCluster: {type: boolean, description: False across a restore whose parent was not declared dead.}
              forgotten: {type: boolean, description: "This node has --forget-history for it, or for a later one."}
        waitingFor: {type: [string, "null"]}
        members:
          type: array
          items:
            type: object
            properties: {id: {type: string}, peer: {type: string}, grpc: {type: string}, http: {type: string}, voter: {type: boolean}, zone: {type: string}}
        details: {type: object}
