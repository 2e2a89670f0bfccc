package dev.weft.sql.trino.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.catalog.Catalog;
import dev.weft.cluster.membership.Member;
import dev.weft.cluster.membership.Membership;
import dev.weft.testkit.MemoryCluster;
import io.trino.dispatcher.DispatchQuery;
import io.trino.execution.QueryState;
import io.trino.spi.QueryId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class AdmissionTest {
    private final Member self = new MemoryCluster().addNode().self();
    private volatile Optional<Member> leader = Optional.of(self);
    private volatile int nodes = 3;
    private final Membership membership = Reflection.newProxy(
            Membership.class,
            (_, method, _) -> method.getName().equals("alive") ? Collections.nCopies(nodes, self) : leader);
    private volatile boolean inLongOutage;
    private final Admission admission = new Admission(
            Reflection.newProxy(ClusterNode.class, (_, method, _) -> switch (method.getName()) {
                case "self" -> self;
                case "catalog" ->
                    Reflection.newProxy(
                            Catalog.class,
                            (_, call, _) -> call.getName().equals("whyUnavailable") ? Optional.empty() : inLongOutage);
                default -> membership;
            }),
            () -> null,
            new Pace(() -> 0));
    private final List<QueryId> listings =
            IntStream.range(0, 40).mapToObj(number -> new QueryId("q" + number)).toList();

    /** The test makes the sweeper's rounds itself. */
    @BeforeEach
    void stopSweeper() {
        admission.close();
    }

    @Test
    void statementsWaitForASlotThroughAnElectionButNotThroughAnOutage() {
        List<CompletableFuture<?>> turns = listings.stream().map(this::submit).toList();
        sweep(Admission.OUTAGE_ROUNDS);
        leader = Optional.empty();
        sweep(Admission.OUTAGE_ROUNDS - 1);
        leader = Optional.of(self);
        sweep(1);
        leader = Optional.empty();
        sweep(Admission.OUTAGE_ROUNDS - 1);
        assertThat(turns.getLast()).isNotDone();

        sweep(1);

        assertThat(turns).allMatch(CompletableFuture::isDone);
        assertThatThrownBy(() -> admission.throwVerdict(listings.getLast()))
                .hasMessageContaining("The catalog is unavailable");
        // One that has its slot goes on, since it may need no catalog.
        admission.throwVerdict(listings.getFirst());
    }

    @Test
    void statementsDoNotWaitForALeaderWhoseWitnessesAreLongAbsent() {
        List<CompletableFuture<?>> turns = listings.stream().map(this::submit).toList();
        inLongOutage = true;
        sweep(Admission.OUTAGE_ROUNDS);
        assertThat(turns).allMatch(CompletableFuture::isDone);
    }

    @Test
    void waitingForAnEqualStatementThatRunsIsNoWaitForASlot() {
        QueryId running = listings.get(0);
        QueryId follower = listings.get(1);
        QueryId queued = listings.get(2);
        QueryId followerOfQueued = listings.get(3);
        listings.subList(0, 4).forEach(id -> admission.register(admission.open("ann", 0), id));
        admission.track(Reflection.newProxy(DispatchQuery.class, (_, method, _) -> switch (method.getName()) {
            case "getQueryId" -> running;
            case "getState" -> QueryState.RUNNING;
            default -> null;
        }));
        for (int seconds = 0; seconds < 130; seconds++) {
            admission.follows(follower, running);
            admission.follows(followerOfQueued, queued);
            sweep(10);
        }
        admission.throwVerdict(follower);
        assertThatThrownBy(() -> admission.throwVerdict(followerOfQueued)).hasMessageContaining("Waited two minutes");
    }

    @Test
    @Timeout(60)
    void sixtyUsersWaitForTheirScansAndMoreOfThemRunOnMoreNodes() {
        AtomicInteger running = new AtomicInteger();
        List<Thread> users = IntStream.range(0, 60)
                .mapToObj(user -> {
                    QueryId id = new QueryId("scan" + user);
                    admission.register(admission.open("user" + user, 0), id);
                    return Thread.startVirtualThread(new FutureTask<>(() -> {
                        admission.awaitScanLane(id);
                        return running.incrementAndGet();
                    }));
                })
                .toList();
        await(() -> running.get() == 8 && admission.waiting() == 52);

        nodes = 40;
        sweep(10);

        await(() -> running.get() == 12 && admission.waiting() == 48);
        assertThat(admission.refusals()).isZero();
        users.forEach(Thread::interrupt);
    }

    @Test
    @Timeout(60)
    void statementsThatHaveBeenPlannedDoNotWaitThroughAnOutageEither() {
        List<CompletableFuture<Void>> scans = new ArrayList<>();
        for (QueryId id : listings) {
            admission.register(admission.open(id.toString(), 0), id);
            admission.track(Reflection.newProxy(
                    DispatchQuery.class, (_, method, _) -> method.getName().equals("getQueryId") ? id : null));
            scans.add(CompletableFuture.runAsync(() -> admission.awaitScanLane(id), Thread::startVirtualThread));
        }
        await(() -> admission.waiting() == 32);

        leader = Optional.empty();
        sweep(Admission.OUTAGE_ROUNDS);

        assertThat(admission.waiting()).isZero();
        assertThat(scans.stream()
                        .map(scan -> scan.handle((_, failure) -> String.valueOf(failure))
                                .join()))
                .filteredOn(outcome -> outcome.contains("The catalog is unavailable"))
                .hasSize(32);
    }

    @ParameterizedTest
    @ValueSource(strings = {"INSERT INTO t VALUES ", "EXECUTE append USING "})
    void appendsDoNotWaitBehindJoinsUntilTheirLengthHasUsedUpTheShare(String head) {
        assertThat(listings.stream().map(this::submit).toList().get(15)).isNotDone();
        String append = head + "(1, 'a reading'), ".repeat(5000) + "(2, '')";

        assertThat(submit(new QueryId("first"), append)).isDone();
        assertThat(IntStream.range(0, 10).mapToObj(number -> {
                    QueryId id = new QueryId("more" + number);
                    var _ = submit(id, append);
                    return admission.isWithinShare(id);
                }))
                .contains(false);
        assertThat(admission.isWithinShare(new QueryId("first"))).isTrue();
    }

    private static void await(BooleanSupplier condition) {
        while (!condition.getAsBoolean()) {
            assertThat(Thread.interrupted()).isFalse();
            Thread.yield();
        }
    }

    private CompletableFuture<?> submit(QueryId id) {
        return submit(id, "SELECT * FROM a JOIN b USING (id)");
    }

    private CompletableFuture<?> submit(QueryId id, String text) {
        OpenStatement statement = admission.open("ann", 0);
        admission.chooseLane(statement, text, 0);
        admission.register(statement, id);
        return admission.submit(id);
    }

    private void sweep(int rounds) {
        for (int round = 0; round < rounds; round++) {
            listings.forEach(admission::heardFrom);
            admission.sweep();
        }
    }
}
