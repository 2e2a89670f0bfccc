# Attached catalogs

**The problem.** `weft load` sends every byte through one client and one gateway, at about 100 MB/s. That is five days for 40 TB. Such data already lies on S3
as Iceberg or plain Parquet, where every node could read it at once. Trino has connectors for both, but they expect a metastore, a configuration file on each node, and one coordinator.

The options below were weighed by argument. Only the chosen ones were built.

**Where a catalog is recorded.** Trino's `CREATE CATALOG` changes one coordinator's memory. A file on each node would need 400 restarts to change a key. So a catalog is a record in our own
replicated catalog, and `AttachedCatalogManager` looks it up for each statement that names it. Workers get its properties with their first task, as in Trino.

**A folder in place of a metastore.** Trino's file metastore keeps its own description files beside the data, so existing folders would each need a `CREATE TABLE`, and two gateways could overwrite each other's
commits. Keeping the pointers in our catalog would be safe, but no other program could find the current version. `FolderMetastore` keeps nothing: it describes what it sees. Every commit is the creation
of one file that must not exist yet, which S3 and a hard link both offer. For Iceberg that is the next `vN.metadata.json`. That choice was wrong, and
[the catalog now keeps the pointers](iceberg-pointers.md).

**Writing plain Parquet.** The Hive connector writes straight into the table's folder and then commits to the metastore. With the folder as the metastore, a reader would see half a table, and a paused
worker could add a file of an abandoned attempt after the clean-up. It also cannot write instants, and its files have no extension. So Hive only reads. Our own small writer names its files so that they can be
recognised, and such a file counts only if the manifest lists it.

**Credentials.** Hiding them wherever Trino shows a statement or a plan would have to be kept up with every release. They are encrypted before Trino sees the statement instead, and decrypted only to build the connector.
The filter goes by tokens and treats every property that it does not know as secret, so a misspelt or malformed statement leaks nothing either.

**Memory.** The connectors' jars stay off the class path, behind a class loader that opens them on first use. The test checks that no node has one open before.

**What went wrong.**

- The loader was at first registered when a node made its first catalog. But a worker decodes its task, which names the connector's classes, before that. Gateways hid the fault, and the test with a fourth node found it.
- Our own task transport had always sent an empty map of table credentials, which Iceberg requires.
- Trino starts a write on one node and adds others as the data grows. For a copy, each node should write what it reads, so that scaling is off.
- Trino asks for Glacier's restore status in every listing, and S3Proxy refuses the whole request for it. `PlainListings` removes the question.
- `SHOW TABLES` listed every subfolder, and so also a table whose write had failed with its gateway, though nobody could read it. The first test that killed a gateway found this.
  The listing now looks into each subfolder, as far as the first file that makes a table.
- The engine checks only the right to create a table for `CREATE OR REPLACE`, which would have let anyone with that right destroy any table.
