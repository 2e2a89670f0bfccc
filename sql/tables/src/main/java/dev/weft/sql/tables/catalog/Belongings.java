package dev.weft.sql.tables.catalog;

import dev.weft.cluster.catalog.Entry;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.training.job.records.ModelFootprint;
import dev.weft.training.model.Model;
import dev.weft.training.model.Models;
import io.trino.spi.connector.SchemaTableName;
import java.util.List;
import java.util.stream.Stream;

/**
 * The records of a table or a model, but for its rights. They are found by the same lists by which they are deleted.
 *
 * @param parts all beside its own record
 */
public record Belongings(Entry own, List<Entry> parts) {
    /** Where the records lie that belong to a table by its id. */
    public static List<String> prefixesOf(Relation.Table table) {
        return TableHistory.prefixes(table);
    }

    public static Belongings of(Snapshot snapshot, SchemaTableName name, Relation.Table table) {
        return new Belongings(
                snapshot.get(Tables.key(name)).orElseThrow(),
                TableHistory.prefixes(table).stream()
                        .flatMap(prefix -> snapshot.scan(prefix).stream())
                        .toList());
    }

    public static Belongings of(Snapshot snapshot, DroppedTable dropped) {
        return new Belongings(
                snapshot.get(dropped.key()).orElseThrow(),
                dropped.parts(snapshot).toList());
    }

    public static Belongings of(Snapshot snapshot, Model model) {
        return new Belongings(
                snapshot.get(Models.key(model.name())).orElseThrow(), ModelFootprint.records(snapshot, model));
    }

    public Stream<Entry> all() {
        return Stream.concat(Stream.of(own), parts.stream());
    }

    public Stream<String> roots() {
        return all().flatMap(record -> record.roots().stream());
    }
}
