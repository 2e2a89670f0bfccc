# Different decimal ids beyond 2^53 were taken for one

- **Area:** models
- **Class:** WRONG
- **State:** fixed
- **Found by:** a tester of the core, on a84f818c
- **Reproduction:** none
- **Test:** the script `feed/long-ids.sql`, `BlockCellsTest.hashesTellApartNeighboursThatADoubleWouldRoundTogether`

**How it showed.** With ids of 20 digits that follow each other, a holdout of a fifth took none of 5,000 rows, so no job was published. On 2.2 million rows, `training_batch` listed 611 different ids in a batch of 4,096. That case holds now; the two tests were not run without the fix.

**Cause.** A decimal was hashed by way of its double. A row's side follows from that hash, and rows with one hash that are the same example are spooled as copies, with the first one's id.
Timestamps likewise lost what is finer than microseconds, or than milliseconds if they have a zone.

**Fix.** A new model's scans add those digits to the hash, in every scalar column. A value that has none keeps its hash, so most new models have the batches that they would have had. `Encoding` records the rule in `exactHashes`.
By reading, the cousins were sound: a bigint is its own hash, a class is known by its exact text, and a decimal cannot be embedded. The elements of a vector are still hashed as they are read, as doubles.

**Cost.** An older model keeps its hashes, its batches and so this fault, and must be created again. A scan reads each decimal twice, and prints one of over 15 digits. This was not measured.

**Second look.** Five models with long decimals and fine timestamps were made by the previous release, and five by the build before. After the upgrade they and their clones trained on to the same fingerprints and holdout losses as before it, and an old batch listed the same ids. The hashes of new models were only read.
