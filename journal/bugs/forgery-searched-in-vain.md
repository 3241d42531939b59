# The fault run's forgery searched in vain

A run of edition v7 (seed 288602644, on starved cores) spent twelve minutes forging one segment, with a voter stopped, and was ended.

The forgery tries 2,048 masks for data that compresses to the batch's own length. It copies neither writers' names nor the further parts of appends, so for a batch that has
those the search is futile. It is now skipped if the plain lengths differ. Sixty batches of that run's log took over 50 s before, and 4 s after.

Only 7 of those 60 keep their length, so in v7 the records of a swapped segment moved. The forgery therefore copies the names and the parts now, and skips no search.
`ForgeryTest.alsoWithWritersAndFollowUps` failed before that.
