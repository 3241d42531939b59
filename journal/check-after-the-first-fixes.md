# The fault check after the first fixes

The runs are under way.
