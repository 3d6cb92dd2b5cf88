# Telling a torn journal from a damaged one

**Problem.** Replay stops at a bad checksum. If that write was torn, it was never acknowledged and may be cut
off. If it was damaged later, cutting it off silently drops acknowledged entries and votes.

**Options**, reasoned and not built, except the last.

- A checksum on each record, and "damage if any good record follows". A group commit writes many records at
  once and a disk may keep the later sectors alone, so ordinary power losses would look like damage.
- A second copy of each header, stored apart. It costs a second place to write in every commit.
- Look for zeroed sectors in the bad write. It rules out recycling files, and zeroing doubles the bytes written.
- **One frame for each sync**, written only after the last is durable. Any valid header then proves that all
  before its position was durable. It costs 24 bytes a sync.

**The last frame** has no header after it, and on a quiet node it stays last for hours. So a writer that goes idle
leaves an empty frame, unsynced, which the next frame overwrites. It must be overwritten and not appended to:
otherwise two unsynced frames would follow one another, and the proof would be lost.

Once frames went [past the page cache](big-batches.md), that empty frame would have cost a second trip to the device. Writing it only after 20 idle ms was
built and dropped: a process killed in that time left its last frame unproven. So the position now goes to a file of its own, `end`, after every sync and before any
acknowledgement. It is never synced, and costs one write to the page cache. It also covers a busy writer, which the empty frame did not.

**Missing files** leave no checksum to fail, so a manifest names the first and the last. It is updated in the
background when a file is prepared, never in a commit.

**On damage we do not guess.** The disk's id names the journal's folder, so one atomic write of `identity` both sets
the journal aside and makes the node a blank disk, a case that the protocol already handles.

## When damage is looked for

Damage is found when records are read, by `baton verify`, and by each node's own check. Both read the journal too, and
have it written anew if it is damaged. After one reading it is passed over for a second for each 8 MB of it. The node's
check reads the whole store at 8 MB/s, or as much faster as it takes to get round in `scrub.period.hours`, a week by default, and then rests
for an hour. After a restart it goes on where it had come.

## Details that the manual leaves out

These are as of 0.11.0.

### What a node does

| Fault | Result |
|---|---|
| A failed write, fsync or read, a destroyed listening socket, or a broken invariant | The node logs the cause and halts with status 70, and systemd leaves it stopped. So does a start that meets one. Mend the disk, and start the node |
| A damaged or missing journal file | The journal is set aside, and peers repair the node. The old `journal-*` folder may be deleted. The store is set aside too, as below |
| The store's folder comes from another disk | It is set aside, as below |
| Damaged or missing records | They are never served, and are copied again from a peer. A pack in which a start finds nothing is renamed to `N.pack.damaged` |
| `identity` or `erasures` is damaged, or `identity` is missing beside records | The node refuses to start. Empty the folder |

Damage is found when records are read, by `baton verify`, and by each node's own check, which reads the whole store once in
[`scrub.period.hours`](../docs/reference.md#configuration). The last two also read the journal, and have it written anew if it is damaged.

A store that is **set aside** is renamed to `segments-aside-N` or `packs-aside-N`, and nothing is served from it. The
node takes back each chunk that matches the log's digest, and copies the rest from peers. It frees what is left once the
partition's leader has confirmed that nobody needs it. It keeps what may be another realm's, and what `recover` may have
given up: delete that folder yourself, while the node is stopped.
