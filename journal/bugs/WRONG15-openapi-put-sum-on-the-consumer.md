# The OpenAPI file put `sum` on the consumer

**Found by** an independent check of the interfaces (`api-openapi-puts-sum-on-the-consumer`).

**How it showed.** By the schema a limit could not sum, so it counted events.

**Cause.** Two schemas were inserted above the last line of `Limit`.

**Fix.** The line has moved.

**Test.** `OpenApiTest` compares each object of each request with the fields that the node's parser names. It failed for
this, and found nothing else.

**Cost.** None.
