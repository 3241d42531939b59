# Data given as JSON was charged as fields

## How it showed

A reviewer of the raised charges sent 8 MB of data over HTTP as JSON arrays of digits. A node with 512 MiB of heap
refused them every time.

## Cause

`ValueCounter` charged for each comma as for a field, though an event's data stays text. A second limit lay behind that
one: the parser allowed 2,240,000 tokens in a body, those of the data among them. So no heap would have helped.

## Fix

Within a list or an object under the name `data`, only names are charged for. The parser keeps those, to find one that
is given twice. It reads no further if `data` stands anywhere but in an event, so nothing else can hide there. The
tokens of the data no longer count, since it has a limit in bytes.

## Test

`JsonDataTest`, on a real node, and `ValueCounterTest.theValuesOfAnEventsDataAreFree`. Both fail without the fix. The
first has the script's case, one of empty objects and one that is nearly all names.

## Cost

None. A body that spells the name `data` with escapes is charged as before.
