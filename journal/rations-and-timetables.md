# The rig for short resources and large runs

The host's disk varies by a factor of two within the hour, and decided most runs on one machine. Runs on many machines lost their time to commands that were typed late, and kept too little to trace a wait.

## Rations

A rationed job keeps the data in memory, and gives each node its own share of one resource. The ration is a multiple of what the load alone uses, metered for 10 s.

- Linux counts no write to memory, and a first sketch assumed 5,500 bytes a message. The preloaded library now counts the bytes that it charges, so the percentage stays true when the data path changes.
- But a leaner build would then get a smaller machine. So each job prints its ration, and `RATION` gives the other build the same.
- One account in a mapped file makes all nodes share a disk, as both clusters do on one machine.
- **At low rates a disk's percentage means little.** At 2,000 messages a second most bytes are the padding of journal writes to whole pages. A quarter of that use still carried the load, with a worst wait of 1.9 s. Use the rate that is to be judged.

Each job has been run once, at 2,000 messages a second on a busy machine, to see that it works. None has yet been run at its true size.

## The timetable

| Who tells a host what to do | Why not |
|---|---|
| A conductor, with an agent on each host | Another protocol and port, which fails in the same storms as the realm, and runs what it is sent |
| The clock alone | A move took 114 to 270 s. Slots long enough for that leave a thousand cores idle |
| Each host asks for `move status` | That looks at every partition and asks every node, on the loops that are being measured |
| **The clock for the start, and then the realm's metrics** | Chosen. It took three more gauges |

A failed step pauses the move, which every host sees. If even that fails, each host stops at the step's limit by itself.

The whole timetable has run once, on one machine with three nodes to four. Its first two steps have run [on 225 machines](where-the-time-goes.md).
Its loss of power drops a host's packets and kills its nodes, but loses no written page. Its upgrade restarts the same build.
