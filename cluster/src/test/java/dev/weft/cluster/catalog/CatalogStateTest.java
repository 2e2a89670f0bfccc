package dev.weft.cluster.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.cluster.base.Json;
import java.util.List;
import org.junit.jupiter.api.Test;

final class CatalogStateTest {
    private final CatalogState state = new CatalogState();

    @Test
    void aFailedConditionWritesNothing() {
        apply(begin().put("a", 1));
        TransactionOutcome outcome =
                apply(begin().requirePresent("a").requireAbsent("a").put("b", 2).delete("a"));
        assertThat(outcome).isEqualTo(new TransactionOutcome.Conflict(2, new Condition.Absent("a")));
        assertThat(state.snapshot().scan("")).extracting(Entry::key).containsExactly("a");
    }

    @Test
    void aKeyThatWasDeletedAndWrittenAgainHasChanged() {
        apply(begin().put("a", 1));
        Transaction.Builder late = begin().requireUnchanged("a").put("a", 2);
        apply(begin().delete("a"));
        apply(begin().put("a", 1));
        assertThat(apply(late).committed()).isFalse();
    }

    @Test
    void aPrefixChangesWithAnyWriteOrDeleteUnderIt() {
        apply(begin().put("t/a", 1).put("t/b", 1));
        assertThat(survives(begin().put("t0", 1).put("t", 1))).isTrue();
        assertThat(survives(begin().put("t/c", 1))).isFalse();
        assertThat(survives(begin().delete("t/c"))).isFalse();
        assertThat(survives(begin().delete("t/b").put("t/d", 1))).isFalse();
    }

    private boolean survives(Transaction.Builder rival) {
        Transaction.Builder guarded = begin().requireUnchangedUnder("t/");
        apply(rival);
        return apply(guarded).committed();
    }

    @Test
    void snapshotsScanInOrderAndNeverChange() {
        apply(begin().put("t/b", 2, List.of("file")).put("t/a", 1).put("u", 3));
        Snapshot before = state.snapshot();
        apply(begin().delete("t/a"));
        assertThat(before.scan("t/", Integer.class)).containsExactly(1, 2);
        assertThat(before.last("t/").orElseThrow().roots()).containsExactly("file");
        assertThat(before.last("tt")).isEmpty();
    }

    @Test
    void aRefusalStandsEvenOnceItsConditionHoldsAndAcrossAnImage() {
        Transaction refused = begin().requirePresent("a").put("b", 1).build();
        TransactionOutcome outcome = state.apply(refused).orElseThrow();
        apply(begin().put("a", 1, List.of("file")));

        CatalogState restored = new CatalogState();
        restored.restore(Json.read(Json.write(state.image()), CatalogState.Image.class));
        assertThat(restored.apply(refused)).contains(outcome);
        assertThat(restored.image()).isEqualTo(state.image());
    }

    @Test
    void aResendOlderThanTheMemoryIsNotAppliedAgain() {
        Transaction first = begin().put("a", "first").build();
        state.apply(first);
        for (int later = 1; later < CatalogState.OUTCOMES_REMEMBERED; later++) {
            apply(begin().put("a", "later"));
        }
        assertThat(state.apply(first)).contains(new TransactionOutcome.Committed(1));
        apply(begin());
        assertThat(state.apply(first)).isEmpty();
        assertThat(state.snapshot().get("a", String.class)).contains("later");
    }

    @Test
    void refusesAHugeTransaction() {
        assertThatThrownBy(() -> begin().put("a", "x".repeat(1 << 20)).build().encode())
                .hasMessageContaining("may take 1024 KB");
    }

    private Transaction.Builder begin() {
        return Transaction.on(state.snapshot());
    }

    private TransactionOutcome apply(Transaction.Builder builder) {
        return state.apply(builder.build()).orElseThrow();
    }
}
