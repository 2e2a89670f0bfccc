package dev.weft.testkit;

import dev.weft.cluster.base.Registration;
import dev.weft.cluster.catalog.Catalog;
import dev.weft.cluster.catalog.CatalogUnavailable;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.catalog.Transaction;
import dev.weft.cluster.catalog.TransactionOutcome;
import java.util.function.Consumer;

/** One node's access to a shared catalog, with a leadership of its own. It ends when the node is killed. */
final class CatalogView implements Catalog {
    private final Catalog shared;
    private volatile boolean leader;
    private volatile boolean cutOff;

    CatalogView(Catalog shared) {
        this.shared = shared;
    }

    void setLeader(boolean leads) {
        leader = leads;
    }

    void cutOff() {
        cutOff = true;
        setLeader(false);
    }

    private Catalog reach() {
        if (cutOff) {
            throw new CatalogUnavailable("This node has been killed");
        }
        return shared;
    }

    @Override
    public Snapshot snapshot(String... prefixes) {
        return reach().snapshot(prefixes);
    }

    @Override
    public Snapshot latest() {
        return shared.latest();
    }

    @Override
    public void follow(String prefix) {}

    @Override
    public TransactionOutcome commit(Transaction transaction) {
        return reach().commit(transaction);
    }

    @Override
    public Registration onChange(Consumer<Snapshot> listener) {
        return shared.onChange(snapshot -> {
            if (!cutOff) {
                listener.accept(snapshot);
            }
        });
    }

    @Override
    public boolean isLeader() {
        return leader;
    }
}
