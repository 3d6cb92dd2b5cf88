# A transaction's scheduled messages came out of order

**Found by** a model tester (transactions with scheduled messages).

**How it showed.** One transaction sent 30 values of a key for one instant, which passed halfway. Consumers got 13 to 29, and then 0 to 12.

**Cause.** A record whose time is past stays in its place unless an earlier message is pending. That question did not see the messages of open
transactions. It was also asked too early: a batch that then waited for a marker or for its predecessor kept the answer, and passed a predecessor that
was scheduled.

**Fix.** `Schedule` knows the soonest time of each open transaction, and `DataService.propose` asks each time that it appends the batch. Only the
batch's own transactional id counts. Counting all was the first idea, but then any open transaction would take other producers' records out of their
places.

**Test.** `OpenTransactionStoriesTest.aPastRecordDoesNotOvertakeItsOwnTransactionsMessages`, and the two after it.
