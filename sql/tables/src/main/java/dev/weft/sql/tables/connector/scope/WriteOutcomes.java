package dev.weft.sql.tables.connector.scope;

import static io.trino.spi.StandardErrorCode.GENERIC_USER_ERROR;

import com.google.common.cache.CacheBuilder;
import com.google.common.reflect.Reflection;
import dev.weft.cluster.catalog.Catalog;
import dev.weft.cluster.catalog.CommitWitness;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.catalog.Transaction;
import dev.weft.sql.spi.Overlay;
import dev.weft.sql.spi.statement.LongWait;
import dev.weft.sql.tables.catalog.CatalogQuota;
import dev.weft.sql.tables.catalog.WeftError;
import io.trino.spi.ErrorType;
import io.trino.spi.TrinoException;
import io.trino.spi.connector.ConnectorMetadata;
import io.trino.spi.connector.ConnectorSession;
import io.trino.spi.procedure.Procedure;
import java.lang.reflect.Method;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.ConcurrentMap;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.regex.Pattern;

/**
 * The one record of whether a statement's commit began or succeeded. A statement can be failed from outside at any
 * moment, and its client can go away. Either the commit begins first, or the client may be told that nothing was
 * changed: never both. And a commit begins only while the client listens.
 */
public final class WriteOutcomes {
    /**
     * How many statements are remembered. A client that is waiting hears of its failure long before so many other
     * statements have written or failed.
     */
    private static final int REMEMBERED_MAX = 20_000;

    /** How often a commit that waits for its client looks again. */
    private static final Duration LOOK_INTERVAL = Duration.ofMillis(20);

    private static final Pattern COMMITTING =
            Pattern.compile("(finish|create|drop|rename|set|add|truncate|execute)[A-Z].*");

    /** What a statement has changed. */
    public enum Outcome {
        NOTHING,
        /** A commit has begun, and its fate is not known. */
        UNKNOWN,
        COMMITTED
    }

    private final Catalog catalog;
    private final AttachedCommits attachedCommits;
    private final LongSupplier nanoTime;
    private final ConcurrentMap<String, Progress> statements = remembered();
    private final ConcurrentMap<String, ClientPresence> clients = remembered();

    private volatile Consumer<String> beforeCommit = _ -> {};

    public WriteOutcomes(Catalog catalog, AttachedCommits attachedCommits, LongSupplier nanoTime) {
        this.attachedCommits = attachedCommits;
        this.catalog = catalog;
        this.nanoTime = nanoTime;
    }

    /** Has the id of each statement reported just before a commit of it begins. */
    public void reportCommitsTo(Consumer<String> listener) {
        beforeCommit = listener;
    }

    /** Notes a reply to a statement's client, with the secret part of the address that it is to ask next. */
    public void replied(String queryId, String nextAddress) {
        clients.computeIfAbsent(queryId, _ -> new ClientPresence())
                .replied(nextAddress, catalog.latest().revision());
    }

    /** Notes a request for a statement's next reply. */
    public void asked(String queryId, String address) {
        Optional.ofNullable(clients.get(queryId)).ifPresent(client -> client.asked(address, nanoTime.getAsLong()));
    }

    /** Makes sure that the statement begins no further commit, and tells what it has changed. */
    public Outcome ruleOutCommit(String queryId) {
        return progress(queryId).end();
    }

    /** Whether the statement's own commit or command raised an error of this name, which then says what was changed. */
    public boolean isOwnError(String queryId, String errorName) {
        return errorName.equals(progress(queryId).ownError);
    }

    /** Does work for a statement, and records each commit that this thread makes through {@code Catalog.update}. */
    public <T, X extends Throwable> T witnessing(ConnectorSession session, ScopedValue.CallableOp<T, X> work) throws X {
        Witness witness = new Witness(session.getQueryId(), session.getUser());
        try {
            return ScopedValue.where(CommitWitness.CURRENT, witness).call(work);
        } catch (TrinoException e) {
            // Such an error, as of a job that TRAIN waited for, is meant for the user. Others know of no commit.
            if (e.getErrorCode().getType() == ErrorType.USER_ERROR && witness.progress.outcome() == Outcome.COMMITTED) {
                witness.progress.ownError = e.getErrorCode().getName();
            }
            throw e;
        }
    }

