package dev.weft.language;

import java.util.List;
import java.util.Optional;

/**
 * The inputs of a model that are not in {@code features[i]}.
 *
 * @param keys the sparse inputs, which the text reads as {@code keys[i][1]}, {@code keys[i][2]} and so on
 * @param groups dense inputs with names of their own
 * @param nonZeros about how many of an example's encoded features are not zero, or 0 if that is not known. It guides the
 *     planner and changes no bit
 */
public record ExtraInputs(List<Keys> keys, List<Group> groups, int nonZeros) {
    public static final ExtraInputs NONE = new ExtraInputs(List.of(), List.of());

    public ExtraInputs(List<Keys> keys, List<Group> groups) {
        this(keys, groups, 0);
    }

    /**
     * A sparse input.
     *
     * @param name by which the text may also read it
     * @param distinct about how many different keys the source has. Like the next, it guides the planner and changes no bit
     * @param perExample about how many keys an example has
     */
    public record Keys(Optional<String> name, long distinct, int perExample) {
        public Keys {
            perExample = Math.max(1, perExample);
        }

        public Keys(Optional<String> name, long distinct) {
            this(name, distinct, 1);
        }
    }

    /**
     * Neighbouring columns of the encoded features. The text reads the width as the name followed by {@code _width}.
     *
     * @param channels if they are the steps of a series, the columns of one step, which the text reads likewise, as it does {@code _steps}. Otherwise 0
     */
    public record Group(String name, int firstColumn, int width, int channels) {
        public Group(String name, int firstColumn, int width) {
            this(name, firstColumn, width, 0);
        }
    }
}
