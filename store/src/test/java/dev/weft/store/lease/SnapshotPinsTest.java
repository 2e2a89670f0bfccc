package dev.weft.store.lease;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.catalog.Catalog;
import dev.weft.cluster.catalog.Transaction;
import dev.weft.store.PinnedSnapshot;
import dev.weft.testkit.MemoryCluster;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

final class SnapshotPinsTest {
    private final MemoryCluster cluster = new MemoryCluster();
    private final ClusterNode leader = cluster.addNode();
    private final ClusterNode reader = cluster.addNode();

    /** Each of these happens after the reader has been given a snapshot, and before it has pinned it. */
    private final Queue<Runnable> interruptions = new ArrayDeque<>();

    /** The simulation meets this coincidence only once in several hundred schedules. */
    @Test
    void aSnapshotIsNotPinnedIfALaterRoundHasAskedMeanwhile() {
        ClusterNode slowReader = withResults(ClusterNode.class, reader, "catalog", _ -> slowCatalog());
        var pins = new SnapshotPins(slowReader, new OpenLeases(reader));
        pins.pin().close();
        leader.catalog()
                .update(snapshot -> Transaction.on(snapshot)
                        .put("table", "", List.of("file"))
                        .build());
        interruptions.add(() -> {
            leader.catalog()
                    .update(snapshot -> Transaction.on(snapshot).delete("table").build());
            var request = new NodeClaims.Request(leader.catalog().snapshot().revision(), List.of());
            NodeClaims claims = leader.rpc().call(reader.self(), NodeClaims.ASK, request, Duration.ofMinutes(1));
            assertThat(claims.roots()).as("the files that the round must spare").isEmpty();
        });

        try (PinnedSnapshot pin = pins.pin()) {
            assertThat(interruptions).isEmpty();
            assertThat(pin.snapshot().get("table")).isEmpty();
        }
    }

    private Catalog slowCatalog() {
        return withResults(Catalog.class, reader.catalog(), "snapshot", snapshot -> {
            if (!interruptions.isEmpty()) {
                interruptions.remove().run();
            }
            return snapshot;
        });
    }

    /** The object, with what one of its methods returns passed through a function. */
    private static <T> T withResults(Class<T> type, T object, String name, UnaryOperator<Object> function) {
        return type.cast(
                Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, (_, method, arguments) -> {
                    Object result = method.invoke(object, arguments);
                    return method.getName().equals(name) ? function.apply(result) : result;
                }));
    }
}
