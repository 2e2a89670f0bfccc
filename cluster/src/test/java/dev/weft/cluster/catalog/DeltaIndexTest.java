package dev.weft.cluster.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

final class DeltaIndexTest {
    private static final List<String> PREFIXES = List.of("k/");

    private final CatalogState catalog = new CatalogState();
    private DeltaIndex index = DeltaIndex.NONE;

    @Test
    void aDeletionDoesNotCostAFollowerTheWholeList() {
        change(next().put("k/a", 1).put("k/b", 1).put("k/c", 1));
        Snapshot held = follow(Snapshot.empty(PREFIXES));
        change(next().delete("k/a").delete("k/b"));
        change(next().put("k/b", 2));

        assertThat(index.since(held.revision()).written())
                .extracting(Entry::key)
                .containsExactly("k/b");
        assertThat(follow(held).scan("k/")).isEqualTo(catalog.snapshot().scan("k/"));
    }

    @Test
    void aDeletionThatTheGatewayNeverSawIsNoticed() {
        change(next().put("k/a", 1).put("k/b", 1));
        Snapshot held = follow(Snapshot.empty(PREFIXES));
        index = DeltaIndex.NONE;
        change(next().delete("k/a").put("k/c", 1));

        assertThat(index.since(held.revision()).applyTo(held)).isEmpty();
    }

    private Transaction.Builder next() {
        return Transaction.on(catalog.snapshot());
    }

    private void change(Transaction.Builder change) {
        catalog.apply(change.build());
        index = index.advance(catalog.snapshot(), PREFIXES);
    }

    private Snapshot follow(Snapshot held) {
        return index.since(held.revision()).applyTo(held).orElseThrow();
    }
}
