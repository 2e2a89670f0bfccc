package dev.weft.cluster.raft.folder;

import dev.weft.cluster.base.ClusterException;
import dev.weft.cluster.catalog.Lineage;
import dev.weft.cluster.raft.log.EntryId;
import dev.weft.cluster.raft.log.History;
import dev.weft.cluster.raft.log.LogPosition;
import dev.weft.cluster.raft.panel.Panel;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.raftlog.RaftLog;

/** What a {@code Replica} has in its log and its image. Each method throws a {@link ClusterException} once Ratis has closed. */
public final class ReplicaLog implements History {
    private final Supplier<RaftLog> source;
    private final CatalogMachine machine;

    /** The panels among the entries that have been searched and are not yet applied, by their indices. */
    private final NavigableMap<Long, Panel> unapplied = new TreeMap<>();

    private EntryId searched = EntryId.NONE;

    /** @param source has the log once Ratis has started */
    public ReplicaLog(Supplier<RaftLog> source, CatalogMachine machine) {
        this.source = source;
        this.machine = machine;
    }

    public LogPosition last() {
        return LogPosition.of(read(() -> source.get().getLastEntryTermIndex()))
                .max(machine.imageEnd().position());
    }

    @Override
    public EntryId lastEntry() {
        while (true) {
            LogPosition last = last();
            Optional<EntryId> entry = last.equals(LogPosition.NONE) ? Optional.of(EntryId.NONE) : entryAt(last.index());
            // The log may have been cut, or replaced by an image, in between.
            if (entry.isPresent() || last.equals(last())) {
                return entry.orElse(new EntryId(last, EntryId.UNKNOWN));
            }
        }
    }

    @Override
    public Optional<EntryId> entryAt(long index) {
        EntryId imageEnd = machine.imageEnd();
        if (index >= 0 && imageEnd.index() == index) {
            return Optional.of(imageEnd);
        }
        try {
            return get(index).map(LogEntries::idOf);
        } catch (ClusterException _) {
            // A segment that has rotted must not keep the entries after it from being sent.
            return Optional.ofNullable(read(() -> source.get().getTermIndex(index)))
                    .map(known -> new EntryId(LogPosition.of(known), EntryId.UNKNOWN));
        }
    }

    public Optional<LogEntryProto> get(long index) {
        return index < 0
                ? Optional.empty()
                : Optional.ofNullable(read(() -> source.get().get(index)));
    }

    public long startIndex() {
        return read(() -> source.get().getStartIndex());
    }

    public long flushIndex() {
        return source.get().getFlushIndex();
    }

    public long commitIndex() {
        return source.get().getLastCommittedIndex();
    }

    /** After a restart Ratis knows of no commit until the next, but the mark does, unless a recovery has come before this term. */
    public long lastKnownCommit(long term) {
        LogPosition confirmed = machine.confirmed();
        boolean sameLineage = Lineage.startOf(term) <= confirmed.term();
        return sameLineage ? Math.max(commitIndex(), confirmed.index()) : commitIndex();
    }

    public CompletableFuture<Long> cutFrom(long index) {
        return source.get().truncate(index);
    }

    /** The panels that count in a term: the last that is known to be committed, and all that follow it in the log. */
    public synchronized List<Panel> panels(long term) {
        long committed = lastKnownCommit(term);
        long applied = machine.applied().index();
        List<Panel> panels = new ArrayList<>(List.of(machine.panel()));
        searchAfter(applied);
        unapplied.forEach((index, panel) -> {
            if (index <= committed) {
                panels.clear();
            }
            panels.add(panel);
        });
        return panels.stream().map(panel -> panel.in(term)).toList();
    }

    private void searchAfter(long applied) {
        if (searched.index() <= applied || !holds(searched)) {
            searched = EntryId.NONE;
            unapplied.clear();
        }
        unapplied.headMap(applied, true).clear();
        for (long index = Math.max(applied, searched.index()) + 1, last = last().index(); index <= last; index++) {
            get(index).ifPresent(entry -> {
                searched = LogEntries.idOf(entry);
                LogEntries.panelIn(entry).ifPresent(panel -> unapplied.put(entry.getIndex(), panel));
            });
        }
    }

    private interface Reader<T> {
        T read() throws IOException;
    }

    /** The server may close at any moment, after a disk error or because the node is stopping. */
    private static <T> T read(Reader<T> reader) {
        try {
            return reader.read();
        } catch (IOException | IllegalStateException e) {
            throw new ClusterException("This gateway's replica has stopped", e);
        }
    }
}
