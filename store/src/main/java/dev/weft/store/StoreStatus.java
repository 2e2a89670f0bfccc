package dev.weft.store;

import java.util.List;

/**
 * The store's health, as of the last round of maintenance. It counts the files that the catalog keeps alive.
 *
 * @param missingCopies copies that should exist and are gone, corrupt, on a node that is down, or not made yet
 */
public record StoreStatus(long files, long bytes, long missingCopies, List<Group> groups, List<Node> nodes) {
    /**
     * @param copies how many members it should have
     * @param joining members that are still copying its files
     */
    public record Group(
            int id,
            int copies,
            List<String> members,
            List<String> joining,
            long files,
            long bytes,
            long missingCopies) {}

    /** @param files all copies on the node's disk, committed or not */
    public record Node(String id, long files, long bytes, long freeBytes, long missingCopies) {}
}
