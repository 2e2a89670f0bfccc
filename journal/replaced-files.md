# A file on a mount that is replaced by one of its size and time

**The problem.** A file without an ETag was known by its size and its time of modification, which any program can set. `cp -p`, `rsync -t` and builds that fix all times do so.
A job then [trained on other rows than it had pinned](bugs/file-of-one-size-and-time-passed-for-another.md), and a scan could mix two files. The options were weighed, and not timed.

| Option | Verdict |
|---|---|
| A hash of the footer, which is read anyway | It holds sizes and bounds, and no checksum of the pages. Two values that change places leave it as it was. A listing would also have to read every footer again |
| A hash of the content | Each listing would read the whole table, and it [proves nothing either](#what-remains) |
| The inode alone | It misses a write in place, and a freed number is used again at once |
| The time of change alone | No program can set it, and every write, `touch` and rename over the file moves it. But `touch a/f b/f` can give two files the same one, and their folders can then be swapped |
| **The time of change, with the inode's number** | Chosen. It travels as an ETag does: in the split, the job's pin and the key of the remembered columns |

**Several nodes.** We had [rejected both](bugs/file-replaced-within-its-second-was-read.md) since they "can differ between two mounts of one share". That is true of the device's number, which we leave out, and of inodes that a client makes up, as under FUSE.
So an inode counts only between two nodes whose kinds of file system keep them. The time of change is the server's, as the other time is. If two nodes disagree on it, as separate copies at one path would, the statement fails, and no answer is wrong.

**When it is compared.** Whenever the file is opened, and by opening it again before rows pass that needed further bytes. The first catches a folder that is swapped and swapped back, and the second makes a client of NFS ask its server.

**Two writes within one tick** still share a time of change. A listing had waited for one tick only if a file seemed under ten seconds old, which failed on a store whose clock was further behind.
It now waits whenever this node has not waited for the same listing before, so no clocks are compared. That takes 20 ms, or two seconds on a store with whole seconds and no ETag. It also covers S3 without ETags wholly, where no client can set a time.

**The price.** One more `stat` for each listed or opened file. A `chmod`, a `chown` or a new hard link also moves the time of change, and fails a statement or a job that is reading the file.

**Older pins** have no tag, and are held to size and time as before. No weights come of them, since the upgrade ends every job, and another format's work is never computed again.

## What remains

A mount may show a changed file with its old size, times and inode, against POSIX. FAT and SFTP keep no time of change, and a write through a mapping may be dated late.
**No reader can be right there, however much it reads.** Take two files A and B with one footer, which differ in two pages. A writer puts A in place whenever the first page is read, and B for the second.
Every read, and every hash of any number of passes, then returns what it would of a file M that has those two pages and never changes. M is valid and must be read, so the reader answers from a file that never existed.
So it is an assumption, like that of a disk which keeps what it has synced. Hashes would catch the replacements that last, at the price of reading the table for each listing, and a mount does not say that it needs them.

## Tried by someone who did not write it

**The fix is accepted.** A writer exchanged two files of one size and time about twice a second, while statements read one `WITH` query of them twelve times, half of those with a `LIMIT`. Each way ran for 15 s, on ext4.

| The file is | Before: mixed answers, of all | After: mixed, refused, of all |
|---|--:|--:|
| Written over | 2 of 16 | 0, 18, of 34 |
| Renamed over | 4 of 31 | 0, 23, of 61 |
| Swapped with its folder | 4 of 49 | 0, 23, of 99 |
| Left alone | 0 of 55 | 0, 0, of 75 |

The old build ran on one node, and the new on two. Twelve replacements between statements, some with another name for a column, gave no stale answer or column. A job's batch was still listed after another program had read the file, and refused after a replacement.
No NFS or FUSE mount was tried.

- **The replaced test of whole seconds had become weaker.** It calls the wait itself, so nothing showed that a listing does. `everyListingOfAChangedTableWaitsForATick` does, and fails without that call.
- By reading, Linux dates a `write` when it begins. A single one that overwrites a large file in place, and lasts from before a listing until its rows have passed, is dated too early. That belongs to what remains above.
