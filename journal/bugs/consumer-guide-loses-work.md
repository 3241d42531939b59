# Three recipes of the consumers' guide lost work (LOSS9, LOSS4, WRONG7)

Found by independent checks of the recipes and the runbooks.

| How it showed | Cause | Fix |
|---|---|---|
| After the commands under "Parked messages", the consumer was gone. | The block ended in `delete`, where the text explained `discard`. So did the command's help. | `delete` has a section of its own, which says what it forgets. |
| Two sales in one append got one ticket. | All three workers read only the first event, and acknowledged the message. | One append has a ticket for each event. |
| After a restore, a mailer took a new sale for a repeat. | The guide and the clients' comments gave the position as an idempotency key. It names an event only within a history. | The event's `id`, or its order and seat. The history with the position would repeat effects after a vouch. |

## Test

`ConsumerGuideTest` gives each language's worker an append of three sales. For the other two it checks the guide's words.
