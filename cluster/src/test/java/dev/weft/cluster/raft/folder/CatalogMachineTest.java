package dev.weft.cluster.raft.folder;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.cluster.base.Indivisible;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.catalog.Transaction;
import dev.weft.cluster.raft.log.LogPosition;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftPeerRole;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.statemachine.TransactionContext;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class CatalogMachineTest {
    /** On a node, it is the threads' handler of uncaught errors that ends the process. */
    @Test
    void runningOutOfMemoryHalfWayThroughAChangeEndsTheNodeAndSavesNothing(@TempDir Path directory)
            throws IOException, InterruptedException {
        var error = new OutOfMemoryError("Java heap space");
        var machine = new CatalogMachine(
                new CatalogFolder(directory),
                new ConfirmedMark(List.of(directory.resolve("mark")), new LogPosition(0, 0), false),
                () -> 1,
                _ -> {
                    throw error;
                },
                _ -> {});
        var uncaught = new CompletableFuture<Throwable>();

        Thread.ofPlatform()
                .uncaughtExceptionHandler((_, failure) -> uncaught.complete(failure))
                .start(() -> {
                    try {
                        var _ = machine.applyTransaction(aChangeFor(machine));
                    } catch (OutOfMemoryError _) {
                        // Ratis catches everything.
                    }
                })
                .join();

        assertThat(uncaught).isCompletedWithValue(Indivisible.LEFT_HALF_DONE);
        assertThat(machine.takeSnapshot()).isEqualTo(RaftLog.INVALID_LOG_INDEX);
    }

    private static TransactionContext aChangeFor(CatalogMachine machine) {
        byte[] change =
                Transaction.on(Snapshot.EMPTY).put("key", "value").build().encode();
        return TransactionContext.newBuilder()
                .setStateMachine(machine)
                .setServerRole(RaftPeerRole.FOLLOWER)
                .setLogEntry(LogEntryProto.newBuilder()
                        .setTerm(1)
                        .setIndex(1)
                        .setStateMachineLogEntry(StateMachineLogEntryProto.newBuilder()
                                .setLogData(CatalogMachine.entry(change).getContent()))
                        .build())
                .build();
    }
}
