package dev.weft.simulation.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.cluster.catalog.Transaction;
import dev.weft.simulation.store.StoreWorld.Node;
import dev.weft.simulation.store.StoreWorld.Variant;
import dev.weft.simulation.time.InSimulatedTime;
import dev.weft.store.CopyPlacement;
import dev.weft.store.FileRef;
import dev.weft.store.OpenLease;
import dev.weft.store.Store;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

@InSimulatedTime
final class StoreSaboteurTest {
    @Test
    void sparesTheLastCopyOfAFileThatAPausedNodeIsAboutToPin() {
        Map<Node, Store> stores = new HashMap<>();
        var world = new StoreWorld(0, Variant.WITHOUT_RETENTION, boot -> stores.put(boot.node, boot.startStore()));
        var ledger = new StoreLedger(world);
        var saboteur = new StoreSaboteur(world, ledger);
        world.scheduler.run(() -> {
            Node reader = world.add("reader", true, false);
            Node first = world.add("first", false, true);
            Node second = world.add("second", false, true);
            world.leader = reader;
            world.scheduler.sleep(Duration.ofSeconds(1));
            FileRef file;
            try (OpenLease open = stores.get(first).openLease("writing")) {
                file = stores.get(first)
                        .write(open.lease(), CopyPlacement.modelVersion(), ByteBuffer.allocate(9))
                        .ref();
                world.apply(Transaction.on(world.truth())
                        .put("table", "", List.of(file.toString()))
                        .build());
            }
            stores.get(reader).pin().close();

            Set<FileRef> pinned = new HashSet<>();
            world.scheduler.spawn(
                    reader.boot.life,
                    () -> pinned.addAll(
                            ledger.reachable(reader.boot.pin(stores.get(reader)).snapshot())));
            // The question leaves before the pause, and is answered during it.
            world.scheduler.sleep(Duration.ofMillis(1));
            reader.boot.life.pausedUntil = world.now() + Duration.ofSeconds(40).toNanos();
            world.scheduler.sleep(Duration.ofSeconds(1));
            world.apply(Transaction.on(world.truth()).delete("table").build());

            assertThat(ledger.owed()).isEmpty();
            assertThat(saboteur.killDisk(first)).isTrue();
            assertThat(saboteur.killDisk(second)).isFalse();

            world.scheduler.sleep(Duration.ofSeconds(41));
            assertThat(pinned).containsExactly(file);
        });
    }
}
