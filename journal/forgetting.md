# Forgetting a fan

Fans may ask to be forgotten, and the log keeps everything. The options were weighed by argument, not by measurement.

| Option | |
|---|---|
| Erase events in the store | It breaks the hash chain that healing rests on, and cannot reach backups or archives. |
| Keep personal fields only in SQL | The simplest, and right if their history is not needed. But then a change takes two writes, and a view cannot be rebuilt from the log. |
| A key for each fan, inside the store | The keys would be copied with the log, to the very places from which nothing can be deleted. |
| **A key for each fan, in the application's database** | Chosen. It needs nothing from the store, so it is [a recipe](../docs/modelling.md#forgetting-a-person) and not a feature. |

**The event comes before the key's destruction.** In the other order, a crash between the two would leave her fields in every view.
In this order it leaves a key, which the next `Fans.open` destroys. The same step repairs a restore of either side.

**A forgotten fan keeps a row.** If a missing row meant "forgotten", a view that was pointed at the wrong database would drop everyone's fields without a word.

**Personal fields are appended under a condition.** Otherwise a server that encrypted one just before she was forgotten could append it just after, and a view that
applied it before the key was gone would keep it for good.

**The JDK's AES-GCM is used directly.** Tink would be the choice for rotating keys or a key service, but the recipe is meant to be read and copied, and needs one primitive.
