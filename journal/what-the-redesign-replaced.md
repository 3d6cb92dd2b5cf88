# What the new flow control replaced

**Aim.** Some twenty mechanisms reacted to lateness, and most added work. They were to give way to four rules, and about fifteen classes were to go.

| Rule | Entry | Deleted | Kept, with a reason in that entry |
|---|---|---|---|
| A node grants what it can take to all who feed it | [Credit](credit.md) | `Throttle` of links, `HoldBack`, `WritePace` | `LinkRoom`, `LinkTurns`, `Follower.declines` |
| Background work gets what is spare | [Background pace](background-pace.md) | `BackgroundRate`, `CongestedCopies`, `JournalStrain` | `Headroom`, for earlier builds and a few readers |
| Planned handoffs share one queue | [One queue](one-queue-of-handoffs.md) | `MovePace`, `NodePaces`, `WaitLimit`, and seven planners' own budgets | `ReturnPace`, for Kafka's followers |
| Lateness relieves at most one node | [Slow nodes](slow-nodes.md) | `Evidence`, `Suspicion`, `ReactionBudget` | `SlowPeers`, `Starvation`, `HedgedCommits`, `LeaderOffload` |

**It is fewer rules, but more code.** Twelve classes went. Against 0.9.0, 64 came, of which about 30 serve these rules, and the rest storage, the data path and monitoring.
Numeric constants in `core`, `control`, `kafka` and `storage` rose from 1,355 to 1,458, counted as `static final` longs, ints and doubles. Most new ones are the windows and limits of the signals:
a queue's delay is simple to act on, and hard to measure apart from the loop that measures it.

**Wrong guess.** That windows and credit would need no thresholds. Twice on [real machines](the-new-flow-control-on-real-machines.md) a move stood still for one: a share of a loop that was spare.

**Next to go.** `LeaderOffload` gained nothing in its one trial, and `Headroom` repeats `Room`. Leaders that leave a low disk, and renewals, are still paced outside the queue.
