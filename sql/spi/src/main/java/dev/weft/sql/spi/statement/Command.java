package dev.weft.sql.spi.statement;

import io.trino.spi.TrinoException;
import io.trino.spi.connector.ColumnMetadata;
import io.trino.spi.connector.ConnectorSession;
import java.util.List;

/**
 * A statement that is run by our own code, once, on the gateway that received it. It has a thread of its own, so it may
 * block for hours. The thread is interrupted if the client cancels or goes away.
 */
public interface Command {
    /** The procedure and table function that a command is translated into. */
    String ROUTINE = "run_command";
    /** How a command counts among the statements that a gateway lets run at once. */
    enum Weight {
        BRIEF,
        /** It reads a whole table, or does as much work. */
        SCANNING,
        /** It waits for something that has limits of its own, such as a job. */
        WAITING
    }

    default Weight weight() {
        return Weight.BRIEF;
    }

    /** Whether it is sent for what it changes, so that a client may do without its rows. */
    default boolean isUpdate() {
        return false;
    }

    /** Whether it changes nothing. Only such a command may run inside a transaction, whose snapshot it then sees. */
    default boolean onlyReads() {
        return false;
    }

    /** The shape of the result. With no columns, clients see a statement like CREATE TABLE rather than a query. */
    List<ColumnMetadata> columns();

    /**
     * Returns rows of the values that {@link ResultRows} accepts. The client sees the message of any exception; a
     * {@link TrinoException} also sets the error code.
     */
    List<List<Object>> run(Context context) throws Exception;

    /**
     * What a command knows of the statement that it runs for.
     *
     * @param session the client's user, start time and time zone
     * @param catalog the client's current catalog, against which unqualified names resolve
     * @param schema the client's current schema
     */
    record Context(ConnectorSession session, String catalog, String schema, StatementScope scope) {}
}
