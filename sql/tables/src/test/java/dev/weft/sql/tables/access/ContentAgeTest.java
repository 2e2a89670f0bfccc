package dev.weft.sql.tables.access;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.cluster.base.Json;
import dev.weft.cluster.catalog.Catalog;
import dev.weft.cluster.catalog.Entry;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.catalog.Transaction;
import dev.weft.cluster.catalog.Transaction.Put;
import dev.weft.knownbugs.KnownBug;
import dev.weft.sql.tables.accounts.Rights;
import dev.weft.sql.tables.catalog.Relation;
import dev.weft.store.FileId;
import dev.weft.store.FileRef;
import dev.weft.testkit.MemoryCatalog;
import dev.weft.training.model.Model;
import dev.weft.training.model.ModelDefinition;
import dev.weft.training.model.Models;
import dev.weft.training.source.SourceQuery;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The records are those of earlier releases, which did not say when a model's inputs were fitted. */
final class ContentAgeTest {
    private static final String VIEW = "table/main/shown";

    private final Catalog catalog = new MemoryCatalog();
    private Model.Inputs inputs;

    @BeforeEach
    void fitAModelToAView() {
        commit(change -> Rights.begin(change.put(VIEW, new Relation.View("wide")), VIEW, "ann", change.snapshot()));
        var encoding = new FileRef(new FileId(catalog.snapshot().revision(), 0), 0, 1, 0, false);
        inputs = new Model.Inputs(encoding, 1, 2, 10, 0);
        create("original");
    }

    @Test
    void aCloneIsAsOldAsItsOriginalThatHasBeenDropped() {
        assertThat(opensInputs(catalog.snapshot(), "original")).isTrue();
        narrowTheViewAndLeaveOnlyAClone();

        assertThat(opensInputs(catalog.snapshot(), "clone")).isFalse();
        assertThat(opensInputs(restored(entry -> ContentAge.backedUp(catalog.snapshot(), entry)), "clone"))
                .isFalse();
    }

    @Test
    @KnownBug(value = "old-backups-change-who-sees-inputs", failsWith = "the view's readers see the inputs")
    void anEarlierReleasesBackupKeepsInputsOpen() {
        assertThat(opensInputs(restored(ContentAgeTest::asItIs), "original"))
                .as("the view's readers see the inputs")
                .isTrue();
    }

    @Test
    void aCloneInAnEarlierReleasesBackupIsDatedBeforeItsFileIsRenamed() {
        narrowTheViewAndLeaveOnlyAClone();
        List<Put> backup =
                catalog.snapshot().scan("").stream().map(ContentAgeTest::asItIs).toList();

        assertThat(ContentAge.withModelsDated(backup))
                .filteredOn(record -> record.key().equals(Rights.key(Models.key("clone"))))
                .map(record -> Json.read(record.json(), Rights.class).contentSince())
                .containsExactly(Optional.of(inputs.encoding().id().lease()));
    }

    private void narrowTheViewAndLeaveOnlyAClone() {
        commit(change -> change.put(VIEW, new Relation.View("narrow")));
        create("clone");
        commit(change -> Rights.end(change.delete(Models.key("original")), Models.key("original")));
    }

    private static boolean opensInputs(Snapshot snapshot, String model) {
        return ContentAge.of(snapshot, VIEW) <= ContentAge.ofInputs(snapshot, Models.get(snapshot, model));
    }

    private static Put asItIs(Entry entry) {
        return new Put(entry.key(), entry.json(), entry.roots());
    }

    private Snapshot restored(Function<Entry, Put> backUp) {
        Snapshot source = catalog.snapshot();
        List<Put> records = source.scan("").stream()
                .map(backUp)
                .map(record -> Rights.restored(record, source.revision()))
                .toList();
        return new Transaction("restore", 0, List.of(), records, List.of(), List.of()).applyTo(Snapshot.EMPTY, 1);
    }

    private void create(String name) {
        var source = new SourceQuery("SELECT * FROM shown", "weft", "main", "ann");
        var definition = ModelDefinition.of(Map.of("label", "y"), source, Optional.empty());
        var model = new Model(name, name, Instant.EPOCH, definition, inputs);
        commit(change -> Rights.begin(Models.put(change, model), Models.key(name), "ann", change.snapshot()));
    }

    private void commit(Consumer<Transaction.Builder> rule) {
        catalog.update(snapshot -> {
            Transaction.Builder change = Transaction.on(snapshot);
            rule.accept(change);
            return change.build();
        });
    }
}
