# Proxies and browsers lost subscriptions, and balancers failed their probes

## How it showed

nginx held events back. An `EventSource` closed for good while its node was not ready, and could show no token. Reading
showed that a probe by `HEAD` or `OPTIONS` failed, as did any gRPC health check without a token, and the console's posts
behind an nginx that changes the `Host`.

## Cause

The HTTP API had been tried only with programs that connect directly and set their own headers.

## Fix

Streams ask not to be buffered or transformed. A refused `EventSource` gets a 200 whose stream ends after a `retry:`
line. It is known by its `Accept` or `Last-Event-ID`, so other readers keep their 503. This is an exception to "a node
that is not ready answers 503". Holding the stream open until the node was ready would have kept the browser from a node
that serves.

A subscription takes its token from a cookie too. A parameter would have put secrets into the proxies' logs.

Probes take those methods and any parameter. A gRPC check without a token is answered on its headers, so a stranger can
make the node hold nothing. `Sec-Fetch-Site: same-origin` outweighs a changed `Host`.

Nodes still speak only TLS 1.3, which Debian 12's nginx must be told to use towards them.

## Test

`ProxiesTest`, `TokensTest`, and `BehindNginxTest` with nginx and Chromium.

## Cost

An HTTP append compares its method once more.
