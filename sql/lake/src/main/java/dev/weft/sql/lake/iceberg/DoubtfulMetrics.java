package dev.weft.sql.lake.iceberg;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntPredicate;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.FileContent;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.ManifestReader;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.types.Type;

/** Takes the bounds and counts by which no file may be skipped out of an entry that has just been read from a manifest. */
final class DoubtfulMetrics {
    private static final List<String> BOUNDS = List.of("lowerBounds", "upperBounds");
    private static final List<String> COUNTS = List.of("valueCounts", "nullValueCounts", "nanValueCounts");

    private DoubtfulMetrics() {}

    static void drop(Object entry, ManifestReader<?> manifest) {
        try {
            var file = (ContentFile<?>) PrivateFields.read(entry, entry.getClass(), "file");
            boolean mayBeCopied = mayBeCopied(manifest);
            drop(file, BOUNDS, id -> {
                Type type = manifest.spec().schema().findType(id);
                return type != null && (!mayBeCopied || isFloating(type)) && !hasSoundBounds(file, id, type);
            });
            if (file.content() == FileContent.EQUALITY_DELETES) {
                // The other columns are those of the new row, or of any, and say nothing of the rows that go.
                List<Integer> keys = Objects.requireNonNullElse(file.equalityFieldIds(), List.of());
                drop(file, BOUNDS, id -> !keys.contains(id));
                drop(file, COUNTS, id -> !keys.contains(id));
            }
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("Iceberg's entries have changed", e);
        }
    }

    /** A commit that merges manifests reads them whole, and must leave other programs the bounds by which they skip most. */
    private static boolean mayBeCopied(ManifestReader<?> manifest) throws ReflectiveOperationException {
        return !manifest.isDeleteManifestReader()
                && PrivateFields.read(manifest, ManifestReader.class, "columns") == null
                && PrivateFields.read(manifest, ManifestReader.class, "fileProjection") == null
                && Expressions.alwaysTrue().equals(PrivateFields.read(manifest, ManifestReader.class, "rowFilter"));
    }

    /** A program that counts a file's NaNs has seen its values. One that does not may have pieced the bounds together from a footer. */
    private static boolean hasSoundBounds(ContentFile<?> file, int id, Type type) {
        boolean isOwn = file.location() != null && FileMark.isOnName(file.location());
        Map<Integer, Long> nans = Objects.requireNonNullElse(file.nanValueCounts(), Map.of());
        return switch (type.typeId()) {
            // Files order them as unsigned, and Iceberg's library as signed.
            case UUID -> false;
            // Polars leaves out each page with a NaN.
            case FLOAT, DOUBLE -> isOwn || nans.containsKey(id);
            // For ORC, Iceberg's library gives microseconds.
            case TIMESTAMP_NANO -> isOwn || file.format() == FileFormat.PARQUET;
            // Arrow gives no bounds for a row group with a long text, and PyIceberg then takes those of the
            // others.
            case STRING, BINARY ->
                isOwn
                        || !nans.isEmpty()
                        || file.format() == FileFormat.ORC
                        || (file.splitOffsets() != null && file.splitOffsets().size() == 1);
            default -> true;
        };
    }

    private static boolean isFloating(Type type) {
        return type.typeId() == Type.TypeID.FLOAT || type.typeId() == Type.TypeID.DOUBLE;
    }

    private static void drop(ContentFile<?> file, List<String> fields, IntPredicate isDoubtful)
            throws ReflectiveOperationException {
        for (String field : fields) {
            if (PrivateFields.read(file, file.getClass().getSuperclass(), field) instanceof Map<?, ?> byColumn) {
                byColumn.keySet().removeIf(key -> key instanceof Integer id && isDoubtful.test(id));
            }
        }
    }
}
