# Letting in only those who belong

The reference is [docs/security.md](../docs/security.md). These are the choices behind it.

## Rights are judged on the statement's own snapshot

Trino offers two places for rules. The system-wide one is told names only, so it would have to consult the newest
catalog while the statement reads an older one: a table dropped and made again by someone else would lend its rights to
the old rows. The connector's is handed our transaction, and with it the snapshot. So `TableGuard` is the connector's, and
it also starts from "refuse", where the other starts from "allow". `SystemGuard` covers only what lies outside the catalog.

For the same reason an object's `Rights` are written, moved and deleted in the object's own transactions. Trino's hooks
(`tableCreated`, `tableDropped`) run after the commit, and a gateway that died in between would leave grants for a namesake.

Trino checks `SELECT` after it has resolved the columns, so "column cannot be resolved" would tell a stranger what a table
lacks. It asks for row filters first, however, and we refuse there. `GRANT` has our own parser, since Trino's privileges
are a closed list without `SCORE` or `TRAIN`.

## Who may see a model's source

The simple rule, "its owner", is wrong both ways: the owner may have lost the right, and a colleague may have it. We
analyse the model's query in the asker's name instead. That alone can be fooled by making a table of the old name, so
each `Rights` remembers the revision since which the object has had its name, and it must be older than the model. Jobs
outlive models and are told apart the same way. The price: after a source is dropped and made again, only the owner and
administrators see the inputs.

Hiding rows of `system.jobs` with Trino's row filters was rejected without trying: a user's own predicate may be evaluated
before the filter, and its error would quote a hidden value. The rows are left out before Trino has them.

A command is a table function, so a view could hold `TRAIN` or `DRAIN` and run it as whoever read the view. Views cannot call it.

## Passwords

One PBKDF2 hash of 600,000 rounds (OWASP's figure) took 150 to 170 ms of a core once warm. Trino's protocol sends the
password with every statement, so a gateway remembers a keyed SHA-256 of each one it has verified, under the stored hash;
a changed password then needs no invalidation. At most 48 requests wait for hashing, on half the cores, and the rest get
status 503, which the driver retries. PBKDF2 is in the JDK; Argon2 would resist GPUs better, but needs a library and
memory that a flood of guesses could claim.

Each sign-in takes a linearizable snapshot, so that a dropped user is refused by every gateway at once.

## Certificates and ports

A key pair derived from the secret lets every node issue its own certificate, with nothing more to copy. The first version
gave every cluster's authority the same name; a test that trusted two found that the trust store then keeps only one.

The HTTP server has one plain port and one for TLS. Choosing between two certificates by server name would fail for
clients that connect by address, so a gateway shows one certificate to everyone. Where only clients or only nodes use TLS,
the nodes move to the spare port. We missed at first that splits name nodes by port too: "No nodes available".

## What encryption costs

These figures are for records of our own, which [TLS has replaced](tls-links.md).

Measured on a shared machine with a load average between 100 and 250, so only processor time means anything.

| Processor time | In the clear | `--encrypt` |
|---|---|---|
| One link over loopback, 1 GB in 1 MB writes: sending, ns a byte (4 warm runs) | 0.16 to 0.17 | 0.33 to 0.39 |
| The same, receiving | 0.11 to 0.12 | 0.57 to 0.62 |
| 100 iterations on 3 nodes, 12 MB sent in each: all nodes, s (runs 1, 2, 3) | 26.1, 17.0, 15.6 | 29.8, 16.7, 15.5 |
| `count(DISTINCT comment)` over 1.5 million orders on 3 nodes, s (runs 1, 2, 3) | 30.1, 7.6, 6.7 | 35.2, 11.6, 7.9 |

The model was 1,024 wide with two hidden layers, as a pipeline with batches of 1,024. The link's figure predicts 0.8 s
more for each run of it, which is lost in the noise; the fingerprints were the same. It was not measured between machines.
With the setting off, a block link pays one null check for each system call, and still writes straight from the pool.

## Fuzzing

The module `fuzz` gives each of 15 readers 100,000 mutations of sound inputs, and fails on an unexpected exception, a
minute without progress, or too much allocation. It is not guided by coverage.

| Found | Fix |
|---|---|
| **A small uploaded Parquet file could end a node.** Trino's reader allocates what a file claims: 2 GB of heap ran out, and other inputs took 0.2 to 1 GB | `SizeInspection` checks the footer, the page headers and the lengths of texts first. The worst of 300,000 inputs now takes 33 MB |
| A spool's lengths, counts and offsets were believed, and its fuzzers had not finished after nine minutes | They are checked against the segment, the index and the file |
| The statement parser made 18 MB of garbage from a 20 kB statement | One matcher for each statement, not two for each look at a token: 5.5 MB at worst |

Damage to sound files cannot find those that are sound but expand: a list across a thousand pages, a megabyte's dictionary entry in every row, a footer of
four million empty entries. `ExpandingFilesTest` builds such files, and 300 random mixtures of them. The inspection now finds each column's longest row and widest value,
sets the size of batches from them, and reserves the worst case before it reads. The mixtures at once found what the first version had missed: a nested column's levels
are unpacked for a whole page, however short its rows.

`SizeInspection` decompresses pages of text, lists and deltas a second time; we did not measure that. Reading in a child process with
a small heap would also stop files that expand honestly, but would pay for a JVM and a cold JIT for each row group.
Nothing was found in handshakes, frames, encrypted records (ours then, and no longer fuzzed now that they are the JDK's), block links, the matrix code, copies, manifests, versions or CSV.
