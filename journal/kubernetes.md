# The Helm chart

## The problem

There was nothing to deploy on Kubernetes, and no cluster to try anything on. So the chart uses few mechanisms, and what can run as a process is run.
No option below was measured; each was judged by what it does to a quorum.

## Choices

| Question | Chosen | What lost, and why |
|---|---|---|
| Zones | One StatefulSet with a spread constraint. The zone's name comes from the pod's label. | A set for each zone knows its name on any version, but all sets update at once, whatever the budget says: three of five voters would stop together. An init container that asks the API needs a right to read nodes, and a client in the image. |
| Founding | By hand | A hook would found an empty history after the claims were lost and the chart installed again. |
| The seal | A memory `emptyDir`; a `hostPath` on request | A `hostPath` by default is refused under the baseline security standard. With one pod updated at a time, the others' seals are enough. |
| The budget | One voter, also of five | With two away, one reboot would stop the cluster until all five ran. |
| Certificates | One for all nodes, with a wildcard | A set cannot give each pod its own Secret, and members trust each other fully anyway. |
| Restoring | `idle`, in which pods only mount their volumes | An init container that restores an empty folder would also restore a voter whose disk was replaced later. |
| Listening | Every address | The pod's own address alone breaks `kubectl port-forward`. So the test replaces 0.0.0.0. |

## What the test found

[A token from a pipe was read twice](bugs/token-from-a-pipe-is-read-twice.md). Planning it found that a pod which is given another's old address would have been
taken for that one for good; see [names and addresses](names-and-addresses.md).
