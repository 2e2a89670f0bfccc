package dev.weft.cluster.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

final class CatalogReadsTest {
    private final Snapshot first = Snapshot.EMPTY.advance(
            1, List.of(entry("a", 1), entry("p/1", 1), entry("p/2", 1), entry("q/1", 1)), List.of());
    private final CatalogReads reads = new CatalogReads();

    @Test
    void holdUntilSomethingThatWasReadOrMissedChanges() {
        Snapshot noting = first.notingReadsIn(reads);
        assertThat(noting.get("a")).isPresent();
        assertThat(noting.get("b")).isEmpty();
        assertThat(noting.scan("p/")).hasSize(2);
        assertThat(noting.advance(1, List.of(), List.of()).last("q/")).isPresent();

        assertThat(reads.holdIn(first.advance(2, List.of(entry("c", 2), entry("q/0", 2)), List.of())))
                .isTrue();
        for (String written : List.of("a", "b", "p/0", "p/1", "q/2")) {
            assertThat(reads.holdIn(first.advance(2, List.of(entry(written, 2)), List.of())))
                    .as(written)
                    .isFalse();
        }
        for (String deleted : List.of("a", "p/1", "q/1")) {
            assertThat(reads.holdIn(first.advance(2, List.of(), List.of(deleted))))
                    .as(deleted)
                    .isFalse();
        }
    }

    /** So a shared answer from an earlier version of a table lapses with that version. */
    @Test
    void whatRestsOnAnAgeLapsesAsTheCatalogAges() {
        assertThat(Ages.in(first.notingReadsIn(reads)).marks()).isEmpty();
        assertThat(reads.holdIn(first.advance(2, List.of(entry(Ages.KEY, 2)), List.of())))
                .isFalse();
    }

    private static Entry entry(String key, long revision) {
        return new Entry(key, "1", revision, List.of());
    }
}
