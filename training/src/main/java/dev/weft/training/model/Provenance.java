package dev.weft.training.model;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.catalog.Transaction;
import dev.weft.training.source.Reading;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;

/**
 * All that has ever fed a model: its fitting, its jobs, and whatever it was cloned or imported from. Its encoding and its
 * keys outlast its versions, so this record only grows, and ends with the model.
 */
public record Provenance(@JsonProperty(Provenance.FIELD) Set<Reading> readings) {
    public static final String PREFIX = "provenance/";

    /** Records of formats before 4 have no field of this name. */
    public static final String FIELD = "sources";

    private static final Provenance NONE = new Provenance(Set.of());

    public Provenance {
        readings = ImmutableSet.copyOf(readings);
    }

    public static Provenance of(Snapshot snapshot, Model model) {
        return snapshot.get(key(model), Provenance.class).orElse(NONE);
    }

    public static Transaction.Builder add(Transaction.Builder transaction, Model model, Collection<Reading> more) {
        return put(transaction, model, of(transaction.snapshot(), model).plus(more));
    }

    public static Transaction.Builder put(Transaction.Builder transaction, Model model, Provenance provenance) {
        return provenance.equals(of(transaction.snapshot(), model))
                ? transaction
                : transaction.requireUnchanged(key(model)).put(key(model), provenance);
    }

    /** No object is of two editions, so those count as an unknown one. A table that is replaced every night then takes no more room. */
    private Provenance plus(Collection<Reading> more) {
        Map<Reading, Reading> all = new LinkedHashMap<>();
        for (Reading reading : Iterables.concat(readings, more)) {
            all.merge(
                    reading.inUnknownEditions(),
                    reading,
                    (one, other) -> one.equals(other) ? one : one.inUnknownEditions());
        }
        return new Provenance(new LinkedHashSet<>(all.values()));
    }

    public static Provenance of(Collection<Reading> readings) {
        return NONE.plus(readings);
    }

    public static String key(Model model) {
        return PREFIX + model.id() + "/";
    }
}
