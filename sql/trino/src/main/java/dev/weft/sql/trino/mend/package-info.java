/** The cures for faults of the embedded Trino. {@code sql/trino/README.md} lists each, so that an upgrade can see which may go. */
package dev.weft.sql.trino.mend;
