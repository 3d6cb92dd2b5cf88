# A clock that was ahead stopped a regular expression from matching new topics

**Found by** a model tester, who had the clients and connectors.

**How it showed.** One node's clock was a day ahead while KIP-848 members subscribed by a regular expression. Once it was right again, that node's
groups never read a new topic, with no error, even under another coordinator.

**Cause.** A resolution is logged with its wall-clock time, and Kafka's coordinator resolves nothing until 10 s after that.

**Fix.** Before a heartbeat or join, a resolution that is dated in the future is logged again as due. That covers logs of earlier releases too.
A steady clock for the whole of Kafka's coordinator was not used: a term that began on a wrong clock would keep it, and store it in other records.

**Test.** `RegexClockTest`.
