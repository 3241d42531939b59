# On an H2 file, `await` returned true for rows that a crash then took back

## How it showed

A tester of the views awaited five sales and killed the process. Its successor's readers saw fewer, with no error, until
the view had applied them again.

## Cause

H2 saves a commit up to half a second later, and `PositionWatcher` answered as soon as it could read the checkpoint.

## Fix

Between reading the position and answering anyone, it has H2 save, waits for writes in the background, and flushes.

## Test

`H2FileTest.whatWasAwaitedIsThereAfterACrash`, which fails without the fix. It copies the file, so it does not test the
flush. `crashInASave` there now polls the checkpoint, since to await its event would save it.

## Cost

A save and a flush for each round of answers, so a file that is awaited often grows faster. That was not measured.
