package dev.weft.sql.trino.admission;

import static io.trino.spi.StandardErrorCode.QUERY_QUEUE_FULL;

import com.google.inject.Inject;
import dev.weft.sql.tables.access.Permissions;
import dev.weft.sql.tables.accounts.Accounts;
import dev.weft.sql.trino.reflect.PrivateField;
import io.trino.dispatcher.DispatchQuery;
import io.trino.execution.QueryState;
import io.trino.spi.TrinoException;
import io.trino.spi.resourcegroups.QueryType;
import io.trino.transaction.TransactionId;
import io.trino.transaction.TransactionManager;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;

/** Limits the transactions that clients have started. One outlives its statements, and so escapes their limits. */
public final class OpenTransactions {
    private static final int OPEN_MAX = 2000;
    private static final int OPEN_EACH_MAX = 100;

    private final TransactionManager transactions;
    private final Map<TransactionId, String> users = new HashMap<>();

    @Inject
    OpenTransactions(TransactionManager transactions) {
        this.transactions = transactions;
    }

    /** Trino does not know whose a transaction is, so this learns it from the statement that starts one. */
    void watch(DispatchQuery query) {
        query.addStateChangeListener(state -> {
            if (state == QueryState.FINISHED
                    && query.getBasicQueryInfo().getQueryType().equals(Optional.of(QueryType.DATA_DEFINITION))) {
                query.getFullQueryInfo()
                        .getStartedTransactionId()
                        .ifPresent(id -> add(id, query.getSession().getUser()));
            }
        });
    }

    /** Throws unless the user may start another. Those that are being started at the same time are not yet counted. */
    synchronized void requireRoom(String user) {
        users.keySet().removeIf(id -> !transactions.transactionExists(id));

        if (Collections.frequency(users.values(), user) >= OPEN_EACH_MAX
                || (users.size() >= OPEN_MAX && !user.equals(Accounts.ADMIN))) {
            throw new TrinoException(
                    QUERY_QUEUE_FULL,
                    "Too many transactions are open, of yours or in all; nothing was changed, and the statement can be retried");
        }
    }

    /** One whose statement has failed does not count. It can only be rolled back, but Trino lists it for five idle minutes. */
    synchronized boolean areOpen() {
        return users.keySet().stream().anyMatch(this::canGoOn);
    }

    private boolean canGoOn(TransactionId id) {
        Object state = PrivateField.<Map<TransactionId, ?>>read(transactions, "transactions")
                .get(id);
        return state != null
                && PrivateField.<AtomicReference<?>>read(state, "completedSuccessfully")
                                .get()
                        == null;
    }

    /** Refuses to let a user into another's transaction, which would lend her the other's rights. */
    public synchronized void requireOwn(TransactionId id, String user) {
        Permissions.require(users.getOrDefault(id, user).equals(user), "use another user's transaction");
    }

    private synchronized void add(TransactionId id, String starter) {
        users.put(id, starter);
    }
}
