package dev.weft.cluster.raft.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.cluster.base.Clock;
import dev.weft.cluster.base.Deadline;
import dev.weft.cluster.base.Json;
import dev.weft.cluster.catalog.CommitDater;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.catalog.Transaction;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

final class DatedChangesTest {
    private static final Instant NOW = Instant.parse("2027-01-01T10:00:00.123Z");

    private final DatedChanges dates = new DatedChanges(new CommitDater(() -> NOW, Clock.SYSTEM, () -> Snapshot.EMPTY));
    private final CompletableFuture<Boolean> decided = new CompletableFuture<>();

    @Test
    void aChangeGetsTheDateAtWhichTheLeaderLogsIt() {
        assertThat(log().puts())
                .containsExactly(new Transaction.Put("at/" + NOW.toEpochMilli(), Json.write(NOW), List.of()));
    }

    @Test
    void aMomentIsNotSettledWhileAChangeOfThatDateIsUnderWay() throws InterruptedException {
        var _ = log();
        Deadline atOnce = Deadline.after(Duration.ZERO);

        assertThat(dates.settleUpTo(NOW.minusMillis(1), atOnce)).isEqualTo(NOW);
        assertThatThrownBy(() -> dates.settleUpTo(NOW, atOnce)).isInstanceOf(Proposer.StillWriting.class);
        decided.complete(true);
        assertThat(dates.settleUpTo(NOW, atOnce)).isEqualTo(NOW);
    }

    private Transaction log() {
        Transaction.Builder change = Transaction.on(Snapshot.EMPTY);
        Transaction sent = change.put("at/" + change.commitDate().toEpochMilli(), change.commitDate())
                .build();
        return Json.read(dates.date(sent.requestId(), sent.encode(), decided), Transaction.class);
    }
}
