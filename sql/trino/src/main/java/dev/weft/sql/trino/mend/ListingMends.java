package dev.weft.sql.trino.mend;

import static io.trino.spi.StandardErrorCode.UNSUPPORTED_TABLE_TYPE;

import dev.weft.sql.spi.Mend;
import io.trino.spi.ErrorType;
import io.trino.spi.TrinoException;
import java.lang.invoke.MethodHandle;
import java.util.concurrent.ExecutionException;

/** A listing that names one table takes any failure to look it up, even an outage of the catalog, to mean that there is no such table. */
public final class ListingMends {
    private ListingMends() {}

    @Mend("metadata/MetadataManager.handleListingError")
    public static void lookupFailed(MethodHandle original, RuntimeException failure, Object name) throws Throwable {
        if (!showsNoTable(failure)) {
            throw failure;
        }
        original.invoke(failure, name);
    }

    /** The caller swallows every unchecked exception, so the failure passes it in a checked one. */
    @Mend("connector/system/TableCommentSystemTable.getRelationComment")
    public static Object comment(MethodHandle original, Object table, Object session, Object name) throws Throwable {
        try {
            return original.invoke(table, session, name);
        } catch (RuntimeException e) {
            throw showsNoTable(e) ? e : new ExecutionException(e);
        }
    }

    /** This unwraps what {@link #comment} has wrapped. */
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

    /** Whether the failure is about the name, and not about the cluster or the files. */
    private static boolean showsNoTable(RuntimeException failure) {
        return failure instanceof TrinoException known
                && (known.getErrorCode().getType() == ErrorType.USER_ERROR
                        || known.getErrorCode().equals(UNSUPPORTED_TABLE_TYPE.toErrorCode()));
    }
}
