package dev.weft.cluster.raft.jury;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.cluster.catalog.CatalogState;
import dev.weft.cluster.catalog.Lineage;
import dev.weft.cluster.catalog.Transaction;
import dev.weft.cluster.raft.jury.Timeline.Doubt;
import dev.weft.cluster.raft.jury.Timeline.Sighting;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class TimelineTest {
    private final CatalogState state = new CatalogState();

    @Test
    void aSoundHistoryLacksNothingThatWasSeenOfIt() {
        // The first changes are those of a release that kept no marks.
        List<Sighting> seen = new ArrayList<>(List.of(Sighting.NONE, change()));
        for (int reign = 0; reign < Timeline.MARKS_KEPT + 5; reign++) {
            seen.add(beginReign());
            seen.add(change());
            state.apply(Timeline.forgetOldMarks(state.snapshot()));
        }
        assertThat(seen).noneMatch(this::lacks);
        assertThat(state.snapshot().scan("cluster/")).hasSize(Timeline.MARKS_KEPT);
    }

    @Test
    void anOldDiskLacksAllThatFollowedItHoweverFarItCountsOn() {
        beginReign();
        Sighting kept = change();
        CatalogState.Image oldDisk = state.image();
        List<Sighting> lost = List.of(change(), beginReign(), change());

        state.restore(oldDisk);
        for (int reign = 0; reign < 5; reign++) {
            assertThat(lost).allMatch(this::lacks);
            assertThat(lacks(kept)).isFalse();
            beginReign();
            change();
        }
    }

    @Test
    void aRecoveryEndsTheDoubtAndForgivesWhatWasSeenBefore() {
        beginReign();
        CatalogState.Image oldDisk = state.image();
        Sighting lost = change();
        state.restore(oldDisk);
        state.apply(Timeline.raise(state.snapshot(), new Doubt("worker", lost.revision() + 1)));
        beginReign();
        assertThat(Timeline.doubtIn(state.snapshot())).isPresent();

        CatalogState.Image beforeRecovery = state.image();
        state.enter(Lineage.after(lost.revision(), Instant.now()));
        assertThat(Timeline.doubtIn(state.snapshot())).isEmpty();
        assertThat(lacks(new Sighting("of the lost history", lost.revision() + 1)))
                .isFalse();

        Sighting recovered = beginReign();
        state.restore(beforeRecovery);
        assertThat(lacks(recovered)).isTrue();
    }

    private boolean lacks(Sighting seen) {
        return Timeline.lacks(state.snapshot(), seen);
    }

    private Sighting beginReign() {
        state.apply(Timeline.beginReign(state.snapshot()));
        return Sighting.of(state.snapshot());
    }

    private Sighting change() {
        state.apply(Transaction.on(state.snapshot()).put("key", 1).build());
        return Sighting.of(state.snapshot());
    }
}
