package dev.weft.sql.trino.mend;

import static io.trino.spi.StandardErrorCode.UNSUPPORTED_TABLE_TYPE;

import dev.weft.sql.spi.Fault;
import dev.weft.sql.spi.Mend;
import io.trino.Session;
import io.trino.metadata.MetadataManager;
import io.trino.metadata.QualifiedObjectName;
import io.trino.metadata.QualifiedTablePrefix;
import io.trino.spi.ErrorType;
import io.trino.spi.TrinoException;
import io.trino.spi.connector.RelationCommentMetadata;
import io.trino.spi.connector.SchemaTableName;
import io.trino.spi.connector.TableColumnsMetadata;
import java.lang.invoke.MethodHandle;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.function.UnaryOperator;

/** A listing takes any failure to look a table up, even an outage of the catalog, to mean that there is no such table. */
public final class ListingMends {
    private ListingMends() {}

    @Fault(
            is = "A listing that names one table is empty if the lookup fails, as in an outage of the catalog",
            cure = "The listing fails",
            test = "`IcebergFiltersTest`")
    @Mend("metadata/MetadataManager.handleListingError")
    public static void lookupFailed(MethodHandle original, RuntimeException failure, Object name) throws Throwable {
        if (!showsNoTable(failure)) {
            throw failure;
        }
        original.invoke(failure, name);
    }

    /** Connectors leave out a table that they cannot describe. Each such table is asked for by its name, which tells why. */
    @Fault(
            is = "A listing of many tables leaves out the columns or the comment of one that cannot be read",
            cure = "Each such table is asked for by its name, and the listing fails with that",
            test = "`IcebergFiltersTest`")
    @Mend("metadata/MetadataManager.listTableColumns")
    @SuppressWarnings("unchecked")
    public static List<TableColumnsMetadata> columns(
            MethodHandle original,
            MetadataManager metadata,
            Session session,
            QualifiedTablePrefix prefix,
            UnaryOperator<Set<SchemaTableName>> visible)
            throws Throwable {
        var tables = new ArrayList<>((List<TableColumnsMetadata>) original.invoke(metadata, session, prefix, visible));
        if (prefix.getTableName().isEmpty()) {
            Set<SchemaTableName> leftOut = new HashSet<>();
            metadata.listTables(session, prefix).forEach(name -> leftOut.add(name.asSchemaTableName()));
            tables.forEach(table -> leftOut.remove(table.getTable()));
            for (SchemaTableName name : visible.apply(leftOut)) {
                var one = new QualifiedTablePrefix(prefix.getCatalogName(), name.getSchemaName(), name.getTableName());
                tables.addAll(metadata.listTableColumns(session, one, visible));
            }
        }
        return tables;
    }

    /** Connectors show no comment for a table that they cannot describe, so each table without one is asked again. */
    @Fault.SameAs("ListingMends.columns")
    @Mend("metadata/MetadataManager.listRelationComments")
    @SuppressWarnings("unchecked")
    public static List<RelationCommentMetadata> comments(
            MethodHandle original,
            MetadataManager metadata,
            Session session,
            String catalog,
            Optional<String> schema,
            UnaryOperator<Set<SchemaTableName>> visible)
            throws Throwable {
        return ((List<RelationCommentMetadata>) original.invoke(metadata, session, catalog, schema, visible))
                .stream()
                        .map(listed -> listed.comment().isPresent() || listed.tableRedirected()
                                ? listed
                                : lookUpComment(metadata, session, catalog, listed.name()))
                        .toList();
    }

    private static RelationCommentMetadata lookUpComment(
            MetadataManager metadata, Session session, String catalog, SchemaTableName name) {
        Optional<String> comment = Optional.empty();
        try {
            comment = metadata.getTableHandle(
                            session, new QualifiedObjectName(catalog, name.getSchemaName(), name.getTableName()))
                    .flatMap(table ->
                            metadata.getTableMetadata(session, table).metadata().getComment());
        } catch (RuntimeException e) {
            if (!showsNoTable(e)) {
                throw e;
            }
        }
        return RelationCommentMetadata.forRelation(name, comment);
    }

    /** The caller swallows every unchecked exception, so the failure passes it in a checked one. */
    @Fault.SameAs("ListingMends.lookupFailed")
    @Mend("connector/system/TableCommentSystemTable.getRelationComment")
    public static Object comment(MethodHandle original, Object table, Object session, Object name) throws Throwable {
        try {
            return original.invoke(table, session, name);
        } catch (RuntimeException e) {
            throw showsNoTable(e) ? e : new ExecutionException(e);
        }
    }

    /** This unwraps what {@link #comment} has wrapped. */
    @Fault.SameAs("ListingMends.lookupFailed")
    @Mend("connector/system/TableCommentSystemTable.addTableCommentForCatalog")
    public static void addComments(
            MethodHandle original, Object table, Object session, Object rows, Object catalog, Object name)
            throws Throwable {
        try {
            original.invoke(table, session, rows, catalog, name);
        } catch (ExecutionException e) {
            throw e.getCause();
        }
    }

    /** Whether the failure says that the name stands for nothing that we could read, and is not about the cluster or the files. */
    private static boolean showsNoTable(RuntimeException failure) {
        return failure instanceof TrinoException known
                && (known.getErrorCode().getType() == ErrorType.USER_ERROR
                        || known.getErrorCode().equals(UNSUPPORTED_TABLE_TYPE.toErrorCode()));
    }

    /** Trino lists the whole schema when it does not find the table. */
    @Fault(
            is = "A listing of several names has a table once more for each name that is missing",
            cure = "A name lists only its own table",
            test = "unusual")
    @Mend("metadata/MetadataManager.listTables")
    public static List<?> onlyNamed(
            MethodHandle original, Object metadata, Session session, QualifiedTablePrefix prefix) throws Throwable {
        return ((List<?>) original.invoke(metadata, session, prefix))
                .stream()
                        .filter(table -> prefix.getTableName().isEmpty() || prefix.matches((QualifiedObjectName) table))
                        .toList();
    }
}
