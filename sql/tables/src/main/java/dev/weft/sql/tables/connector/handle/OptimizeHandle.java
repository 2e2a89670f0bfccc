package dev.weft.sql.tables.connector.handle;

import io.trino.spi.connector.ConnectorTableExecuteHandle;

/** The table whose small files a statement merges. */
public record OptimizeHandle(ScanHandle table) implements ConnectorTableExecuteHandle {}
