package dev.weft.sql.tables.connector.read;

import io.trino.spi.connector.ConnectorSplit;

/** One of the few splits of a lookup that a gateway runs by itself. Its file may be worth an index. */
public record LookupSplit(FileSplit range) implements ConnectorSplit {}
