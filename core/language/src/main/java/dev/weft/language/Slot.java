package dev.weft.language;

import java.util.List;
import java.util.stream.Collectors;

/**
 * The name of a matrix that outlives the step or frame that made it: {@code w[3]} holds {@code w[i][3]} after
 * iteration i.
 *
 * @param indices those after the iteration's
 */
public record Slot(String family, List<Integer> indices) {
    public Slot {
        indices = List.copyOf(indices);
    }

    @Override
    public String toString() {
        return family + indices.stream().map(index -> "[" + index + "]").collect(Collectors.joining());
    }
}
