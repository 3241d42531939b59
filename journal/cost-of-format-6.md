# What entry format 6 and its fixes cost

On the on-sale, no median of `1f761dac` for cost or latency lies outside the range of `e82adefd`. That says much about
cores and allocation, and little about tails, whose range was wide. Later commits were not timed.

The builds took turns, three times each, on a virtual machine that ran nothing else, but shared its host: 32 AMD EPYC
virtual cores, 125 GiB, one virtual disk with ext4, Linux 6.18 and JDK 25.0.3. The checkouts lay side by side as `start`
(`e82adefd`) and `candidate` (`1f761dac`), each built with `./kestrel --help`. The newer load, client and floor served
both, so **a change in the client's cost does not show here.** In each checkout:

    export AWS_EC2_METADATA_DISABLED=true
    ../candidate/kestrel bench onsale --node-build "$PWD/kestrel" --json

## The on-sale

Every run passed its audit, answered every call, lost no node, had no election and missed 8 targets. Latencies are in
ms. "Host" is the seconds that all cores together waited for the host, in a run of about 190 s (the first took 294).

| Build | Seed | Commits a second | Cores for 100,000 | Bytes an append | Floor | Host |
|---|---|---|---|---|---|---|
| `e82adefd` | 456825349 | 120,953 | 19.46 | 17,397 | 5.20 | 41 |
| `1f761dac` | 118218661 | 120,919 | 19.00 | 17,353 | 4.52 | 86 |
| `e82adefd` | 1170920554 | 120,903 | 18.96 | 17,493 | 4.78 | 3 |
| `1f761dac` | 722179334 | 120,876 | 19.05 | 17,408 | 4.64 | 50 |
| `e82adefd` | 1056624068 | 120,826 | 17.72 | 17,411 | 4.06 | 247 |
| `1f761dac` | 2090226736 | 120,930 | 18.96 | 17,397 | 5.08 | 73 |

| The same runs | Worst p99 | `hotSale` | `hotRefusal` | `bystanderInRush` | `bystander` | Its p50 | Subscribers' p99 |
|---|---|---|---|---|---|---|---|
| `e82adefd` | 39.3 | 39.3 | 34.5 | 35.6 | 27.4 | 11.2 | 22.6 |
| `1f761dac` | 99.3 | 84.6 | 99.3 | 91.8 | 45.6 | 12.9 | 32.2 |
| `e82adefd` | 46.6 | 29.5 | 46.6 | 41.7 | 22.7 | 8.5 | 17.4 |
| `1f761dac` | 54.0 | 54.0 | 36.0 | 40.5 | 26.4 | 10.4 | 45.2 |
| `e82adefd` | 591.9 | 104.3 | 591.9 | 304.1 | 93.7 | 20.3 | 80.7 |
| `1f761dac` | 86.1 | 40.2 | 86.1 | 70.0 | 30.5 | 10.7 | 48.3 |

The median of the worst p99 was 46.6 ms before and 86.1 after. It lies in the earlier range only because of the run with
592 ms. But the four slowest runs are also the four that waited longest for the host, in the same order. So a loss in
the tail is neither shown nor ruled out.

Mean time of each stage in `1f761dac`, in ms. `e82adefd` has no such metric.

| Node | Stage | Run 1 | Run 2 | Run 3 |
|---|---|---|---|---|
| Leader | `gateway` | 0.333 | 0.234 | 0.250 |
| | `resolve` | 0.044 | 0.021 | 0.020 |
| | `second_index` | 2.624 | 1.691 | 1.882 |
| | `queue` | 0.641 | 0.399 | 0.503 |
| | `batch` | 1.275 | 1.164 | 1.190 |
| | `replicate` | 5.545 | 4.287 | 4.520 |
| | `answer` | 0.003 | 0.002 | 0.002 |
| | Beside them: a sync of the log | 1.955 | 1.635 | 1.696 |
| | Beside them: a heartbeat's round trip | 0.491 | 0.425 | 0.435 |
| Followers | `gateway` | 0.281, 0.302 | 0.212, 0.213 | 0.218, 0.220 |
| | `resolve` | 0.007, 0.008 | 0.007, 0.007 | 0.007, 0.007 |
| | `bundle` | 0.451, 0.456 | 0.406, 0.405 | 0.414, 0.416 |
| | `upstream` | 8.875, 9.026 | 6.820, 6.824 | 7.254, 7.188 |

## Six crowds, on a starved machine

    ../candidate/kestrel bench onsale --crowds 6 --no-floor --seconds 5 --node-build "$PWD/kestrel" --json

**These runs are no baseline, and compare nothing.** They had another virtual machine with 32 cores, whose host kept the
cores waiting for 570 to 1,299 s in runs of 114 to 180 s. To save time they were shortened, which puts the crowds 5 s
apart instead of 10. Neither build kept up, and the two causes were not told apart. Every audit passed, and no node was
lost. Commits, cores and bytes are those of the first crowd's 5 s; ∞ means that over 1% of a group had no answer.

| Build | Seed | Commits a second | Cores | Bytes | Unanswered in all | Each crowd's worst p99, s | Host |
|---|---|---|---|---|---|---|---|
| `e82adefd` | 1551851147 | 75,247 | 22.4 | 25,818 | 568,975 | All ∞ | 1,295 |
| `1f761dac` | 1933803662 | 71,576 | 21.3 | 24,031 | 882,929 | All ∞ | 1,299 |
| `e82adefd` | 1982240108 | 142,042 | 16.4 | 21,681 | 2,139 | 7.5, ∞, 0.13, 0.13, 9.7, 8.2 | 790 |
| `1f761dac` | 687104357 | 44,918 | 32.7 | 36,515 | 1,480,570 | All ∞ | 1,197 |
| `e82adefd` | 1885367619 | 115,276 | 16.9 | 19,632 | 0 | 3.4, 8.5, 12.5, 12.7, 8.2, 4.1 | 675 |
| `1f761dac` | 339046095 | 99,627 | 18.5 | 20,418 | 987 | 10.6, ∞, 3.3, 0.51, 9.7, 5.8 | 570 |

The newer build's medians for commits and unanswered calls are worse than the earlier range. Its median wait for the
host was also longer, 1,197 s against 790. The comparison needs repeating on a quiet host.

## Not run

The overload (`--rate 500000`), `--crowds` at its full length, `--rules`, `--expiry`, every other scenario, and anything
on several machines. So `e82adefd` still has no usable record for an overload or for later crowds.
