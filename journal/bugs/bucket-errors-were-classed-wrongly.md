# A bucket's errors were classed wrongly, and no role could be assumed

The SDK's retries were off. Our own list took every 403 for final, a wrong clock's included, and tried every 400 for ten
minutes, a wrong region's included. Any failure of the first call ended a restore after five seconds. With an endpoint the
region was always `us-east-1`, and the release lacked the jars by which the SDK assumes a role.

The SDK now retries each call, and its strategy says which errors are worth waiting for (`S3Failures`).

| Option | Verdict |
|---|---|
| Leave the whole ten minutes to the SDK | No. It does not retry a body that breaks off or fails our checksums, and a folder needs the same wait. |
| End at the first final error | No. The fault run flips bits in answers, so an error counts only when it is repeated. |
| Wait ten minutes from the first call, whatever fails | No. An unknown name, a refused connection or a failed handshake is more likely a typing mistake. |

Three surprises in the SDK:

- Its chain of credentials keeps only the text of each failure, which may hold a secret. So the source that was set up is
  asked again for a typed one. Otherwise a token service that throttles looks like no credentials at all.
- With no region it ignores `AWS_ENDPOINT_URL_STS` and calls `sts.amazonaws.com`. The first run of the test tried to
  resolve that name. The bucket's region is now the process's if that has none, and in the test no name resolves.
- It replaces any exception that was caused by an unknown host, so ours keeps its reason in a field.

**Test:** `BucketAccessTest`, against stand-ins. Amazon's own services and single sign-on have not been tried.
