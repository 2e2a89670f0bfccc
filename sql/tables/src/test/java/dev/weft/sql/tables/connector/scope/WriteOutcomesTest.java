package dev.weft.sql.tables.connector.scope;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.base.Clock;
import dev.weft.cluster.base.Deadline;
import dev.weft.cluster.catalog.Catalog;
import dev.weft.cluster.catalog.CatalogUnavailable;
import dev.weft.cluster.catalog.CommitWitness;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.catalog.Transaction;
import dev.weft.cluster.membership.Member;
import dev.weft.cluster.rpc.Address;
import dev.weft.sql.spi.Overlay;
import dev.weft.sql.spi.statement.LongWait;
import dev.weft.sql.tables.catalog.WeftError;
import dev.weft.sql.tables.connector.scope.WriteOutcomes.Outcome;
import dev.weft.testkit.MemoryCluster;
import io.trino.spi.StandardErrorCode;
import io.trino.spi.TrinoException;
import io.trino.spi.connector.ConnectorMetadata;
import io.trino.spi.connector.ConnectorSession;
import io.trino.spi.procedure.Procedure;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
final class WriteOutcomesTest {
    /** Both the statement's id and its user. */
    private static final String ANN = "ann";

    private static final ConnectorSession SESSION = Reflection.newProxy(ConnectorSession.class, (_, _, _) -> ANN);

    private final MemoryCluster cluster = new MemoryCluster();
    private final String gateway = cluster.addNode().self().id();
    private final ClusterNode other = cluster.addNode();
    private final Catalog catalog = other.catalog();
    private volatile boolean cutOff;
    private volatile long waitedNanos;
    private final Clock clock = Reflection.newProxy(Clock.class, (_, _, _) -> waitedNanos);
    private final AttachedCommits attachedCommits = new AttachedCommits(
            Reflection.newProxy(Catalog.class, (_, method, arguments) -> {
                if (cutOff && !method.getName().equals("latest")) {
                    throw new CatalogUnavailable("No majority");
                }
                return Overlay.call(catalog, method, arguments);
            }),
            gateway,
            clock);
    private final Semaphore looksAtClock = new Semaphore(0);
    private volatile long nowNanos;
    private boolean stored;
    private final WriteOutcomes outcomes = new WriteOutcomes(catalog, attachedCommits, () -> {
        looksAtClock.release();
        return nowNanos;
    });

    WriteOutcomesTest() {
        outcomes.replied(ANN, "first");
        outcomes.asked(ANN, "first");
        outcomes.replied(ANN, "second");
    }

    @Test
    void aWriteWaitsForASilentClient() {
        nowNanos += ClientPresence.SILENCE_MAX.toNanos();
        CompletableFuture<Snapshot> write = writeThatWaits();

        outcomes.asked(ANN, "second");

        write.join();
        assertThat(outcomes.ruleOutCommit(ANN)).isEqualTo(Outcome.COMMITTED);
    }

    @Test
    void aRequestFromBeforeTheSettlingDoesNotLetAWriteCommit() {
        new SettleWrites(catalog).settle(ANN);
        // A gateway that was paused reads this only now.
        outcomes.asked(ANN, "second");
        CompletableFuture<Snapshot> write = writeThatWaits();

        assertThat(outcomes.ruleOutCommit(ANN)).isEqualTo(Outcome.NOTHING);
        assertThatThrownBy(write::join).hasRootCauseMessage("The statement has ended");
        assertThat(catalog.snapshot().get("row")).isEmpty();
    }

    @Test
    void aClientThatStillListensOutlastsTheSettling() {
        new SettleWrites(catalog).settle(ANN);
        CompletableFuture<Snapshot> write = writeThatWaits();

        outcomes.replied(ANN, "third");
        outcomes.asked(ANN, "third");

        write.join();
        assertThat(catalog.snapshot().get("row")).isPresent();
    }

