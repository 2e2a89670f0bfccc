package dev.weft.sql.lake.iceberg;

import com.google.common.base.Throwables;
import dev.weft.sql.lake.folder.StoreReads;
import io.trino.filesystem.Location;
import io.trino.filesystem.TrinoFileSystem;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.GZIPInputStream;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;

/**
 * A file that describes one version of an Iceberg table.
 *
 * @param isByNumber whether it is named by its number alone, as in Iceberg's Hadoop layout. Such a file appears only when it is
 *     committed. Any other was written for a catalog service, before that had agreed to it
 */
record VersionFile(Location location, int number, boolean isByNumber) {
    private static final Pattern NAME =
            Pattern.compile("(?:v(\\d+)|(\\d{1,9})-[-0-9a-fA-F]+)(?:\\.gz)?\\.metadata\\.json(?:\\.gz)?");

    /** What a reading of the file has found. A store that refuses or fails gives none of these. */
    sealed interface Contents {
        record Whole(TableMetadata table) implements Contents {}

        record Absent() implements Contents {}

        /** It is damaged, or has a format or a type that Weft does not know. So it may be a version of any table. */
        record Illegible(String reason) implements Contents {}

        default Optional<TableMetadata> ifWhole() {
            return this instanceof Whole(TableMetadata table) ? Optional.of(table) : Optional.empty();
        }

        default boolean isSurelyNotOf(TableMetadata other) {
            return this instanceof Whole(TableMetadata table)
                    && !FileMark.of(table).equals(FileMark.of(other));
        }
    }

    static Optional<VersionFile> at(Location file) {
        Matcher name = NAME.matcher(file.fileName());
        return name.matches()
                ? Optional.of(new VersionFile(
                        file,
                        numberOf(Objects.requireNonNullElse(name.group(1), name.group(2))),
                        name.group(1) != null))
                : Optional.empty();
    }

    /** Some programs number their versions by the time. Those beyond Iceberg's own range count as one number, so that one must be named. */
    private static int numberOf(String digits) {
        return new BigInteger(digits).min(BigInteger.valueOf(Integer.MAX_VALUE)).intValue();
    }

    static VersionFile numbered(TableFolder home, int number, boolean isCompressed) {
        String name = "v" + number + (isCompressed ? ".gz" : "") + ".metadata.json";
        return new VersionFile(home.metadata().appendPath(name), number, true);
    }

    /** The versions in a folder, from the lowest number on. Of two with one number, the last is the one that Iceberg's readers take. */
    static List<VersionFile> in(TableFolder home) {
        List<VersionFile> versions = new ArrayList<>();
        home.catalog().walk(home.metadata(), (path, _) -> {
            if (!path.contains("/")) {
                at(home.metadata().appendPath(path)).ifPresent(versions::add);
            }
        });
        versions.sort(Comparator.comparingInt(VersionFile::number)
                .thenComparing(VersionFile::isByNumber)
                .thenComparing(version -> !version.location().fileName().contains(".gz")));
        return versions;
    }

    /** The highest number among the versions that are named by their numbers, or zero. */
    static int highest(List<VersionFile> versions) {
        return versions.stream()
                .filter(VersionFile::isByNumber)
                .mapToInt(VersionFile::number)
                .max()
                .orElse(0);
    }

    static boolean isCompressed(byte[] contents) {
        return contents.length > 1 && ((contents[0] & 0xff) | (contents[1] & 0xff) << 8) == GZIPInputStream.GZIP_MAGIC;
    }

    /** It fails if the store does. */
    Contents read(TrinoFileSystem files) {
        return StoreReads.reach(location, () -> StoreReads.readIfPresent(files, location))
                .map(this::parse)
                .orElseGet(Contents.Absent::new);
    }

    Contents parse(byte[] contents) {
        try (InputStream text = isCompressed(contents)
                ? new GZIPInputStream(new ByteArrayInputStream(contents))
                : new ByteArrayInputStream(contents)) {
            return new Contents.Whole(TableMetadataParser.fromJson(
                    location.toString(), new String(text.readAllBytes(), StandardCharsets.UTF_8)));
        } catch (IOException | RuntimeException e) {
            return new Contents.Illegible(
                    String.valueOf(Throwables.getRootCause(e).getMessage())
                            .lines()
                            .findFirst()
                            .orElse(""));
        }
    }
}
