# A paused move left the target's own records unrepaired

**Found by** a model's reading of the change that made `move pause` stop copies, before any release. A story then showed it.

**How it showed.** A target member lost its disk during a pause. It got no records back until the resume, not even those written on the target, and neither did the next member that lost one.

**Cause.** A copy counted as planned whenever the former members were up. But they answer only for what came before the seal, and one that is short of room is left behind on the rest.
A follower also copied nothing until its leader had all the history, which is hours in a large move.

**Fix.** Holes after the move's seal are filled first, as a repair, and a follower does not wait for its leader to fill them (`RecentHoles`). `CopyPaceStoriesTest` has the story.

**Left.** Scheduled messages that were stored on the target still wait with the move's own copy.
