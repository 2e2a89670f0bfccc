package dev.weft.store;

import java.util.List;
import java.util.OptionalDouble;

/**
 * The room on each disk that optional uses leave for users' writes.
 *
 * @param share of the bytes that the disk holds or has free
 */
public record FreeRoomRule(double share) {
    /** Space takes seconds to come back, in which a write can fill this much. */
    private static final double BYTES_MIN = 1 << 30;

    /** How many times the reserve is free on the median disk, if there is one. A few full disks stop no write. */
    public OptionalDouble timesFree(List<StoreStatus.Node> nodes) {
        return nodes.stream()
                .mapToDouble(node -> node.freeBytes() / Math.max(BYTES_MIN, share * (node.freeBytes() + node.bytes())))
                .sorted()
                .skip(Math.max(0, nodes.size() - 1) / 2)
                .findFirst();
    }
}
