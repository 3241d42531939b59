# One name that listed two clusters was not refused

## How it showed

A name's records led to a node of each of two clusters. Every client and command wrote to whichever it reached, though
the same hosts in a list were refused. The documented way out, `ID@name`, failed in Java and the command line whenever
the other cluster's host came first. Python and TypeScript could also stay at an unready host, if only the name led to
the ready one.

## Cause

A name was one address with one connection, so discovery heard one host. In Python and TypeScript that connection took
the hosts in turn, so a status said nothing of where the next call would go.

## Fix

An address can be narrowed to one host, as `voters:50051 at 10.0.0.7`, and its certificate is still checked against the
name. Discovery hears each host as it hears each address of a list. Replacing the name by its hosts for good was
rejected, since the client would no longer follow a name that moves.

## Test

`NamesTest.aNameThatListsTwoClustersIsRefused`, and the like in `test_names.py` and `names.test.ts`.

## Cost

One look-up and a status call for each host when a client starts. A silent host delays the first call by a second, as
a silent address does. None on the path of an append.