    /** Records the commits of a connector that keeps its tables in the cluster's catalog. */
    public ConnectorMetadata witnessing(ConnectorMetadata metadata) {
        return aroundCommits(metadata, (session, commit) -> {
            // The witness would wait too, but the commit would then go on without its table's turn.
            new Witness(session.getQueryId(), session.getUser()).awaitClient(catalog.latest());
            return witnessing(session, commit);
        });
    }

    /** Records the commits of a connector that keeps its tables elsewhere. Each call that changes them counts as one. */
    public ConnectorMetadata witnessingAttached(ConnectorMetadata metadata) {
        return aroundCommits(metadata, this::commitAttached);
    }

    /** Records each call of such a connector's procedure as a commit. */
    public Procedure witnessingAttached(Procedure procedure) {
        return Overlay.around(procedure, this::commitAttached);
    }

    private Object commitAttached(ConnectorSession session, ScopedValue.CallableOp<Object, Throwable> commit)
            throws Throwable {
        Witness witness = new Witness(session.getQueryId(), session.getUser());
        return attachedCommits.run(session.getUser(), witness::awaitClient, () -> {
            witness.begin();
            try {
                Object result = commit.call();
                witness.decided(true);
                return result;
            } catch (TrinoException e) {
                if (e.getErrorCode().getType() == ErrorType.USER_ERROR) {
                    witness.decided(false);
                } else if (!e.getErrorCode().equals(WeftError.NODE_FAILED.toErrorCode())) {
                    witness.progress.ownError = e.getErrorCode().getName();
                }
                throw e;
            }
        });
    }

    /** Whether a method of a connector's metadata commits a change. */
    public static boolean commits(Method method) {
        return COMMITTING.matcher(method.getName()).matches();
    }

    private static ConnectorMetadata aroundCommits(ConnectorMetadata metadata, Overlay.Surrounding surrounding) {
        return Reflection.newProxy(
                ConnectorMetadata.class,
                (_, method, arguments) -> commits(method) && arguments[0] instanceof ConnectorSession session
                        ? surrounding.run(session, () -> Overlay.call(metadata, method, arguments))
                        : Overlay.call(metadata, method, arguments));
    }

    private Progress progress(String queryId) {
        return statements.computeIfAbsent(queryId, _ -> new Progress());
    }

    private static <V> ConcurrentMap<String, V> remembered() {
        return CacheBuilder.newBuilder()
                .maximumSize(REMEMBERED_MAX)
                .<String, V>build()
                .asMap();
    }

    private static TrinoException ended() {
        return new TrinoException(GENERIC_USER_ERROR, "The statement has ended");
    }

    private final class Witness implements CommitWitness {
        private final String queryId;
        private final String user;
        private final Progress progress;

        Witness(String queryId, String user) {
            this.queryId = queryId;
            this.user = user;
            this.progress = progress(queryId);
        }

        @Override
        public Transaction sending(Snapshot base, Transaction transaction) {
            if (!SettleWrites.isSettling(transaction)) {
                CatalogQuota.check(base, transaction);
            }
            awaitClient(base);
            begin();
            return transaction.requiring(SettleWrites.notSince(base, user));
        }

        @Override
        public void decided(boolean committed) {
            progress.decide(committed);
        }

        void begin() {
            beforeCommit.accept(queryId);
            progress.begin();
        }

        /** Waits until the client listens, or the statement ends, as it does when its client stays silent. */
        void awaitClient(Snapshot snapshot) {
            long settledAt = SettleWrites.revision(snapshot, user);
            while (!listensSince(settledAt)) {
                progress.requireOpen();
                LongWait.announce();
                try {
                    Thread.sleep(LOOK_INTERVAL);
                } catch (InterruptedException _) {
                    Thread.currentThread().interrupt();
                    throw ended();
                }
            }
        }

        private boolean listensSince(long revision) {
            ClientPresence client = clients.get(queryId);
            return client != null && client.listensSince(revision, nanoTime.getAsLong());
        }
    }

    private static final class Progress {
        private volatile String ownError;
        private int undecided;
        private boolean committed;
        private boolean ended;

        synchronized void requireOpen() {
            if (ended) {
                throw ended();
            }
        }

        synchronized void begin() {
            requireOpen();
            undecided++;
        }

        synchronized void decide(boolean succeeded) {
            undecided--;
            committed |= succeeded;
        }

        synchronized Outcome end() {
            ended = true;
            return outcome();
        }

        synchronized Outcome outcome() {
            if (undecided > 0) {
                return Outcome.UNKNOWN;
            }
            return committed ? Outcome.COMMITTED : Outcome.NOTHING;
        }
    }
}
