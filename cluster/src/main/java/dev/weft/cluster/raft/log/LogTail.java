package dev.weft.cluster.raft.log;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * The end of a log, from its last known commit on, and its entries at the last commits of other logs. Only there can it show
 * that it has parted from those.
 */
public record LogTail(List<EntryId> entries) implements History {
    public static LogTail of(History log, long committed, List<Long> othersCommitted) {
        List<EntryId> entries = new ArrayList<>();
        Optional<EntryId> next = Optional.of(log.lastEntry());
        while (next.isPresent()) {
            entries.add(next.get());
            next = log.entryAt(next.get().index() - 1).filter(entry -> entry.index() >= committed);
        }
        othersCommitted.stream()
                .filter(index -> index >= 0 && index < entries.getLast().index())
                .toList()
                .forEach(index -> log.entryAt(index).ifPresent(entries::add));
        return new LogTail(List.copyOf(entries.reversed()));
    }

    @Override
    public EntryId lastEntry() {
        return entries.getLast();
    }

    @Override
    public Optional<EntryId> entryAt(long index) {
        return entries.stream().filter(entry -> entry.index() == index).findFirst();
    }
}
