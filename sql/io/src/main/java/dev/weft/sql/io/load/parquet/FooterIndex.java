package dev.weft.sql.io.load.parquet;

import dev.weft.sql.io.load.parquet.ForeignParquet.Extent;
import java.util.List;
import java.util.stream.Stream;

/**
 * Where the parts of a footer lie. Nearly all of a large footer is its list of row groups, of which a reader needs one at a time.
 *
 * @param before what precedes that list, such as the schema
 * @param groups the entries of that list, or those that are wanted
 * @param after what follows it, such as the writer's notes
 */
public record FooterIndex(Part before, List<Part> groups, Part after) {
    /** @param objectBytes about how much memory the objects take that a parser makes of it, apart from their text */
    public record Part(Extent extent, long objectBytes) {
        /** The text is held as it was read, by the parser, and in the objects. */
        long parsedBytes() {
            return 3 * extent.length() + objectBytes;
        }
    }

    /** The footer of a file that has no other row group. */
    FooterIndex only(int group) {
        return new FooterIndex(before, List.of(groups.get(group)), after);
    }

    /** The memory for one row group at a time, whose objects Trino's reader copies. */
    long bytesInTurn() {
        return before.parsedBytes()
                + after.parsedBytes()
                + groups.stream()
                        .mapToLong(group -> group.parsedBytes() + group.objectBytes())
                        .max()
                        .orElse(0);
    }

    /** The memory for a reader that parses all of it at once. */
    long bytesAtOnce() {
        return parts().mapToLong(part -> part.extent().length() + part.objectBytes())
                .sum();
    }

    Stream<Part> parts() {
        return Stream.concat(Stream.of(before, after), groups.stream());
    }
}
