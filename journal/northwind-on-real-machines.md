# Northwind on real machines

**Questions.** No run on real machines has reached the timetable's kills and cuts, and none at the full size has been checked to its end.

1. Does the whole timetable run over a real network? Six nodes to nine, at a node's share of 900,000 a second, is the smallest realm that can say, and it proves the scripts.
2. What does the new flow control do among 60 nodes and 90, with 24,000 partitions? What is the highest rate at which it keeps 3 s, and which resource is short beyond that?
   150 nodes do not fit in one machine's cores, and the model did not foresee the last large runs.
3. Why does a real node that loses half of its cores [shed its leads](shedding-leads.md) so much more slowly than the model's? Its network loses those cores too, which no process on one machine shows. Twelve nodes give it eight peers.
