package dev.weft.bench.analysts;

import dev.weft.bench.analysts.Outcome.Advice;
import dev.weft.bench.analysts.Outcome.Failure;
import dev.weft.bench.analysts.Outcome.Verdict;
import dev.weft.harness.Sql;
import java.net.URI;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** One user with the stock JDBC driver, who stays with a gateway until it stops answering and then tries the next. */
public final class Client implements AutoCloseable {
    private static final double RETRY_FOR_SECONDS = 30;
    private static final long RETRY_PAUSE_NANOS = 250_000_000;

    private static final int KNOCK_MILLIS = 3000;

    private final String user;
    private final List<URI> gateways;
    private final Predicate<URI> isReady;
    private final boolean shares;
    private final AtomicInteger gateway;
    private final Map<Integer, Sql> connections = new ConcurrentHashMap<>();

    Client(String user, List<URI> gateways, int firstGateway) {
        this(user, gateways, firstGateway, _ -> true, false);
    }

    /**
     * @param isReady whether a gateway takes new statements. The client passes over one that does not
     * @param shares whether it takes the results of equal statements, as users do by default
     */
    public Client(String user, List<URI> gateways, int firstGateway, Predicate<URI> isReady, boolean shares) {
        this.isReady = isReady;
        this.shares = shares;
        this.user = user;
        this.gateways = gateways;
        this.gateway = new AtomicInteger(firstGateway % gateways.size());
    }

    public static String url(URI gateway) {
        return "jdbc:trino://" + gateway.getAuthority() + "/weft/main";
    }

    public List<List<Object>> rows(String sql) {
        return run(sql).rows();
    }

    public Sql.Result run(String sql) {
        int current = gateway.updateAndGet(this::firstReadyFrom);
        try {
            return connections.computeIfAbsent(current, this::connect).run(sql);
        } catch (Sql.Failure e) {
            if (advice(e) == Advice.LOST_THE_GATEWAY) {
                gateway.compareAndSet(current, (current + 1) % gateways.size());
            }
            throw e;
        }
    }

    Outcome askOnce(Question question, long dueNanos) {
        try {
            List<List<Object>> rows = rows(question.sql());
            double seconds = secondsSince(dueNanos);
            return new Outcome(question, dueNanos, seconds, judge(question, rows), Optional.empty());
        } catch (Sql.Failure e) {
            var failure = new Failure(e.getMessage(), advice(e), secondsSince(dueNanos));
            return new Outcome(question, dueNanos, Double.POSITIVE_INFINITY, Verdict.UNANSWERED, Optional.of(failure));
        }
    }

    /** Sends a question that failed again, unless it is a write. The outcome keeps the first failure. */
    public Outcome ask(Question question, long dueNanos) {
        Outcome first = askOnce(question, dueNanos);
        Outcome last = first;
        while (last.failure().isPresent()
                && question.kind() != Question.Kind.WRITE
                && secondsSince(dueNanos) <= first.failure().orElseThrow().seconds() + RETRY_FOR_SECONDS) {
            LockSupport.parkNanos(RETRY_PAUSE_NANOS);
            last = askOnce(question, dueNanos);
        }
        return new Outcome(question, dueNanos, last.seconds(), last.verdict(), first.failure());
    }

    @Override
    public void close() {
        connections.values().forEach(Sql::close);
    }

    private int firstReadyFrom(int first) {
        return IntStream.range(first, first + gateways.size())
                .map(index -> index % gateways.size())
                .filter(index -> isReady.test(gateways.get(index)))
                .findFirst()
                .orElse(first);
    }

    /**
     * Connects with two time limits: one for a gateway that is silent, and one for a gateway that is gone, which would
     * be tried for two minutes.
     */
    private Sql connect(int index) {
        String url = url(gateways.get(index)) + "?timeout=5s";
        Sql sql = shares ? Sql.connectSharing(url, user) : Sql.connect(url, user);
        try {
            sql.connection().setNetworkTimeout(Runnable::run, KNOCK_MILLIS);
        } catch (SQLException e) {
            throw new IllegalStateException(e);
        }
        return sql;
    }

    private static Verdict judge(Question question, List<List<Object>> rows) {
        try {
            if (question.isRight().test(rows)) {
                return Verdict.RIGHT;
            }
            System.out.println("WRONG: " + question.sql() + "\n  gave " + rows);
            return Verdict.WRONG;
        } catch (Question.Unverifiable e) {
            return Verdict.UNCHECKED;
        } catch (RuntimeException e) {
            System.out.println("WRONG: " + question.sql() + "\n  gave " + rows + ", whose check threw " + e);
            return Verdict.WRONG;
        }
    }

    /** What an error tells the client to do. Only errors that come from the server have an error code. */
    private static Advice advice(Sql.Failure failure) {
        SQLException cause = (SQLException) failure.getCause();
        if (cause.getErrorCode() == 0 && !String.valueOf(cause.getMessage()).startsWith("Query failed")) {
            return Advice.LOST_THE_GATEWAY;
        }
        return failure.getMessage().matches("(?s).*\\b(retry|retried)\\b.*")
                ? Advice.SAID_TO_RETRY
                : Advice.DID_NOT_SAY_TO_RETRY;
    }

    private static double secondsSince(long nanos) {
        return (System.nanoTime() - nanos) / 1e9;
    }
}
