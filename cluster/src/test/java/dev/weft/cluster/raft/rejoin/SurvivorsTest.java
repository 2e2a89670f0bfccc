package dev.weft.cluster.raft.rejoin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.cluster.base.ClusterException;
import dev.weft.cluster.catalog.Lineage;
import dev.weft.cluster.raft.log.EntryId;
import dev.weft.cluster.raft.log.LogPosition;
import dev.weft.cluster.raft.log.LogTail;
import dev.weft.cluster.rpc.Address;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each log is confirmed to its end, unless a test says otherwise. */
final class SurvivorsTest {
    private static final EntryId FIRST = entry(2, 10, 1);

    @ParameterizedTest
    @CsvSource({"2, 10", "3, 10", "3, 8"})
    void twoConfirmedBranchesAreRefused(long term, long index) {
        List<Survivors.Account> accounts = List.of(account("a", FIRST), account("b", entry(term, index, 2)));
        assertThatThrownBy(() -> Survivors.of(accounts))
                .isInstanceOf(ClusterException.class)
                .hasMessageContaining("the log at a:1 has parted from that at b:1");
    }

    @Test
    void alsoIfOneIsLongerAndOfALaterTerm() {
        List<Survivors.Account> accounts = List.of(account("a", FIRST), account("b", entry(2, 10, 2), entry(3, 20, 3)));
        assertThatThrownBy(() -> Survivors.of(accounts)).hasMessageContaining("has parted");
    }

    /** A lost leader may have confirmed the older of two tails, though neither holder was told. */
    @Test
    void aTailIsNotTrustedForItsLaterTerm() {
        var older = new LogTail(List.of(FIRST, entry(2, 11, 2)));
        var newer = new LogTail(List.of(FIRST, entry(3, 11, 3)));
        List<Survivors.Account> accounts = List.of(
                new Survivors.Account(new Address("a", 1), List.of(), List.of(), FIRST, older, true, false),
                new Survivors.Account(new Address("b", 1), List.of(), List.of(), FIRST, newer, true, false));
        assertThatThrownBy(() -> Survivors.of(accounts)).hasMessageContaining("has parted");
    }

    @Test
    void aLogThatIsOnlyBehindIsNoBranch() {
        EntryId later = entry(3, 20, 2);
        assertThat(Survivors.of(List.of(account("a", FIRST), account("b", FIRST, later), account("c", EntryId.NONE)))
                        .ends())
                .containsExactly(later);
    }

    @Test
    void norIsOneThatAnEarlierRecoveryGaveUp() {
        EntryId recovered = entry(Lineage.after(2, Instant.EPOCH), 8, 2);
        assertThat(Survivors.of(List.of(account("a", entry(2, 8, 1), FIRST), account("b", recovered)))
                        .ends())
                .containsExactly(recovered);
    }

    private static EntryId entry(long term, long index, long nonce) {
        return new EntryId(new LogPosition(term, index), nonce);
    }

    private static Survivors.Account account(String host, EntryId... entries) {
        var tail = new LogTail(List.of(entries));
        return new Survivors.Account(new Address(host, 1), List.of(), List.of(), tail.lastEntry(), tail, true, false);
    }
}
