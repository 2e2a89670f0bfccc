package dev.weft.sql.spi.statement;

import dev.weft.cluster.catalog.Snapshot;
import io.trino.spi.connector.ConnectorTransactionHandle;

/** What one statement sees. It exists on the statement's gateway only. */
public interface StatementScope {
    /** The scope behind the handle that Trino passes to a table function's {@code analyze}. */
    static StatementScope of(ConnectorTransactionHandle transaction) {
        return (StatementScope) transaction;
    }

    /** The statement's one linearizable snapshot. The files that it names are kept until the statement ends. */
    Snapshot snapshot();

    /** A provided table outside the schema {@code system} names each entry whose files it will read, or they may go. */
    void noteRead(String key);

    /** Who sent the statement. */
    String user();

    /** Whether the record with this key is one of {@code Query.frozen}. */
    boolean isFrozen(String key);
}
