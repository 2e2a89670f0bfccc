package dev.weft.simulation.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.cluster.catalog.Entry;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.catalog.Transaction;
import dev.weft.store.CopyPlacement;
import dev.weft.store.FileRef;
import dev.weft.store.Lease;
import dev.weft.store.Manifest;
import dev.weft.store.OpenLease;
import dev.weft.store.PinnedSnapshot;
import dev.weft.store.Store;
import dev.weft.store.StoredFile;
import dev.weft.store.UnreadableFileException;
import dev.weft.store.lease.LeaseRecord;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;

/** Uses one node's store as tables and training do, and checks what it gets. */
record StoreClient(StoreWorld world, StoreLedger ledger, StoreProcess boot, Store store) {
    private static final int TABLES = 4;

    void doSomething() {
        switch (world.random.nextInt(10)) {
            case 0, 1, 2, 3 -> write();
            case 4, 5, 6 -> withPin(this::read);
            case 7, 8 -> restore();
            default -> commit("drop", Transaction.on(boot.catalog().snapshot()).delete(anyTable()));
        }
    }

    /** Appends to a table or replaces it. */
    private void write() {
        try (OpenLease open = store.openLease("writing")) {
            Lease lease = open.lease();
            List<FileRef> listed = new ArrayList<>();
            for (int files = 1 + world.random.nextInt(2); files > 0; files--) {
                byte[] bytes = new byte[world.random.nextInt(200) == 0 ? 1_100_000 : world.random.nextInt(500)];
                world.random.nextBytes(bytes);
                FileRef file = acknowledged(lease, store.write(lease, anyPlacement(), ByteBuffer.wrap(bytes)));
                ledger.contents.put(file, bytes);
                listed.add(file);
            }
            dawdle();
            String table = anyTable();
            Snapshot snapshot = boot.catalog().snapshot();
            if (world.random.nextBoolean()) {
                snapshot.get(table)
                        .ifPresent(
                                entry -> listed.add(FileRef.parse(entry.roots().getFirst())));
            }
            publish("write", lease, snapshot, table, listed);
        }
    }

    /** Joins some of a table's files into one, as the merger of tables does. Appends that came meanwhile stay. */
    void merge() {
        String table = anyTable();
        withPin(pin -> {
            List<FileRef> inputs =
                    dataFiles(pin.snapshot(), table).stream().limit(4).toList();
            if (inputs.size() < 2) {
                return;
            }
            try (OpenLease open = store.openLease("merging")) {
                Lease lease = open.lease();
                var joined = new ByteArrayOutputStream();
                for (FileRef input : inputs) {
                    byte[] bytes = store.readAll(input);
                    assertThat(bytes).isEqualTo(ledger.contents.get(input));
                    joined.writeBytes(bytes);
                }
                FileRef merged = acknowledged(
                        lease, store.write(lease, CopyPlacement.table(), ByteBuffer.wrap(joined.toByteArray())));
                ledger.contents.put(merged, joined.toByteArray());
                Snapshot now = boot.catalog().snapshot();
                List<FileRef> listed = new ArrayList<>(dataFiles(now, table));
                if (listed.containsAll(inputs)) {
                    listed.removeAll(inputs);
                    listed.add(merged);
                    publish("merge", lease, now, table, listed);
                }
            }
        });
    }

    private List<FileRef> dataFiles(Snapshot snapshot, String table) {
        Snapshot alone = Snapshot.EMPTY.advance(0, snapshot.get(table).stream().toList(), List.of());
        return ledger.reachable(alone).stream().filter(file -> !file.manifest()).toList();
    }

    private void publish(String kind, Lease lease, Snapshot snapshot, String table, List<FileRef> listed) {
        FileRef root =
                acknowledged(lease, store.writeManifest(lease, anyPlacement(), new Manifest(listed, new byte[0])));
        ledger.children.put(root, listed);
        Transaction.Builder transaction =
                Transaction.on(snapshot).requireUnchanged(table).put(table, "", List.of(root.toString()));
        commit(kind, world.random.nextBoolean() ? lease.guard(transaction) : lease.guardAndEnd(transaction));
    }

    private FileRef acknowledged(Lease lease, StoredFile stored) {
        assertThat(stored.machines()).doesNotHaveDuplicates().hasSizeGreaterThan(1);
        ledger.leases.put(stored.ref(), lease);
        return stored.ref();
    }

    private void read(StoreLedger.Pinned pin) {
        dawdle();
        for (FileRef file : ledger.reachable(pin.snapshot()).stream().limit(12).toList()) {
            long began = world.now();
            try {
                if (file.manifest()) {
                    assertThat(store.readManifest(file).children()).isEqualTo(ledger.children.get(file));
                } else {
                    assertThat(store.readAll(file)).isEqualTo(ledger.contents.get(file));
                }
                world.count("read");
            } catch (UnreadableFileException e) {
                boolean disksWereAway = !world.mislaid.isEmpty() || world.disksReturnedAt >= began;
                assertThat(e.lost() && ledger.holds(pin) && !disksWereAway && !ledger.awaitedKeptCopySince(file, began))
                        .as(e.getMessage())
                        .isFalse();
                world.count("read refused as " + e.reason());
            }
        }
    }

    /** Brings back a table as it was when pinned, as a job does that records its source. */
    private void restore() {
        try (PinnedSnapshot pin = boot.pin(store)) {
            watching(
                    pin,
                    pinned -> pinned.snapshot().get(anyTable()).ifPresent(entry -> {
                        dawdle();
                        commit(
                                "restore",
                                pin.guard(Transaction.on(pin.snapshot())).put(anyTable(), "", entry.roots()));
                    }));
        }
    }

    private void withPin(Consumer<StoreLedger.Pinned> work) {
        try (PinnedSnapshot pin = boot.pin(store)) {
            watching(pin, work);
        }
    }

    private void watching(PinnedSnapshot pin, Consumer<StoreLedger.Pinned> work) {
        List<String> leaseKeys = pin.snapshot().scan(LeaseRecord.PREFIX).stream()
                .filter(entry ->
                        entry.as(LeaseRecord.class).pins() && entry.key().contains(boot.bootId() + "/"))
                .map(Entry::key)
                .toList();
        ledger.pins.put(pin, new StoreLedger.Pinned(pin.snapshot(), boot, leaseKeys));
        try {
            work.accept(ledger.pins.get(pin));
        } finally {
            ledger.pins.remove(pin);
        }
    }

    private void commit(String kind, Transaction.Builder transaction) {
        if (boot.catalog().commit(transaction.build()).committed()) {
            world.count(kind);
        }
    }

    private void dawdle() {
        world.sleepUpTo(world.any(List.of(1, 1, 10, 10, 40, 120)));
    }

    private CopyPlacement anyPlacement() {
        CopyPlacement placement = world.random.nextBoolean() ? CopyPlacement.table() : twoCopies();
        return world.random.nextInt(4) == 0 ? placement.byKey(world.random.nextInt(3)) : placement;
    }

    /** Files with two copies stand for checkpoints where there are recoveries, and are otherwise kept like the rest. */
    private CopyPlacement twoCopies() {
        boolean checkpoint = world.withRecoveries && world.random.nextInt(4) == 0;
        return checkpoint ? CopyPlacement.modelVersion() : new CopyPlacement(2, 2, OptionalLong.empty(), true);
    }

    private String anyTable() {
        return "table/" + world.random.nextInt(TABLES);
    }
}
