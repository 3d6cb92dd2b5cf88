# Recover did not list the scheduled messages that it gave up

**Found by** the model tester whose part was recovery. Fifty acknowledged scheduled messages were lost, and the list spoke only
of offsets, which they do not have.

**Cause and fix.** The words were fixed. Both commands now name the latest scheduled messages. No survivor can count
them. It costs nothing.

**Test.** `RecoveryStoriesTest.theThirdCopyKeepsItsRecordsAndCommitsAndTheRealmGoesOn`.
