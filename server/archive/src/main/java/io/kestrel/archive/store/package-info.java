/** A folder or an S3 bucket, as named objects. Nothing here knows what they hold. */
package io.kestrel.archive.store;
