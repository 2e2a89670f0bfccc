package dev.weft.sql.lake.iceberg;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.jspecify.annotations.Nullable;

/** Takes the bounds of real and double columns that nothing vouches for out of an entry that has just been read from a manifest. */
final class FloatingBounds {
    private FloatingBounds() {}

    static void dropDoubtful(Object entry, Schema table) {
        try {
            var file = (ContentFile<?>) PrivateFields.read(entry, entry.getClass(), "file");
            if (file.location() != null && FileMark.isOnName(file.location())) {
                return;
            }
            Map<Integer, Long> nans = Objects.requireNonNullElse(file.nanValueCounts(), Map.of());
            for (String side : List.of("lowerBounds", "upperBounds")) {
                if (PrivateFields.read(file, file.getClass().getSuperclass(), side) instanceof Map<?, ?> bounds) {
                    bounds.keySet()
                            .removeIf(key -> key instanceof Integer id
                                    && !nans.containsKey(id)
                                    && isFloating(table.findType(id)));
                }
            }
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("Iceberg's entries have changed", e);
        }
    }

    private static boolean isFloating(@Nullable Type type) {
        return type instanceof Types.FloatType || type instanceof Types.DoubleType;
    }
}
