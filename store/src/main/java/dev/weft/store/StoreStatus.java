package dev.weft.store;

import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * The store's health, as of the last round of maintenance. It counts the files that the catalog keeps alive.
 *
 * @param missingCopies copies that should exist and are gone, corrupt, on a node that is down or whose disk fails, or not made yet
 * @param lostFiles files of which no holder has a good copy. What a lost manifest lists is not known, and not counted
 * @param uncounted the nodes with copies that no group knows of, and that a manifest which is out of reach may list
 */
public record StoreStatus(
        long files,
        long bytes,
        long missingCopies,
        long lostFiles,
        List<Group> groups,
        List<Node> nodes,
        Set<String> uncounted) {
    /**
     * @param copies how many members it should have
     * @param joining members that are still copying its files
     * @param sound members that can be relied on for all of its files that are not lost
     * @param waitsFor what keeps its repair or its move from ending, as the end of a sentence
     */
    public record Group(
            int id,
            int copies,
            List<String> members,
            List<String> joining,
            List<String> sound,
            long files,
            long bytes,
            long missingCopies,
            long lostFiles,
            Optional<String> waitsFor) {}

    /**
     * @param files all copies on the node's disk, committed or not, but for those that are merely kept
     * @param keptBytes of the copies that are no longer needed. They count among the free bytes
     */
    public record Node(String id, long files, long bytes, long freeBytes, long keptBytes, long missingCopies) {}
}
