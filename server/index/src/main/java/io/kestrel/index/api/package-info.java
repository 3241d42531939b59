/** What the index's users and all of its parts share: the view, the options and the exceptions. */
package io.kestrel.index.api;
