package dev.weft.sql.tables.catalog.manifest;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.google.common.hash.BloomFilter;
import com.google.common.hash.Funnels;
import dev.weft.store.FileRef;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Base64;
import java.util.LongSummaryStatistics;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/**
 * What the catalog knows of the files that a layer of deleted rows names, so that losing the layer leaves only those in doubt. See
 * journal/lost-deletions.md.
 *
 * @param layer the serial of the layer's file. A restore gives all files new names, to which the leases and the filter do not apply
 * @param filter a Bloom filter of their serials in Base64, if they are few
 */
@JsonInclude(JsonInclude.Include.NON_ABSENT)
public record NamedFiles(long layer, int count, long firstLease, long lastLease, Optional<String> filter) {
    private static final int FILTERED_MAX = 64;
    private static final double FALSE_SHARE = 1e-4;

    static NamedFiles of(FileRef layer, Set<FileRef> files) {
        LongSummaryStatistics leases =
                files.stream().mapToLong(file -> file.id().lease()).summaryStatistics();
        return new NamedFiles(
                layer.id().serial(),
                files.size(),
                leases.getMin(),
                leases.getMax(),
                files.size() <= FILTERED_MAX ? Optional.of(filterOf(files)) : Optional.empty());
    }

    /** Passes at least the files that the layer names. */
    Predicate<FileRef> of(FileRef presentName) {
        if (presentName.id().serial() != layer) {
            // A restore writes a layer after the files that it names.
            return file -> file.id().lease() <= presentName.id().lease();
        }
        Optional<BloomFilter<Long>> ids = filter.map(NamedFiles::parse);
        return file -> file.id().lease() >= firstLease
                && file.id().lease() <= lastLease
                && ids.map(some -> some.mightContain(file.id().serial())).orElse(true);
    }

    private static String filterOf(Set<FileRef> files) {
        BloomFilter<Long> ids = BloomFilter.create(Funnels.longFunnel(), files.size(), FALSE_SHARE);
        files.forEach(file -> ids.put(file.id().serial()));
        var bytes = new ByteArrayOutputStream();
        try {
            ids.writeTo(bytes);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return Base64.getEncoder().encodeToString(bytes.toByteArray());
    }

    private static BloomFilter<Long> parse(String filter) {
        try {
            return BloomFilter.readFrom(
                    new ByteArrayInputStream(Base64.getDecoder().decode(filter)), Funnels.longFunnel());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
