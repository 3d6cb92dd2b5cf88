# Stories of overload pass only with their seed

**Found by** changes that added a message, and so shifted the dice. On other seeds, and without those changes, the first two failed more often than not.

| Story | Cause | What was done | Seeds that pass |
|---|---|---|---|
| After a shortage of disk had ended, one node was found slow | The simulated disk booked each task at the rate of the moment when it came. So a healed disk stayed stalled for seconds after the others, and the verdict was right | It serves its queue at its present rate (`Drive`) | 6 of 6 |
| A move to weak nodes left a write unanswered for 5 s | The simulated loop took clients' requests only when a slice of its turn left nothing over. So a saturated loop took none, where a real one runs its queued tasks in every turn | Each turn ends with its requests (`Loop`) | 6 of 8 |
| With all disks slow, one node stood aside, and its leaders were elected anew | **The product's.** `DiskWatch` timed one sync from its place in the queue, so a checkpoint's backlog passed for a stall, though the disk synced every 200 ms | A disk has stalled only if it has synced nothing for 3 s, or a sync has queued for 15 s | Not counted |

The stories themselves are unchanged. With the last fix, `ShortOfRoomTest.overloadAloneDeposesNobody`, which was expected to fail, passes on its three seeds.

**A wrong turn, and what it showed.** The loop first ended each turn with 32 requests, which is nearer to a real node. The move to weak nodes then passed on 6 seeds of 6. But two other stories failed:
nodes that all starve by turns hung up on their clients on 7 seeds of 8, and a node with a choked link kept its leaders for over 4 s on 5 of 8. So those stories pass only because that loop favours peers more than a real one does.
That step from 32 requests to one was a tuning of the simulator, and no fix.

**Since then** the loop takes 32 again. With credits and [one slow node at most](../slow-nodes.md#one-rule), those stories passed on seeds 1 to 3. `-Dbaton.story.seed=N` runs any story on another.
