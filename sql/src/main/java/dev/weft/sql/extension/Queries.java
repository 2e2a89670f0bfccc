package dev.weft.sql.extension;

import io.trino.spi.Page;
import io.trino.spi.TrinoException;
import io.trino.spi.connector.ColumnMetadata;
import io.trino.spi.function.FunctionKind;
import io.trino.spi.type.Type;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/** Runs SQL on this gateway on behalf of the system itself. Failures are {@link TrinoException}s, as a client would see them. */
public interface Queries {
    /** Analyses a query without running it. */
    Description describe(Query query);

    /**
     * Runs a statement to its end, handing over each page of its result once. Interrupting the thread cancels it. Work on
     * the workers may be repeated if one of them fails, so a function with side effects must tolerate that.
     */
    void run(Query query, Consumer<Page> pages);

    /** Runs a statement with a small result. Values are as {@link Type#getObjectValue} gives them. */
    List<List<Object>> rows(Query query);

    /** Parses a type's name, as {@link Type#getDisplayName} or a user writes it. */
    Type type(String name);

    /**
     * @param tables the tables read, also through views, as {@code catalog.schema.table}
     * @param functions the functions called, also inside views, including {@code current_date} and its kin
     * @param constructs which of LIMIT, OFFSET, FETCH, TABLESAMPLE and TABLE FUNCTION it uses, also inside views
     * @param frozen the stored tables and views among them, as they are now
     */
    record Description(
            List<ColumnMetadata> columns,
            List<String> tables,
            List<FunctionUse> functions,
            Set<String> constructs,
            FrozenTables frozen) {}

    /** @param window whether it was called with an OVER clause */
    record FunctionUse(
            String name, List<Type> argumentTypes, FunctionKind kind, boolean deterministic, boolean window) {}
}
