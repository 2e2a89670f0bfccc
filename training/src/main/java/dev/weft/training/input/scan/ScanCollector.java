package dev.weft.training.input.scan;

import dev.weft.training.encoding.SourceColumn;
import java.util.List;
import java.util.Optional;

/** Collects one node's share of a scan. Several threads may fill it at once, each through its own {@link ScanLane}. */
interface ScanCollector extends AutoCloseable {
    ScanLane open(List<SourceColumn> columns);

    /** The findings of all finished lanes, as JSON. */
    byte[] report();

    default Optional<HeldOutUse> heldOut() {
        return Optional.empty();
    }

    @Override
    default void close() {}
}
