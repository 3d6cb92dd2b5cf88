# A leader hint sends Java consumers to a node's old address

**Found by** a model tester of moves and stops.

**How it showed.** A node came back at a new address, its old one dropped packets, and it became leader. Consumers stood still for 9 to 12 s in 3 of 4
runs, and in none of 3 on 0.7.0.

**Cause.** [Their hints have no endpoints](hinted-rack-stalls-java-consumer.md), so they dial the address that they know.

**Fix.** None yet. Left to try: give no hint for a node whose address has changed lately.

**Test.** None.
