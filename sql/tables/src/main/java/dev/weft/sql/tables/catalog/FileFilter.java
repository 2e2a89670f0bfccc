package dev.weft.sql.tables.catalog;

import dev.weft.sql.tables.catalog.manifest.ColumnSummary;
import dev.weft.sql.tables.catalog.manifest.ManifestEntry;
import dev.weft.sql.tables.catalog.manifest.ValueHash;
import dev.weft.sql.tables.parquet.CutTimes;
import io.trino.spi.predicate.Domain;
import io.trino.spi.predicate.TupleDomain;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;

/** Decides from a manifest's entry alone whether any row below it may satisfy a predicate. */
public final class FileFilter implements Predicate<ManifestEntry> {
    private static final int BUCKET_KEYS_MAX = 10_000;

    private final TupleDomain<String> predicate;
    private final Optional<BitSet> buckets;

    /** @param predicate is keyed by the columns' fields */
    public FileFilter(TableDefinition definition, TupleDomain<String> predicate) {
        this.predicate = predicate.transformDomains((field, wanted) -> definition.columns().stream()
                .filter(column -> column.field().equals(field))
                .findFirst()
                .flatMap(TableColumn::cutTimes)
                .orElse(CutTimes.NEVER_WIDENED)
                .possiblyIn(wanted));
        this.buckets = this.predicate.getDomains().flatMap(domains -> buckets(definition, domains));
    }

    @Override
    public boolean test(ManifestEntry entry) {
        if (predicate.isNone()
                || buckets.filter(wanted -> !spans(entry, wanted)).isPresent()) {
            return false;
        }
        return predicate.getDomains().orElseThrow().entrySet().stream().allMatch(domain -> {
            ColumnSummary column = entry.columns().get(domain.getKey());
            return column == null || column.mayOverlap(domain.getValue());
        });
    }

    private static boolean spans(ManifestEntry entry, BitSet buckets) {
        int next = buckets.nextSetBit(entry.firstBucket());
        return next >= 0 && next <= entry.lastBucket();
    }

    /** The buckets of all the keys that the predicate allows, if they can be listed. */
    private static Optional<BitSet> buckets(TableDefinition definition, Map<String, Domain> domains) {
        if (definition.bucketedBy().isEmpty()) {
            return Optional.empty();
        }
        long[] hashes = {0};
        for (String field : definition.bucketedBy()) {
            Domain domain = domains.get(field);
            if (domain == null) {
                return Optional.empty();
            }
            Optional<Collection<Object>> listed = domain.getValues().isDiscreteSet()
                    ? Optional.of(domain.getValues().getDiscreteSet())
                    : domain.getValues().tryExpandRanges(definition.bucketCount());
            if (listed.isEmpty() || (long) listed.get().size() * hashes.length > BUCKET_KEYS_MAX) {
                return Optional.empty();
            }
            List<Object> keys = new ArrayList<>(listed.get());
            if (domain.isNullAllowed()) {
                keys.add(null);
            }
            hashes = Arrays.stream(hashes)
                    .flatMap(hash -> keys.stream()
                            .mapToLong(key -> ValueHash.combine(hash, ValueHash.of(domain.getType(), key))))
                    .toArray();
        }
        BitSet buckets = new BitSet();
        Arrays.stream(hashes).forEach(hash -> buckets.set(ValueHash.bucket(hash, definition.bucketCount())));
        return Optional.of(buckets);
    }
}
