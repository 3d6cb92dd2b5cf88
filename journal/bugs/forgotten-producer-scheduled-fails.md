# A forgotten producer's new scheduled message failed

**Found by** the model tester of clients and connectors.

**How it showed.** After an idle hour on crowded nodes, Java's send of a fresh scheduled message failed with "so old that it
may be stored already".

**Cause.** A batch's age was judged by its plain records' timestamps, and it had none.

**Fix.** The scheduled records' timestamps count too. It costs nothing.

**Test.** `ProduceTest.letsAForgottenProducerSendANewScheduledMessageInANewEpoch`.
