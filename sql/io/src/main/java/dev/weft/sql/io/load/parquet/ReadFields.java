package dev.weft.sql.io.load.parquet;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;

import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.parquet.schema.GroupType;
import org.apache.parquet.schema.Type;

/** The columns, and the fields within columns of rows, that a statement reads from a file. Each is a path from a column down. */
public final class ReadFields<K> {
    private final List<List<K>> paths;
    private final Function<Type, Optional<K>> keyOf;

    private ReadFields(List<List<K>> paths, Function<Type, Optional<K>> keyOf) {
        this.paths = paths;
        this.keyOf = keyOf;
    }

    /** @param paths in lower case */
    public static ReadFields<String> byName(List<List<String>> paths) {
        return new ReadFields<>(paths, field -> Optional.of(field.getName().toLowerCase(Locale.ROOT)));
    }

    /** Iceberg knows fields by their numbers. One without a number may have been renamed, so it counts as read in any case. */
    public static ReadFields<Integer> byNumber(List<List<Integer>> paths) {
        return new ReadFields<>(
                paths, field -> Optional.ofNullable(field.getId()).map(Type.ID::intValue));
    }

    /** A test of whether the chunk with a path is read from a file of this schema. */
    Predicate<List<String>> chunksIn(GroupType schema) {
        Set<List<String>> whole = new HashSet<>();
        collect(schema, List.of(), paths, whole);
        return chunk -> IntStream.rangeClosed(1, chunk.size()).anyMatch(end -> whole.contains(chunk.subList(0, end)));
    }

    private void collect(GroupType group, List<String> place, List<List<K>> wanted, Set<List<String>> whole) {
        Map<K, List<List<K>>> below = wanted.stream()
                .collect(groupingBy(List::getFirst, mapping(path -> path.subList(1, path.size()), toList())));
        Set<K> missing = new HashSet<>(below.keySet());
        for (Type field : group.getFields()) {
            Optional<K> key = keyOf.apply(field);
            key.ifPresent(missing::remove);
            List<List<K>> rest = key.isEmpty() ? List.of(List.of()) : below.get(key.get());
            if (rest != null) {
                List<String> path = Stream.concat(place.stream(), Stream.of(field.getName()))
                        .toList();
                if (field.isPrimitive() || rest.contains(List.<K>of())) {
                    whole.add(path);
                } else {
                    collect(field.asGroupType(), path, rest, whole);
                }
            }
        }
        // In place of a field that the file lacks, a connector may read the row around it.
        if (!missing.isEmpty() && !place.isEmpty()) {
            whole.add(place);
        }
    }
}
