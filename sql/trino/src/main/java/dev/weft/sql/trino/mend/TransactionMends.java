package dev.weft.sql.trino.mend;

import static io.trino.spi.StandardErrorCode.AUTOCOMMIT_WRITE_CONFLICT;

import dev.weft.sql.spi.Fault;
import dev.weft.sql.spi.Mend;
import dev.weft.sql.trino.reflect.PrivateField;
import io.trino.Session;
import io.trino.spi.TrinoException;
import io.trino.transaction.TransactionManager;
import java.lang.invoke.MethodHandle;

/** Each write is its own transaction. Trino sees to that for all but the procedures of tables that only the gateway carries out. */
public final class TransactionMends {
    private TransactionMends() {}

    @Fault(
            is =
                    "`ALTER TABLE ... EXECUTE` changes a table inside a transaction, even a read-only one, and `ROLLBACK` does not undo it",
            cure = "It is refused, as other writes are",
            test = "`ProceduresInTransactionsTest`")
    @Mend("metadata/MetadataManager.getTableHandleForExecute")
    public static Object refuseInTransaction(
            MethodHandle original, Object metadata, Session session, Object table, String procedure, Object arguments)
            throws Throwable {
        if (!PrivateField.<TransactionManager>read(metadata, "transactionManager")
                .getTransactionInfo(session.getRequiredTransactionId())
                .isAutoCommitContext()) {
            throw new TrinoException(
                    AUTOCOMMIT_WRITE_CONFLICT,
                    "ALTER TABLE ... EXECUTE writes, so it cannot run inside a transaction; end that, or switch auto-commit on");
        }
        return original.invoke(metadata, session, table, procedure, arguments);
    }
}
