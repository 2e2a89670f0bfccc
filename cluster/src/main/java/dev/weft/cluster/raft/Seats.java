package dev.weft.cluster.raft;

import dev.weft.cluster.catalog.Lineage;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.raft.jury.Jury;
import dev.weft.cluster.raft.panel.Panel;
import java.util.stream.Stream;

/** Tells which workers sit on the {@link Panel} or the {@link Jury}. */
public final class Seats {
    private Seats() {}

    public static boolean isSeated(Snapshot snapshot, String node) {
        Stream<String> panel =
                snapshot
                        .get(Panel.KEY)
                        .filter(entry -> entry.revision() >= Lineage.startOf(snapshot.revision()))
                        .stream()
                        .flatMap(entry -> entry.as(Panel.class).seats().stream())
                        .map(Panel.Seat::id);
        return Stream.concat(panel, Jury.in(snapshot).seats().stream().map(Jury.Juror::id))
                .anyMatch(node::equals);
    }
}
