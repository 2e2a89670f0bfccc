package dev.weft.cluster.raft;

import dev.weft.cluster.raft.log.EntryId;
import dev.weft.cluster.raft.log.History;
import dev.weft.cluster.raft.log.LogPosition;
import dev.weft.cluster.raft.panel.Panel;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** A gateway's log in the model. */
record ModelLog(List<Entry> entries) implements History {
    /** @param change tells entries apart for the referee, whatever their ids say */
    record Entry(EntryId id, long change, Optional<Panel> panel) {}

    ModelLog copy() {
        return new ModelLog(new ArrayList<>(entries));
    }

    @Override
    public EntryId lastEntry() {
        return entries.isEmpty() ? EntryId.NONE : entries.getLast().id();
    }

    @Override
    public Optional<EntryId> entryAt(long index) {
        return index < 0 || index >= entries.size()
                ? Optional.empty()
                : Optional.of(entries.get((int) index).id());
    }

    LogPosition last() {
        return lastEntry().position();
    }

    List<Entry> from(long index) {
        return entries.subList((int) index, entries.size());
    }

    List<Panel> panels(long committed) {
        List<Panel> panels = new ArrayList<>(List.of(Panel.NONE));
        for (Entry entry : entries) {
            if (entry.panel.isPresent()) {
                if (entry.id.index() <= committed) {
                    panels.clear();
                }
                panels.add(entry.panel.get());
            }
        }
        return panels;
    }
}
