# `optimize` of a table with very many files ended the gateway

- **Area:** sql
- **Class:** CRASH
- **State:** fixed
- **Found by:** a trial of 19a2af73 with frequent small appends
- **Test:** `MillionFilesTest`, `TableCommitterTest`, `PruningTest`, `FragmentsTest`

**How it showed.** On 115,200 files of 40 columns, a gateway with a heap of 512 MB ended with "the node's heap is full".

**Cause.** The commit collected the entry of every file that was read, and an entry has a summary of each column: about 7 kB there.

**Fix.** Four places held something for each file:

| Place | Held for each file | Now |
|---|---|---|
| The files that `optimize` removes | An entry | Nothing. It removes what its filter passes, but for the files that were added meanwhile, which `TreeDifference` finds in the manifests that the two versions do not share |
| The check that no other change has overtaken a `DELETE`, `UPDATE` or `MERGE` | Two references, under every root that had changed | The same difference |
| The files that any write adds, as with very many partitions | An entry on the writer, and on the gateway also its JSON | A writer with over 1 MB of entries lists them in manifests itself, and holds at most 8 MB |
| The files that a `DELETE`, `UPDATE` or `MERGE` removes | A reference, about 130 bytes with its JSON | The same. Beyond a twelfth of the gateway's heap in JSON, about a million files at 512 MB, the statement is refused and names `optimize` |

`DROP`, `TRUNCATE` and `CREATE OR REPLACE` touch only a table's roots, a scan walks the tree, and `$files` refuses over 100,000 files.

With the same heap, the 115,200 files are now merged in 59 s. A table of 40,000 partitions and 40 columns was written, updated in every row and emptied.

A set of the removed files' ids would have been simpler, but still grows with the table. A set of their leases is far smaller, but is right only while no lease's files can come back in part.

**Cost.** `optimize` reads the manifests twice, as it did. The manifests of a large write overlap, since each writer sorts only its own files, so a lookup may read one for each writer. That was not timed.
