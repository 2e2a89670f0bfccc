package dev.weft.sql.spi.statement;

import dev.weft.cluster.catalog.Snapshot;
import io.trino.spi.connector.ConnectorTransactionHandle;

/** One statement's view of the catalog, and who sent it. It exists only on the statement's gateway. */
public interface StatementScope {
    /** The scope behind the handle that Trino passes to a table function's {@code analyze}. */
    static StatementScope of(ConnectorTransactionHandle transaction) {
        return (StatementScope) transaction;
    }

    /** The statement's one linearizable snapshot. The files that it names are kept until the statement ends. */
    Snapshot snapshot();

    /**
     * Keeps the files of a catalog entry for the whole statement. A provided table outside the schema {@code system}
     * must call this for each entry whose files it will read, or they may be collected.
     */
    void noteRead(String key);

    /** The user who sent the statement. */
    String user();

    /** Whether this is the scope of a transaction that a client began. Its snapshot may be much older than the statement. */
    boolean spansStatements();

    /** Whether this is a model's query, which runs in its owner's name for whoever trains the model. */
    boolean isQueryOfAModel();

    /** Whether the record with this key is among the frozen tables of an internal query, and this user needs no right to it. */
    boolean isFrozenFor(String user, String key);
}
