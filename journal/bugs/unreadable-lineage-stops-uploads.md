# An unreadable list of histories stopped all uploads

## How it showed

An independent check of the archive had a bucket refuse to read the object under `histories/`, as cold storage does. After
a restart nothing more was uploaded. `d09e3105` went on.

## Cause

The new mending of that list reads it before the uploader is made, and any failure but damage ended the turn.

## Fix

`Succession` logs such a failure, and goes on.

## Test

Only that check's own script, with a stand-in bucket. The suite has none yet.
