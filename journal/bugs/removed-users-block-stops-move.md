# A removed user's block stops a move

**Open, with no attempt and no test yet. Found by** a model tester of the fixes for adoption and security.

**How it shows.** After `user block` and `user remove`, `move start` is refused. Its first remedy fails, as the target knows no such user. The second, `user unblock`, works.

**Cause,** by reading. `BlocksLeftBehind` counts names that `UserBlocks.isKnown` refuses.
