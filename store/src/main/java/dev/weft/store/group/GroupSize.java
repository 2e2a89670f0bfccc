package dev.weft.store.group;

import dev.weft.store.disk.FilesByGroup.Amount;

/**
 * Says when a group of three copies is sealed, and when it opens again. The limit is a share of what a holder has, so a
 * node is in some dozens of groups whether it holds a gigabyte or ten terabytes.
 *
 * @param bytesMin no smaller group is sealed, and no smaller difference between nodes is evened out
 */
public record GroupSize(long bytesMin) {
    public static final GroupSize USUAL = new GroupSize(4 << 20);

    private static final int FULL_GROUPS_PER_NODE = 32;

    /** So many empty files weigh as much as the least bytes, so that a group of tiny files stays small too. */
    private static final int FILES_MIN = 1024;

    public boolean isFull(Amount group, Amount node) {
        return weight(group) >= limit(node);
    }

    /** Whether a sealed group may take files again, since it has lost some or its holder has grown. */
    public boolean hasRoomAgain(Amount group, Amount node) {
        return 2 * weight(group) < limit(node);
    }

    private long limit(Amount node) {
        return Math.max(bytesMin, weight(node) / FULL_GROUPS_PER_NODE);
    }

    private long weight(Amount amount) {
        return amount.bytes() + amount.files() * (bytesMin / FILES_MIN);
    }
}
