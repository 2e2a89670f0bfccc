package dev.weft.training.input.scan;

import java.util.Optional;
import java.util.function.BiConsumer;

/**
 * One thread's way into a stage.
 *
 * @param keys of the rows to keep, if the stage has a link to it
 */
public record StageLane(Optional<KeyFilter> keys, BiConsumer<Integer, byte[]> slots) {
    public void add(int slot, byte[] chunk) {
        slots.accept(slot, chunk);
    }
}
