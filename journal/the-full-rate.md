# Northwind at its full rate

**Question.** [A tenth](tenth-on-real-machines.md) carries Northwind's load for each node. But [at the full size](northwind.md) a third of that was once too much, and nobody knows whether the machines' network has a limit as a whole.
Do 60 nodes carry 1.5 million messages a second, and move them to 90 within 3 s? What grows with the realm and not with a node's share: the controllers' rounds, 33 group shards, each node's peers?

No smaller cluster has those counts. It takes one machine of 5 cores for each node, and 100 load hosts of 4, which keeps each under half of a machine's packets.