    @Test
    void aCommitThatIsOnItsWayIsFencedOff() {
        Snapshot base = catalog.snapshot();
        Transaction sent =
                outcomes.witnessing(SESSION, () -> CommitWitness.CURRENT.get().sending(base, row(base)));
        assertThat(outcomes.ruleOutCommit(ANN)).isEqualTo(Outcome.UNKNOWN);

        new SettleWrites(catalog).settle(ANN);

        assertThat(catalog.commit(sent).committed()).isFalse();
    }

    @Test
    void aLoginInOtherCapitalsSettlesTheSameUsersWrites() {
        String login = ANN.toUpperCase(Locale.ROOT);
        Snapshot base = catalog.snapshot();
        Transaction sent =
                outcomes.witnessing(SESSION, () -> CommitWitness.CURRENT.get().sending(base, row(base)));
        writeAttached(
                () -> assertThat(AttachedCommits.of(catalog.snapshot(), login)).hasSize(1));

        new SettleWrites(catalog).settle(login);

        assertThat(catalog.commit(sent).committed()).isFalse();
    }

    @Test
    void aWriteToAnAttachedCatalogDoesNotBeginAfterASettlingThatItsGatewayHasMissed() {
        Snapshot stale = catalog.snapshot();
        Catalog lagging = Reflection.newProxy(
                Catalog.class,
                (_, method, arguments) ->
                        method.getName().equals("latest") ? stale : Overlay.call(catalog, method, arguments));
        WriteOutcomes behind = new WriteOutcomes(lagging, new AttachedCommits(lagging, gateway, clock), () -> 0);
        behind.replied(ANN, "first");
        behind.asked(ANN, "first");
        new SettleWrites(catalog).settle(ANN);
        ConnectorMetadata attached = behind.witnessingAttached(storage(() -> {}));

        assertThatThrownBy(() -> ScopedValue.where(LongWait.LISTENER, () -> behind.ruleOutCommit(ANN))
                        .run(() -> attached.dropSchema(SESSION, "lake", false)))
                .hasMessage("The statement has ended");
        assertThat(stored).isFalse();
    }

    @Test
    void aWriteToAnAttachedCatalogDoesNotBeginAfterASettlingDuringItsWait() {
        nowNanos += ClientPresence.SILENCE_MAX.toNanos();
        ConnectorMetadata attached = outcomes.witnessingAttached(storage(() -> {}));
        Iterator<Runnable> duringWaits = List.<Runnable>of(
                        () -> {
                            new SettleWrites(catalog).settle(ANN);
                            // A gateway that was paused reads this only now.
                            outcomes.asked(ANN, "second");
                        },
                        () -> outcomes.ruleOutCommit(ANN))
                .iterator();

        assertThatThrownBy(() -> ScopedValue.where(
                                LongWait.LISTENER, () -> duringWaits.next().run())
                        .run(() -> attached.dropSchema(SESSION, "lake", false)))
                .hasMessage("The statement has ended");
        assertThat(stored).isFalse();
    }

    @Test
    void theSettlingFailsUntilACommitToAnAttachedCatalogHasEnded() {
        writeAttached(() -> {
            attachedCommits.removeEnded();
            new AttachedCommits(catalog, other.self().id(), clock).removeEnded();
            assertCannotSettle();
            settle("bob");
        });

        settle(ANN);
        assertThat(catalog.snapshot().scan("committing/")).isEmpty();
    }

    @Test
    void theSettlingFailsUntilAProcedureOfAnAttachedCatalogHasEnded() throws Throwable {
        MethodHandle body = MethodHandles.lookup()
                .bind(this, "rollBack", MethodType.methodType(void.class, ConnectorSession.class));

        outcomes.witnessingAttached(new Procedure("system", "roll_back", List.of(), body))
                .getMethodHandle()
                .invoke(SESSION);

        assertThat(outcomes.ruleOutCommit(ANN)).isEqualTo(Outcome.COMMITTED);
        settle(ANN);
    }

    void rollBack(ConnectorSession session) {
        assertCannotSettle();
    }

    @Test
    void aRecordThatCouldNotBeRemovedGoesLater() {
        writeAttached(() -> cutOff = true);
        assertCannotSettle();

        cutOff = false;
        attachedCommits.removeEnded();

        settle(ANN);
    }

