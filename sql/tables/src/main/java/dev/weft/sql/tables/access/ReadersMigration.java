package dev.weft.sql.tables.access;

import static com.google.common.collect.ImmutableSet.toImmutableSet;

import dev.weft.cluster.base.Json;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.catalog.Transaction;
import dev.weft.sql.tables.accounts.Accounts;
import dev.weft.sql.tables.accounts.Rights;
import dev.weft.training.model.Model;
import dev.weft.training.model.Models;
import dev.weft.training.model.Provenance;
import dev.weft.training.source.Reading;
import dev.weft.training.version.TrainingRecipe;
import dev.weft.training.version.Versions;
import java.util.Set;
import java.util.function.Predicate;

/**
 * The step of the migration to format 6 that records who could read each model's sources. Earlier formats took its owner for that, unless a flag said
 * otherwise. That is believed here for the last time, and not where it is known to have been misleading.
 */
public final class ReadersMigration {
    private static final int BYTES_AT_ONCE = 128 << 10;

    private ReadersMigration() {}

    public static void recordSome(Transaction.Builder change) {
        Snapshot snapshot = change.snapshot();
        int bytes = 0;
        for (Model model : Models.all(snapshot)) {
            Provenance before = Provenance.of(snapshot, model);
            Provenance after = withReaders(snapshot, model, before);
            if (!after.equals(before)) {
                change.put(Provenance.key(model), after);
                bytes += Json.toBytes(after).length;
            }
            if (bytes > BYTES_AT_ONCE) {
                return;
            }
        }
    }

    private static Provenance withReaders(Snapshot snapshot, Model model, Provenance provenance) {
        Rights rights = Rights.of(snapshot, Models.key(model.name()));
        if (rights.inherited() || rights.owner().isEmpty()) {
            return provenance;
        }
        String owner = Accounts.userOf(rights.owner().get());
        Set<String> mark = Set.of(Readers.markOf(snapshot, owner));
        // A grant of INSPECT to the owner cleared the flag. What it covers stays open for as long as it lasts.
        Predicate<Reading> doubtful = OpenedSources.coveredForOwner(rights, provenance)
                .or(reading -> reading.equals(Reading.UNIDENTIFIED) && hasRunAsAnother(snapshot, model, owner));
        return new Provenance(provenance.readings().stream()
                .map(reading -> doubtful.test(reading) ? reading : reading.by(mark))
                .collect(toImmutableSet()));
    }

    /** Whether a kept version has rows that depended on who read them, and another than the owner did. */
    private static boolean hasRunAsAnother(Snapshot snapshot, Model model, String owner) {
        return Versions.recipes(snapshot, model).stream()
                .map(TrainingRecipe::source)
                .anyMatch(source -> source.readings().contains(Reading.UNIDENTIFIED)
                        && !Accounts.userOf(source.query().user()).equals(owner));
    }
}
