package dev.weft.sql.models.tables;

import static io.trino.spi.type.BigintType.BIGINT;
import static io.trino.spi.type.VarcharType.VARCHAR;

import io.airlift.slice.Slices;
import io.trino.spi.predicate.Domain;
import io.trino.spi.predicate.Range;
import io.trino.spi.predicate.TupleDomain;
import io.trino.spi.predicate.ValueSet;

/** Asks a statement's predicate whether rows are worth reading. */
final class Predicates {
    private Predicates() {}

    /** Whether the predicate may want a row in which a BIGINT column lies between two values, both included. */
    static boolean admits(TupleDomain<String> predicate, String column, long low, long high) {
        return admits(
                predicate, column, Domain.create(ValueSet.ofRanges(Range.range(BIGINT, low, true, high, true)), false));
    }

    static boolean admits(TupleDomain<String> predicate, String column, String value) {
        return admits(predicate, column, Domain.singleValue(VARCHAR, Slices.utf8Slice(value)));
    }

    private static boolean admits(TupleDomain<String> predicate, String column, Domain values) {
        return predicate
                .getDomains()
                .filter(domains ->
                        !domains.containsKey(column) || domains.get(column).overlaps(values))
                .isPresent();
    }
}
