package dev.weft.training.source;

import com.google.common.collect.Maps;
import com.google.common.hash.Hashing;
import dev.weft.cluster.base.Json;
import dev.weft.store.FileRef;
import dev.weft.store.Lease;
import dev.weft.store.OpenLease;
import dev.weft.store.Store;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * What a job has drawn from its source, as files with names. They outlast any node and any driver, and go when the job ends. All of them
 * can be made again, so whoever cannot read one drops it. See journal/kept-samples.md.
 */
public interface Drawings {
    /** For work that no job has ordered. It keeps nothing. */
    Drawings NONE = new Drawings() {
        @Override
        public Map<String, FileRef> all() {
            return Map.of();
        }

        @Override
        public void change(Optional<Lease> lease, Consumer<Map<String, FileRef>> edit) {}

        @Override
        public OptionalDouble sourceCoreSeconds() {
            return OptionalDouble.empty();
        }
    };

    Map<String, FileRef> all();

    /**
     * Commits an edit, which may be applied more than once, and may refuse by throwing.
     *
     * @param lease that of the files that it adds
     */
    void change(Optional<Lease> lease, Consumer<Map<String, FileRef>> edit);

    /** What reading the source took when its model was fitted, which tells how much a fault could cost. It is empty if nothing is kept. */
    OptionalDouble sourceCoreSeconds();

    /** The lease for files that are to be kept here. Its holder closes it once they are. */
    default OpenLease openLease(Store store, String purpose) {
        return store.openScratchLease(purpose);
    }

    /** Keeps a finished result, in place of all that is in the folder of its scans. */
    default void keep(String name, FileRef file, Lease lease, String scans) {
        change(Optional.of(lease), kept -> {
            kept.keySet().removeIf(other -> other.startsWith(scans));
            kept.put(name, file);
        });
    }

    default void drop(Set<FileRef> files) {
        change(Optional.empty(), kept -> kept.values().removeAll(files));
    }

    default List<FileRef> under(String prefix) {
        return List.copyOf(
                Maps.filterKeys(all(), name -> name.startsWith(prefix)).values());
    }

    /** A short name for all that some work depends on, which every gateway finds alike. */
    static String nameOf(Object... parts) {
        return Hashing.sha256()
                .hashBytes(Json.toBytes(ordered(Json.read(Json.toBytes(parts), Object.class))))
                .toString()
                .substring(0, 24);
    }

    private static Object ordered(Object value) {
        return switch (value) {
            case Map<?, ?> fields ->
                new TreeMap<>(Maps.transformValues(fields, field -> field == null ? "" : ordered(field)));
            case List<?> elements ->
                elements.stream()
                        .map(element -> element == null ? "" : ordered(element))
                        .toList();
            default -> value;
        };
    }
}
