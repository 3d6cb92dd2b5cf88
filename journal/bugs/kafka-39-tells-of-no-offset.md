# At its groups' cut, Kafka 3.9 can say that a group has no offset

**Partly open. Found by** `GroupAdoptionIT`. [The design entry](../adopting-groups.md#wrong-guesses) has the counts, and the run on Kafka alone.

**Cause.** That coordinator checks that it owns the group, and reads it afterwards. If it has resigned in between, it answers "no offset" with no error. The consumer then resets.

**Fix.** Members read their offsets when a rebalance ends, which is when the group's record commits. The importer is in the ISR, so it does not fetch past such a record,
and the envoy elects only once the last that did commit is 1 s old (`RebalanceHold`).

**Cost.** On 3.9, commits behind a held record wait up to 1 s longer, and each partition with members takes 1 s more.
With 20 groups that rebalance all the time, a commit's worst wait at the release was 1.8 s. The race is too rare for that run to show the gain.

**Why the rest has no fix.** A consumer with `assign`, a lag monitor, or a member that takes over 1 s to ask leaves no trace in the log. These were reasoned about, and not built:

| Way to keep reads out | Why it fails |
|---|---|
| An ACL that denies them | Clients take that for fatal |
| A quota | It delays a read, which can still fall in the race |
| Another election first, so that the coordinator is loading | That election has the same race |
| Waiting for a lull | Reads cannot be seen from outside |

**Failed try.** An earlier run had wrong answers only beside commits, so the importer might have held all commits back before the election. On Kafka 3.9.1 alone, on three busy cores, a stopped follower played that part.
With eight readers, and 60 elections of each kind in turn, it gained nothing:

| Commits | Right reads | "No offset" |
|---|---|---|
| Running | 349,876 | 23 |
| Held back from 0.2 s before the election | 415,763 | 31 |
| None | 505,962 | 14 |

So the release on 3.9 still needs `--accept clients`.

**Test.** `GroupCutTest.onKafka39NoRebalanceEndsJustBeforeTheElection`.