    @Test
    void theSettlingWaitsOutACommitThatGotNoAnswer() {
        assertThatThrownBy(() -> writeAttached(() -> {
                    throw WeftError.OUTCOME_UNKNOWN.withoutRestart("No answer", null);
                }))
                .hasMessage("No answer");

        assertWaitsOutTheRequest(attachedCommits);
    }

    @Test
    void aCommitThatWasRefusedIsNotWaitedFor() {
        assertThatThrownBy(() -> writeAttached(() -> {
                    throw new TrinoException(StandardErrorCode.GENERIC_INTERNAL_ERROR, "Refused");
                }))
                .hasMessage("Refused");

        settle(ANN);
    }

    @Test
    void aGatewaysNextProcessRemovesItsRecords() {
        writeAttached(() -> cutOff = true);

        assertWaitsOutTheRequest(new AttachedCommits(catalog, gateway, clock));
    }

    @Test
    void theRecordsOfARemovedGatewayGo() {
        writeAttached(() -> cutOff = true);

        catalog.update(
                snapshot -> Transaction.on(snapshot).delete(Member.key(gateway)).build());

        assertWaitsOutTheRequest(new AttachedCommits(catalog, other.self().id(), clock));
    }

    @Test
    void theRecordsOfAGatewayThatHasBecomeAWorkerGo() {
        writeAttached(() -> cutOff = true);
        assertCannotSettle();

        cluster.start(new Member(
                gateway, new Address("127.0.0.1", 1), "m", "r", false, true, 1, 1L << 30, Member.State.ACTIVE));

        assertWaitsOutTheRequest(new AttachedCommits(catalog, other.self().id(), clock));
    }

    @Test
    void aWriteToAnAttachedCatalogThatCannotBeRecordedChangesNothing() {
        cutOff = true;

        assertThatThrownBy(() -> writeAttached(() -> {})).hasMessageContaining("nothing was changed");
        assertThat(stored).isFalse();
        assertThat(outcomes.ruleOutCommit(ANN)).isEqualTo(Outcome.NOTHING);
    }

    private void writeAttached(Runnable duringCommit) {
        outcomes.witnessingAttached(storage(duringCommit)).dropSchema(SESSION, "lake", false);
    }

    private void settle(String user) {
        SettleWrites statement = new SettleWrites(catalog);
        statement.settle(user);
        statement.awaitAttachedCommits(user, Deadline.after(Duration.ZERO));
    }

    /** Checks that a record stays for as long as its commit's request may arrive, and that the given gateway then removes it. */
    private void assertWaitsOutTheRequest(AttachedCommits remover) {
        remover.removeEnded();
        waitedNanos += AttachedCommits.IN_FLIGHT_MAX.minusSeconds(1).toNanos();
        remover.removeEnded();
        assertCannotSettle();

        waitedNanos += Duration.ofSeconds(2).toNanos();
        remover.removeEnded();
        settle(ANN);
        assertThat(catalog.snapshot().scan("committing/")).isEmpty();
    }

    private void assertCannotSettle() {
        assertThatThrownBy(() -> settle(ANN)).hasMessageContaining("not known yet");
    }

    /** The connector of an attached catalog, whose every change reaches its storage only after something else has happened. */
    private ConnectorMetadata storage(Runnable meanwhile) {
        return Reflection.newProxy(ConnectorMetadata.class, (_, _, _) -> {
            meanwhile.run();
            stored = true;
            return null;
        });
    }

    /** Starts a write, and returns when it has found more than once that it must wait. */
    private CompletableFuture<Snapshot> writeThatWaits() {
        looksAtClock.drainPermits();
        CompletableFuture<Snapshot> write = CompletableFuture.supplyAsync(
                () -> outcomes.witnessing(SESSION, () -> catalog.update(WriteOutcomesTest::row)),
                Thread::startVirtualThread);
        write.whenComplete((_, _) -> looksAtClock.release(2));
        looksAtClock.acquireUninterruptibly(2);
        assertThat(catalog.snapshot().get("row")).isEmpty();
        return write;
    }

    private static Transaction row(Snapshot snapshot) {
        return Transaction.on(snapshot).put("row", 1).build();
    }
}
