package dev.weft.faults.client;

import dev.weft.faults.record.Ask;
import dev.weft.faults.record.Event.Call;
import dev.weft.faults.record.Recorder;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Sends statements one at a time, to each of its gateways in turn, and records every outcome. */
public final class Client {
    /** A statement that takes this long hangs, since that is longer than any fault and the recovery from it. */
    private static final Duration STATEMENT_LIMIT = Duration.ofMinutes(3);

    private static final Duration INSISTING_LIMIT = Duration.ofMinutes(15);
    private static final Duration RETRY_PAUSE = Duration.ofMillis(300);

    private final String name;
    private final List<Gateway> gateways;
    private final Recorder recorder;
    private int turn;

    Client(String name, List<Gateway> gateways, Recorder recorder) {
        this.name = name;
        this.gateways = gateways;
        this.recorder = recorder;
    }

    public Call send(Statement statement) {
        Gateway gateway = gateways.get(turn++ % gateways.size()).usedBy(name);
        Duration limit = statement.ask() == Ask.TRAIN ? INSISTING_LIMIT : STATEMENT_LIMIT;
        long start = recorder.now();
        List<List<String>> rows = List.of();
        String error = null;
        var answer = new FutureTask<>(() -> statement.action().apply(gateway));
        Thread.ofPlatform().daemon().start(answer);
        try {
            rows = answer.get(limit.toSeconds(), TimeUnit.SECONDS);
        } catch (ExecutionException e) {
            error = describe(e.getCause());
        } catch (TimeoutException _) {
            answer.cancel(true);
            error = "No answer";
            recorder.trouble(
                    "%s left this hanging for %d s: %s".formatted(gateway.name(), limit.toSeconds(), statement.text()));
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IllegalStateException("Interrupted", e);
        }
        var call = new Call(
                name,
                gateway.name(),
                statement.ask(),
                statement.subject(),
                statement.argument(),
                statement.text(),
                start,
                recorder.now(),
                rows,
                error);
        recorder.add(call);
        return call;
    }

    /** Describes a failure. The driver hides a gateway's HTTP error among the causes of its own. */
    private static String describe(Throwable failure) {
        String message = String.valueOf(failure.getMessage());
        return Stream.iterate(failure, Objects::nonNull, Throwable::getCause)
                .map(cause -> String.valueOf(cause.getMessage()))
                .filter(cause -> cause.contains("invalid response"))
                .findFirst()
                .orElse(message);
    }

    /** Sends a statement that is safe to repeat until it succeeds. */
    public Call insist(Statement statement) {
        return insist(statement, Call::succeeded);
    }

    public Call insist(Statement statement, Predicate<Call> isFinal) {
        long deadline = recorder.now() + INSISTING_LIMIT.toMillis();
        while (true) {
            Call call = send(statement);
            if (isFinal.test(call)) {
                return call;
            }
            if (recorder.now() > deadline) {
                throw new IllegalStateException("Gave up on " + call.describe() + ": " + call.error());
            }
            LockSupport.parkNanos(RETRY_PAUSE.toNanos());
        }
    }

    /** Sends a statement that has no excuse to fail, and throws if it does. */
    public Call demand(Statement statement) {
        Call call = send(statement);
        if (!call.succeeded()) {
            throw new IllegalStateException("Without any fault, " + statement.text() + " failed: " + call.error());
        }
        return call;
    }
}
