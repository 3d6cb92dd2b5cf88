# Of two `move limit` commands at once, one was acknowledged and lost

**Found by** a model's reading of `Moves`, and shown by the test below.

**Cause.** Each command writes the whole move. The catalog's leader refused the second as overtaken, and its node sent
the very same change again, with the other's limit as it had been. A pause, a release or a repeated start did the same.

**Fix.** A change of the move is sent only while the node's copy still shows the move that it was worked out from.
Otherwise the command starts again.

**Test.** `RepeatedMoveStoriesTest.commandsThatComeAtOnceKeepEachOthersLimits`.
