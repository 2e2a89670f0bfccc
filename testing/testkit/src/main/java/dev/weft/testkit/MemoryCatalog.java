package dev.weft.testkit;

import dev.weft.cluster.base.Json;
import dev.weft.cluster.base.Listeners;
import dev.weft.cluster.base.Registration;
import dev.weft.cluster.catalog.Catalog;
import dev.weft.cluster.catalog.CatalogState;
import dev.weft.cluster.catalog.CommitDate;
import dev.weft.cluster.catalog.Lineage;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.catalog.Transaction;
import dev.weft.cluster.catalog.TransactionOutcome;
import java.time.Instant;
import java.util.function.Consumer;

/** The real state machine in one process, for tests and simulation. Listeners run on the committing thread. */
public final class MemoryCatalog implements Catalog {
    private final CatalogState state = new CatalogState();
    private final Listeners<Snapshot> changes = new Listeners<>();

    @Override
    public Snapshot snapshot(String... prefixes) {
        return state.snapshot();
    }

    @Override
    public Snapshot latest() {
        return state.snapshot();
    }

    @Override
    public void follow(String prefix) {}

    @Override
    public TransactionOutcome commit(Transaction transaction) {
        // Encoding refuses a transaction that is too large for the real log.
        byte[] encoded = transaction.encode();
        var date = new CommitDate(transaction.requestId());
        TransactionOutcome outcome;
        synchronized (state) {
            Transaction dated = date.isWantedIn(encoded)
                    ? Json.read(
                            date.fillIn(encoded, Instant.ofEpochMilli(System.currentTimeMillis())), Transaction.class)
                    : transaction;
            outcome = state.apply(dated).orElseThrow(CatalogState::forgotten);
        }
        changes.tell(state.snapshot());
        return outcome;
    }

    @Override
    public Registration onChange(Consumer<Snapshot> listener) {
        return changes.add(listener);
    }

    @Override
    public boolean isLeader() {
        return true;
    }

    /** Begins the next lineage, as a forced recovery does, but loses nothing by itself. */
    public void beginLineage() {
        synchronized (state) {
            state.enter(Lineage.after(state.snapshot().revision(), Instant.EPOCH));
        }
        changes.tell(state.snapshot());
    }
}
