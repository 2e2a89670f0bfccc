package dev.weft.sql.tables.access;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Iterables;
import dev.weft.cluster.base.Json;
import dev.weft.cluster.catalog.Entry;
import dev.weft.cluster.catalog.Migration;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.catalog.Transaction;
import dev.weft.sql.tables.accounts.Rights;
import dev.weft.sql.tables.catalog.Relation;
import dev.weft.sql.tables.catalog.Tables;
import dev.weft.training.job.records.Job;
import dev.weft.training.job.records.Jobs;
import dev.weft.training.model.Model;
import dev.weft.training.model.Models;
import dev.weft.training.model.Provenance;
import dev.weft.training.source.Reading;
import dev.weft.training.source.SourceQuery;
import dev.weft.training.version.Versions;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * The step of the migration to format 4 that gives each table and view its identity, and then records by those what has fed each model.
 *
 * @param parser stands in for the engine, which is not running yet
 */
public record ProvenanceMigration(Function<SourceQuery, QueryNames> parser) implements Migration.Step {
    private static final int BYTES_AT_ONCE = 256 << 10;

    /** A model's provenance in format 3. Earlier formats had none. */
    record Earlier(List<EarlierSources.Query> readings) {
        Earlier {
            readings = List.copyOf(readings);
        }
    }

    @Override
    public void advance(Transaction.Builder change) {
        Snapshot snapshot = change.snapshot();
        if (!identifySome(change)) {
            Models.all(snapshot).stream()
                    .filter(model -> !isDone(snapshot, model))
                    .findFirst()
                    .ifPresent(model -> change.put(Provenance.key(model), provenanceOf(snapshot, model)));
        }
    }

    /** What an exported file of any format says has fed its model, for the model into which it is imported. */
    public static Set<Reading> ofExport(JsonNode provenance, Snapshot snapshot, Model model)
            throws JsonProcessingException {
        if (provenance.isNull() || provenance.isMissingNode()) {
            return Set.of();
        }
        if (provenance.has(Provenance.FIELD)) {
            return Json.MAPPER.treeToValue(provenance, Provenance.class).readings();
        }
        var sources = new EarlierSources(snapshot, model, Long.MIN_VALUE);
        Json.MAPPER.treeToValue(provenance, Earlier.class).readings.forEach(sources::add);
        return sources.readings();
    }

    static boolean isDone(Snapshot snapshot, Model model) {
        return snapshot.get(Provenance.key(model))
                .filter(entry -> Json.read(entry.json(), JsonNode.class).has(Provenance.FIELD))
                .isPresent();
    }

    private static boolean identifySome(Transaction.Builder change) {
        Snapshot snapshot = change.snapshot();
        int bytes = 0;
        for (Entry entry : Iterables.concat(snapshot.scan(Tables.RELATIONS), snapshot.scan(Rights.DROPPED))) {
            Rights rights = Rights.of(snapshot, entry.key());
            if (rights.identity().isEmpty() && bytes < BYTES_AT_ONCE) {
                Rights identified = rights.withIdentity(
                        Rights.Identity.of(EarlierSources.idOf(entry.key(), entry.as(Relation.class))));
                change.put(Rights.key(entry.key()), identified);
                bytes += Json.toBytes(List.of(entry.key(), identified)).length;
            }
        }
        return bytes > 0;
    }

    private Provenance provenanceOf(Snapshot snapshot, Model model) {
        var sources = new EarlierSources(snapshot, model, ContentAge.ofInputs(snapshot, model));
        sources.addPresent(parser);
        Stream.concat(
                        Versions.recipes(snapshot, model).stream(),
                        Jobs.activeOn(snapshot, model).flatMap(Job::recipe).stream())
                .forEach(recipe -> sources.add(recipe.source(), parser));
        snapshot.get(Provenance.key(model))
                .ifPresent(
                        entry -> Json.read(entry.json(), Earlier.class).readings.forEach(sources::add));
        Provenance whole = Provenance.of(sources.readings());
        // A record that does not fit would stop the upgrade. Without its views, each source needs a right of its own.
        return Json.toBytes(whole).length <= 2 * BYTES_AT_ONCE
                ? whole
                : Provenance.of(whole.readings().stream()
                        .map(reading -> Reading.of(reading.source(), Set.of()))
                        .toList());
    }
}
