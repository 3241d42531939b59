/**
 * Makes a crowd wait behind its own tag, before its appends are resolved, so that nobody else does. It only delays appends, so
 * nothing here can make an answer wrong. It has no thread or clock of its own. See journal/crowds.md.
 */
package io.kestrel.gateway.crowd;
