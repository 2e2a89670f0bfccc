package dev.weft.store.group;

import dev.weft.cluster.catalog.Catalog;
import dev.weft.cluster.catalog.CatalogUnavailable;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.membership.Member;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;

/** What this node knows of groups and members. It may be stale, but never goes backwards. */
public final class GroupView {
    private final Catalog catalog;
    private final AtomicReference<Snapshot> fetched = new AtomicReference<>(Snapshot.EMPTY);
    private volatile long firstFetchedRevision = -1;

    public GroupView(Catalog catalog) {
        this.catalog = catalog;
        try {
            follow();
        } catch (CatalogUnavailable _) {
            // An election must not keep a node from starting. The first refresh tries again.
        }
    }

    public Snapshot current() {
        Snapshot followed = catalog.latest();
        return followed.covers(CopyGroup.PREFIX) && followed.covers(TriplePlan.KEY)
                ? newer(fetched.get(), followed)
                : fetched.get();
    }

    /** Fetches the groups and members with a linearizable read. */
    public Snapshot refresh() {
        follow();
        // A worker that asks for just the prefixes that it follows is sent only what has changed.
        Set<String> prefixes = new TreeSet<>(catalog.latest().prefixes());
        Stream.of(CopyGroup.PREFIX, TriplePlan.KEY, Member.PREFIX)
                .filter(prefix -> prefixes.stream().noneMatch(prefix::startsWith))
                .forEach(prefixes::add);
        Snapshot fresh = fetched.accumulateAndGet(catalog.snapshot(prefixes.toArray(String[]::new)), GroupView::newer);
        if (firstFetchedRevision < 0) {
            firstFetchedRevision = fresh.revision();
        }
        return fresh;
    }

    /** A view that has reached the revision, and is no older than any that an earlier process on this disk had. */
    public Snapshot atLeast(long revision) {
        return firstFetchedRevision < 0 || current().revision() < revision ? refresh() : current();
    }

    /** No earlier process on this disk can have heard of a later revision than this. */
    public long revisionAtStart() {
        atLeast(0);
        return firstFetchedRevision;
    }

    private void follow() {
        catalog.follow(TriplePlan.KEY);
        catalog.follow(CopyGroup.PREFIX);
    }

    private static Snapshot newer(Snapshot first, Snapshot second) {
        return first.revision() >= second.revision() ? first : second;
    }
}
