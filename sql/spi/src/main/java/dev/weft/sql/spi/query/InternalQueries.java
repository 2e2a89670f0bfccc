package dev.weft.sql.spi.query;

import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.rpc.RemoteFailure;
import io.trino.spi.TrinoException;
import io.trino.spi.connector.CatalogSchemaTableName;
import io.trino.spi.connector.ColumnMetadata;
import io.trino.spi.connector.ConnectorViewDefinition;
import io.trino.spi.type.Type;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Runs SQL on this gateway on behalf of the system itself. Failures are {@link TrinoException}s, as a client would see them. */
public interface InternalQueries {
    /** Analyses a query without running it. */
    Description describe(InternalQuery query);

    /** The same, but it fails once it has spent the budget. Analysis computes some expressions, and those may never end. */
    Description describe(InternalQuery query, CpuBudget budget);

    /**
     * The text that keeps a view of an earlier release to what it means among those tables. No right is checked, since a view must keep its meaning
     * while its owner lacks one. So its failures are for no user to see.
     */
    String bind(ConnectorViewDefinition view, String user, Snapshot tables);

    /** Which of its settings the values of each column of a query depend on, in the columns' order. It does not run the query. */
    List<Set<ClientSetting>> settingsRead(InternalQuery query);

    /**
     * How each column of a query is computed from stored columns, in the columns' order, as one digest for each branch of a union.
     * Those depend neither on the tables nor on the choice of their rows. It does not run the query.
     */
    List<Set<String>> formulas(InternalQuery query);

    /** Does as {@link #formulas} does, but a digest also depends on each stored column's table, and on how that is joined. */
    List<Set<String>> formulasWithOrigins(InternalQuery query);

    /** A digest of all that each column depends on, which includes how its rows are chosen and grouped. Only the dates that choose the query's own rows are left out. */
    List<Set<String>> dependencies(InternalQuery query);

    /** The positions of the columns whose values a release of that format computed otherwise. It does not run the query. */
    List<Integer> withChangedValues(InternalQuery query, int format);

    /** Whether a release of that format may have given other rows, by an operation anywhere in the query. It does not run the query. */
    boolean mayHaveOtherRows(InternalQuery query, int format);

    /** A query's failure and its causes, outermost first, each as the type that it had on the node that threw it. */
    List<RemoteFailure> causesOf(Throwable failure);

    /** Plans a query without running it. */
    QueryEstimate estimate(InternalQuery query);

    /** How many {@link QueryEstimate#heldBytes} a query may have before the nodes that are up would spill them. */
    double heldBytesMax();

    /**
     * Runs a statement with a small result, whose values are as {@link Type#getObjectValue} gives them. Interrupting the
     * thread cancels it. Work on the workers may be repeated if one of them fails, unless the query's properties forbid it.
     */
    List<List<Object>> rows(InternalQuery query);

    /**
     * Waits a bounded time if many nodes have just started and take no tasks yet. A query keeps the nodes that it begins with,
     * so a long one ends sooner for that.
     */
    void awaitStartingNodes() throws InterruptedException;

    /** The address of the client whose statement has that id. */
    Optional<String> senderOf(String queryId);

    /** Parses a type's name, as {@link Type#getDisplayName} or a user writes it. */
    Type type(String name);

    /**
     * @param tables the tables read, also through views, as {@code catalog.schema.table}
     * @param functions the functions called, also inside views, including {@code current_user}
     * @param frozen the stored tables and views among them, as they are now
     */
    record Description(
            List<ColumnMetadata> columns,
            List<String> tables,
            List<FunctionUse> functions,
            FrozenTables frozen,
            List<TableUse> uses) {}

    /**
     * One mention of a table or a view.
     *
     * @param views those inside which it stands
     * @param mark tells an attached one from others that have had its name. It is empty unless the query is repeatable
     */
    record TableUse(CatalogSchemaTableName name, List<CatalogSchemaTableName> views, String mark) {}

    record FunctionUse(String name, boolean deterministic) {}
}
