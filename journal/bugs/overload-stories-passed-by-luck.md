# Two stories of overload passed only with their seed

**Found by** a change that added a message, and so shifted the dice. On other seeds, and without that change, both failed more often than not.

**How it showed.** A move to weak nodes left a write unanswered for 5 s. And after a shortage of disk had ended, one node was found slow.

**Cause.** Both lay in the simulator. Its loop cuts a long turn into slices, and took clients' requests only when a slice left nothing over. So a saturated loop never took any, where a real one runs its
queued tasks in every turn. Its disk booked each task at the rate of the moment when the task came. So a healed disk stayed stalled for seconds after the others, and the verdict on it was right.

**Fix.** Each turn ends with up to 32 requests, however many slices it takes (`Loop`). A disk serves its queue at its present rate (`Drive`). The stories are unchanged, and now pass with seeds 1 to 6.

**Wrong guess.** That these were the known starvation of the port, and would have to wait for a new flow control.
