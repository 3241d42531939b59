# Two copies of the views' jar on one H2 file overflowed the stack

## How it showed

A tester of the views gave two applications their own class loaders and one H2. After about 5,000 events the
applications' own statements failed with `StackOverflowError`.

## Cause

`H2Saves` knew itself by `instanceof`, so each copy wrapped the other's before each piece of work.

## Fix

It compares the class's simple name, and the first copy serves both.

## Test

`H2SavesTest.aSecondCopyOfTheClassLeavesTheFirstInPlace`, which fails without the fix.

## Cost

The first copy's class loader stays in memory until H2 closes the file.
