package dev.weft.training.model;

import com.google.common.collect.ImmutableSet;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.catalog.Transaction;
import dev.weft.training.source.Reading;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.Set;

/**
 * All that has ever fed a model: its fitting, its jobs, and whatever it was cloned or imported from. Its encoding and its
 * keys outlast its versions, so this record only grows, and ends with the model.
 */
public record Provenance(Set<Reading> readings) {
    public static final String PREFIX = "provenance/";

    private static final Provenance NONE = new Provenance(Set.of());

    public Provenance {
        readings = ImmutableSet.copyOf(readings);
    }

    public static Provenance of(Snapshot snapshot, Model model) {
        return snapshot.get(key(model), Provenance.class).orElse(NONE);
    }

    public static Transaction.Builder add(Transaction.Builder transaction, Model model, Collection<Reading> more) {
        Set<Reading> all = new LinkedHashSet<>(of(transaction.snapshot(), model).readings);
        boolean grew = all.addAll(more.stream()
                .filter(reading -> !reading.equals(Reading.NOTHING))
                .toList());
        return grew ? transaction.requireUnchanged(key(model)).put(key(model), new Provenance(all)) : transaction;
    }

    public static String key(Model model) {
        return PREFIX + model.id() + "/";
    }
}
