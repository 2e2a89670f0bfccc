package dev.weft.bench.estate;

import static dev.weft.bench.estate.Gateways.persist;

import dev.weft.bench.analysts.Client;
import dev.weft.bench.analysts.Crowd;
import dev.weft.bench.analysts.Crowd.Asked;
import dev.weft.bench.analysts.ModelQuestions;
import dev.weft.bench.analysts.Outcome;
import dev.weft.bench.analysts.Question;
import dev.weft.bench.analysts.Report;
import dev.weft.bench.analysts.Trainee;
import dev.weft.harness.Sql;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/** The analysts, the writer and the corrector, and the record of all that they ask. */
final class Load implements AutoCloseable {
    private static final Duration CORRECT_EVERY = Duration.ofMinutes(1);
    private static final Duration LAST_ANSWERS = Duration.ofMinutes(3);
    private static final List<String> COLUMNS = List.of("due", "kind", "shape", "seconds", "verdict", "first_error");

    private final Gateways gateways;
    private final Shipping shipping;
    private final Records records;
    private final Client auditor;
    private final String scored;
    private final Crowd crowd;
    private final Queue<Asked> asked = new ConcurrentLinkedQueue<>();
    private volatile ModelQuestions modelQuestions;
    private volatile boolean readsTheModel;

    Load(Gateways gateways, Shipping shipping, Records records, int clients, long seed) {
        this.gateways = gateways;
        this.shipping = shipping;
        this.records = records;
        auditor = gateways.client("auditor", 1);
        try (Sql sql = gateways.connect()) {
            scored = smallModel(sql, auditor);
            modelQuestions = new ModelQuestions(sql, scored, scored, auditor::rows);
        }
        crowd = new Crowd(gateways::client, clients, shipping, random -> modelQuestions.next(random), seed);
    }

    /** The model that is scored, and that is read until the large one has a version. It is made unless it is there. */
    static String smallModel(Sql sql, Client client) {
        return Trainee.create(sql, client, 2, 64, 256).name();
    }

    /** After this, no write that has failed can still commit. */
    static void settle(Gateways gateways) {
        for (String user : List.of("writer", "corrector")) {
            try (Client client = gateways.client(user, 0)) {
                persist("Settling", () -> client.rows("SETTLE WRITES"));
            }
        }
    }

    void readTheModelFromNowOn() {
        if (!readsTheModel) {
            try (Sql sql = gateways.connect()) {
                modelQuestions = new ModelQuestions(sql, Job.MODEL, scored, auditor::rows);
                readsTheModel = true;
            }
        }
    }

    void ask(double perSecond, int seconds, BooleanSupplier isOver) {
        crowd.ask(perSecond, seconds, true, isOver, this::note);
    }

    /** Corrections would conflict with each other, so one that is due waits for the one before, and that counts as its latency. */
    void correct(int readings, long seed, BooleanSupplier isOver) {
        Random random = new Random(seed);
        try (Client corrector = gateways.client("corrector", 2)) {
            long due = System.nanoTime() + CORRECT_EVERY.toNanos() / 4;
            while (!isOver.getAsBoolean()) {
                if (System.nanoTime() < due) {
                    LockSupport.parkNanos(Duration.ofMillis(10).toNanos());
                    continue;
                }
                Question question = shipping.correction(readings, random);
                var outcome = new CompletableFuture<Outcome>();
                note(new Asked(question, due, outcome));
                outcome.complete(corrector.ask(question, due));
                due += CORRECT_EVERY.toNanos();
            }
        }
    }

    /** What has become of the questions that were due from a time on, and have ended. */
    Report since(long nanos) {
        return new Report(asked.stream()
                .filter(each -> each.dueNanos() - nanos >= 0 && each.outcome().isDone())
                .map(each -> each.outcome().join())
                .toList());
    }

    long waiting() {
        return asked.stream().filter(each -> !each.outcome().isDone()).count();
    }

    /** Waits for the last answers. Those that do not come count as failed. */
    void drain() {
        var failure = new Outcome.Failure("No answer by the end of the run", Outcome.Advice.DID_NOT_SAY_TO_RETRY, 0);
        asked.stream()
                .map(each -> each.outcome()
                        .completeOnTimeout(
                                new Outcome(
                                        each.question(),
                                        each.dueNanos(),
                                        Double.POSITIVE_INFINITY,
                                        Outcome.Verdict.UNANSWERED,
                                        Optional.of(failure)),
                                LAST_ANSWERS.toSeconds(),
                                TimeUnit.SECONDS))
                .toList()
                .forEach(CompletableFuture::join);
    }

    @Override
    public void close() {
        crowd.close();
        auditor.close();
    }

    private void note(Asked question) {
        asked.add(question);
        var _ = question.outcome()
                .thenAccept(outcome -> records.add(
                        "requests",
                        COLUMNS,
                        List.of(List.of(
                                Records.time(outcome.dueNanos()),
                                Report.words(outcome.question().kind()),
                                outcome.question().shape(),
                                outcome.seconds(),
                                Report.words(outcome.verdict()),
                                outcome.failure().map(Outcome.Failure::message).orElse("")))));
    }
}
