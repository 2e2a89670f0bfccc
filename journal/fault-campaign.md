# The fault campaign

The checker (`weft faults`, [guarantees](../docs/guarantees.md)) was written from the documents before its author had read
any of the system's code.
