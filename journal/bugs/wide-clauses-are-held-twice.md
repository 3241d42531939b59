# Wide clauses were held twice, and charged once

## How it showed

`ChargedMemoryTest` failed for clauses with thousands of names: a waiting append held up to 1.4 times its charge.

## Cause

The gateway keeps a request's model until the answer, and the findings decoded the same queries again from the flat bytes. A conflict decoded them once more.

## Fix

A large `FlatGroup` keeps each query's model once. If it was made from a model, it uses that one's queries.

## Test

`ChargedMemoryTest`, unchanged, and `FlatGroupTest.aWideQueryIsInMemoryOnceHoweverManyStepsDecodeIt`.
