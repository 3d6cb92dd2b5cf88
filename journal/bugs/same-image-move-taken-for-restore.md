# Folders that moved to machines from the same image were taken for backups

**Found by** the model tester who checked the detection of restores, on real processes. A stopped cluster's folders were copied to
`/var/lib/baton` on new disks, made from the image that the old ones came from. No partition had a quorum.

**Cause.** A place was known by the birth of the folder above, and `/var/lib` is born when the image is built.

**Fix.** `/etc/machine-id`, which a first boot makes, is part of the place of a folder that is not mounted. Clones that share that
id too still pass for one machine. They stop, and lose nothing.

**Cost.** A backup on such a new machine is no longer found out by chance. The manual never promised that.

**Test.** `RealFilesTest.machinesFromOneImageAreDifferentPlaces`.
