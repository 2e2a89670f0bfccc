# A gateway whose disk was failing was still given rows to write

- **Area:** store
- **Class:** PROMISE
- **State:** fixed
- **Found by:** the test suite, on 6f87bc74
- **Reproduction:** none
- **Test:** `TroubledNodesTest.theLeadAndTheJobLeaveAGatewayWhoseDiskCannotBeWritten`

**How it showed.** Once, in a run of the whole suite, a `CREATE TABLE AS` through such a gateway failed with "The disk of machine node-1 is full", although two sound nodes were there.

**Cause.** The gateway left itself out of the stages that it placed, but not out of scans, whose parts Trino's own selector deals out. Each node writes the rows that it reads, and a large file does not fit into the memory that stands in for a bad disk.
The test's scan had two parts for three nodes, so that one of the statement's restarts usually spared the gateway by luck.

**Fix.** The selector itself is told to give the gateway only what no other node can do, in place of the filters around it. The test gained a statement with three parts, with which it failed without the fix. Nothing else in it changed.

**Cost.** Such a gateway's own copies are read from the other holders.

**Second look.** Through a gateway whose disk was failing, on three nodes, on two, on one and with a dedicated gateway, scans, joins, bucketed tables, system tables, information_schema and models' tables answered as they did before the fault, and no statement was left without a node. Writes, loads, training and predictions succeeded wherever two sound nodes remained. With fewer, writes of rows and loads were refused with the name of the failing machine, and on two nodes a TRAIN had not ended when it was given up after 25 seconds.
