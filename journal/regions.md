# The link between regions

**Problem.** A new cluster is often in another region. [Copies yielded](background-pace.md) to the link's delay, but used 57% of it, and writes still waited 4 s.
With live writes at half of the link, a hold made deliveries wait 153 s. Nothing limited the link as a whole.

## The design

| Part | Rule |
|---|---|
| `ClusterLink` | Each node counts what it sends to another cluster, and what it fetches from there, by kind. A round trip of 10 ms makes the link *distant*, and that or a limit makes it *scarce* |
| `LinkShare` | Under a limit, each node says in its state what it uses and whether it wants more, and works out its own share by max-min fairness. Entries get what heartbeats and calls leave, then consumers' reads, then copies. Each kind keeps 2% |
| `AnswerPace` | The holder sends each answer at the reader's rate, which the reader changes while it is under way |
| `SpareRate` | On a long link, the first fall is 15% whatever the queue, and the rate regains that in a time that follows the round trip |
| Standbys | Their entries keep to such a rate too. Their credit alone bore a queue of 50 ms and a burst of 1 MB for each pair of nodes |
| `HolderOrder` | A copy asks on its own side first, once for each chunk, and again when a node comes up there. A deposed leader stops crossing |
| `KeptReads` | What a consumer has read across the link goes into the store, while a copy is under way |
| Compression | The holder compresses its files' blocks, and `packs` keeps them as they come. What is still in the holder's memory goes as it is |
| `Patience`, `Dialer` | A distant peer's silence may last eight round trips longer. TCP's limits grow by its own round trip. A former member that has been down for under 3 s still counts as a copy |
| `LinkTerms` | Over a scarce link, history is copied first |

| Other ways | Why not |
|---|---|
| The controller deals out the limit | It would lapse, or stick, while the controller is down, and each change would cost a round of messages |
| An equal share for each node | The last large partition would get a 90th of the link |
| The holder keeps the limit | Requests would wait there until they timed out, and then go by the link between the two nodes |
| Each node scales its rate by the limit over the sum | States of resting links are up to 5 s old, so it would swing above the limit |
| A short queue for the standbys' credit | Credit returns after a sync, so a slow disk would pass for a full link |
| Compress the whole answer on the transfer loop | `packs` would expand it and compress it again |
