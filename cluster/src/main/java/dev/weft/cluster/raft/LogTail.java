package dev.weft.cluster.raft;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** The end of a log, from its last known commit on. Only there can it have parted from another without anyone knowing. */
record LogTail(List<EntryId> entries) implements History {
    static LogTail of(History log, long committed) {
        List<EntryId> entries = new ArrayList<>();
        Optional<EntryId> next = Optional.of(log.lastEntry());
        while (next.isPresent()) {
            entries.add(next.get());
            next = log.entryAt(next.get().index() - 1).filter(entry -> entry.index() >= committed);
        }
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
