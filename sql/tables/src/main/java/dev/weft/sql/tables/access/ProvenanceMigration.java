package dev.weft.sql.tables.access;

import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.catalog.Transaction;
import dev.weft.training.job.records.Job;
import dev.weft.training.job.records.Jobs;
import dev.weft.training.model.Model;
import dev.weft.training.model.Models;
import dev.weft.training.model.Provenance;
import dev.weft.training.source.Reading;
import dev.weft.training.version.Versions;
import java.util.List;
import java.util.stream.Stream;

/** A step of the migration. In formats 1 and 2, all that tells what has fed a model is its running job and the jobs of its kept versions. */
public final class ProvenanceMigration {
    private ProvenanceMigration() {}

    public static void recordNext(Transaction.Builder change) {
        Snapshot snapshot = change.snapshot();
        for (Model model : Models.all(snapshot)) {
            if (snapshot.get(Provenance.key(model)).isEmpty()
                    && !Provenance.add(change, model, readingsOf(snapshot, model))
                            .build()
                            .writesNothing()) {
                return;
            }
        }
    }

    private static List<Reading> readingsOf(Snapshot snapshot, Model model) {
        return Stream.concat(
                        Versions.recipes(snapshot, model).stream(),
                        Jobs.activeOn(snapshot, model).flatMap(Job::recipe).stream())
                .map(recipe -> Readings.of(recipe.source()))
                .toList();
    }
}
