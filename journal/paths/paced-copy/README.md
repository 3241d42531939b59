# A copy at a fixed pace

`pace.patch` holds all of a node's file copies to 150 MB a second. It was an experiment, so the figure is in the code.
[copying-files.md](../../copying-files.md#a-pace) says what it gained and cost. To repeat it, apply the patch with `git apply`, and run this with and without it:

    ./kestrel bench catchup --empty --behind 30000000 --scale 0.03
