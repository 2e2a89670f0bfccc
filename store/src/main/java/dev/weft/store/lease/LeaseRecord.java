package dev.weft.store.lease;

/**
 * A lease's entry in the catalog. It is never rewritten, so the entry's revision is the lease's number.
 *
 * @param owner the node that says whether it is still needed
 * @param pins whether it stands for the owner's pinned snapshots; nothing is collected without asking such an owner
 * @param scratch whether its files are never committed, and can be made again
 */
public record LeaseRecord(String owner, String purpose, boolean pins, boolean scratch) {
    public static final String PREFIX = "store/lease/";
}
