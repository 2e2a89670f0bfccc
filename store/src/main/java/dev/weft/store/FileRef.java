package dev.weft.store;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Collection;
import java.util.List;

/**
 * Everything needed to find and verify an immutable file. In JSON it is one short string.
 *
 * <p>A reference names a copy group, not machines. The group's members are in the catalog, so moving copies never
 * changes a reference.
 *
 * @param checksum covers the file's id and every byte of it
 * @param manifest whether the file is a {@link Manifest}, which keeps the files that it lists alive
 */
public record FileRef(FileId id, int group, long size, int checksum, boolean manifest) {
    private static final int RADIX = 36;

    public FileRef {
        if (size < 0) {
            throw new IllegalArgumentException("A file cannot have " + size + " bytes");
        }
    }

    /** Reads a reference that {@link #toString} wrote. */
    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    public static FileRef parse(String text) {
        String[] parts = text.split("-");
        if (parts.length != 6 || !(parts[0].equals("f") || parts[0].equals("m"))) {
            throw new IllegalArgumentException("Not a file reference: " + text);
        }
        return new FileRef(
                new FileId(Long.parseLong(parts[1], RADIX), Long.parseUnsignedLong(parts[2], RADIX)),
                Integer.parseUnsignedInt(parts[3], RADIX),
                Long.parseLong(parts[4], RADIX),
                Integer.parseUnsignedInt(parts[5], RADIX),
                parts[0].equals("m"));
    }

    /** The form in which a catalog entry names the files that it keeps alive. */
    public static List<String> names(Collection<FileRef> files) {
        return files.stream().map(FileRef::toString).toList();
    }

    public FileRef inGroup(int other) {
        return new FileRef(id, other, size, checksum, manifest);
    }

    /** The reference as a short string, which is also the name of each copy on its disk. */
    @JsonValue
    @Override
    public String toString() {
        return String.join(
                "-",
                manifest ? "m" : "f",
                Long.toString(id.lease(), RADIX),
                Long.toUnsignedString(id.serial(), RADIX),
                Integer.toUnsignedString(group, RADIX),
                Long.toString(size, RADIX),
                Integer.toUnsignedString(checksum, RADIX));
    }
}
