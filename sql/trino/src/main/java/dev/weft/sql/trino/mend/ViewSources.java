package dev.weft.sql.trino.mend;

import io.trino.sql.tree.Node;
import io.trino.sql.tree.QualifiedName;
import io.trino.sql.tree.Table;
import io.trino.sql.tree.TableFunctionInvocation;
import java.util.List;
import java.util.Optional;

/** Knows what columns the tables, views and table functions in a view's query had when the view was created. */
interface ViewSources {
    /** Those of a source's present columns that it had then. In doubt those are all. */
    List<String> formerColumns(Node source, List<String> present);

    /** Whether {@link #formerColumns} can also judge the columns that a table function passes on from its input. */
    default boolean knowsPassedColumns(Node function) {
        return true;
    }

    /** Tells, before {@link #formerColumns} is asked, that all a table function's columns are its own. */
    default void passesNothingOn(Node function) {}

    /** Fails if a name that a relation of the query lacks is known to have meant one of its columns. */
    default void refuseIfLost(Node relation, QualifiedName name) {}

    /** Only a source has such a name. */
    static Optional<QualifiedName> nameOf(Node node) {
        return switch (node) {
            case Table table -> Optional.of(table.getName());
            case TableFunctionInvocation call -> Optional.of(call.getName());
            default -> Optional.empty();
        };
    }
}
