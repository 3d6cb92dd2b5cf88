# The close that woke kafka-python reordered its messages

**Found by** the client test's `table`, on saturated cores.

**How it showed.** kafka-python 2.3 without idempotence had 33 messages out of order as leaders returned to an upgraded node. Its log showed a
[prompt](paused-kafka-python-doubles-in-move.md), and 508 ms later a close that failed two requests in flight. Two more closes followed in 2 s.

**Cause.** A prompted producer connects again within its throttle, and has no timer for the throttle's end. So the node closed each new connection
from that address that stayed silent for 500 ms (`EarlyReconnects`). A producer that was only late, or that sends rarely, wrote across that close, and
queued its batches again in reverse. The same close could fail a commit of a consumer on that host.

**Fix.** That connection is prompted too. One that awaits nothing is woken just as well, and one that has begun to send reads on.

**Cost.** One more "Protocol out of sync" in its log.

**Test.** `DistantProducersTest.kafkaPythonThatComesBackInItsThrottleIsWokenByAnotherPrompt`.
