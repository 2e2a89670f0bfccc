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
import dev.weft.training.model.Provenance;
import dev.weft.training.source.Reading;
import dev.weft.training.source.SourceId;
import dev.weft.training.source.SourceQuery;
import io.trino.spi.connector.CatalogSchemaTableName;
import io.trino.spi.connector.ConnectorViewDefinition;
import io.trino.spi.type.BigintType;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The records are those of earlier releases, which did not say when a model's inputs were fitted. */
final class ContentAgeTest {
    private static final String VIEW = "table/main/shown";

    private final Catalog catalog = new MemoryCatalog();
    private Model.Inputs inputs;

    @BeforeEach
    void fitAModelToAView() {
        commit(change -> Rights.begin(change.put(VIEW, view("wide")), VIEW, "ann", change.snapshot()));
        var encoding = new FileRef(new FileId(catalog.snapshot().revision(), 0), 0, 1, 0, false);
        inputs = new Model.Inputs(encoding, 1, 2, 10, 0);
        create("original");
    }

    @Test
    void aCloneIsAsOldAsItsOriginalThatHasBeenDropped() {
        assertThat(opensInputs(catalog.snapshot(), "original")).isTrue();
        assertThat(opensInputs(restored(this::dated), "original")).isTrue();
        narrowTheViewAndLeaveOnlyAClone();

        assertThat(opensInputs(catalog.snapshot(), "clone")).isFalse();
        assertThat(opensInputs(restored(this::dated), "clone")).isFalse();
    }

    @Test
    void anUntrainedModelRemembersWhatItsQueryReadAtTheUpgrade() {
        Snapshot migrated = migrated(catalog.snapshot());
        assertThat(Provenance.of(migrated, Models.get(migrated, "original")).readings())
                .map(Reading::source)
                .containsExactly(
                        Rights.of(migrated, VIEW).identity().orElseThrow().id());
    }

    @Test
    void aSourceThatIsReplacedEveryNightTakesNoMoreRoom() {
        SourceId first = SourceId.fresh();
        List<Reading> nights = Stream.iterate(first, SourceId::replaced)
                .limit(100)
                .map(id -> Reading.of(id, Set.of()))
                .toList();
        assertThat(Provenance.of(nights).readings()).map(Reading::source).containsExactly(first.inUnknownEdition());
    }

    @Test
    @KnownBug(value = "old-backups-change-who-sees-inputs", failsWith = "the view's readers see the inputs")
    void anEarlierReleasesBackupKeepsInputsOpen() {
        assertThat(opensInputs(restored(ContentAgeTest::asItIs), "original"))
                .as("the view's readers see the inputs")
                .isTrue();
    }

    /** The run read its table directly as well. Format 3 recorded the same for one that read only the view. */
    @Test
    @KnownBug(value = "format-3-run-counts-as-read-through-a-view", failsWith = "a reading outside the view")
    void aForgottenRunOfFormat3TakesTheRightToItsTables() {
        var run = new EarlierSources.Query(
                Set.of("id of a table"),
                Set.of(new EarlierSources.View(
                        Readings.digest(VIEW), Readings.digest(view("wide").definition()))),
                Set.of());
        Model model = Models.get(catalog.snapshot(), "original");
        commit(change -> change.put(Provenance.key(model), new ProvenanceMigration.Earlier(List.of(run))));

        assertThat(Provenance.of(migrated(catalog.snapshot()), model).readings())
                .filteredOn(reading -> reading.source().lineage().equals("id of a table"))
                .as("a reading outside the view")
                .anyMatch(reading -> reading.through().isEmpty());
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
        commit(change -> change.put(VIEW, view("narrow")));
        create("clone");
        commit(change -> Rights.end(change.delete(Models.key("original")), Models.key("original")));
    }

    private static boolean opensInputs(Snapshot snapshot, String model) {
        Snapshot migrated = migrated(snapshot);
        return Provenance.of(migrated, Models.get(migrated, model)).readings().stream()
                .allMatch(Reading.of(Readings.idOf(migrated, VIEW), Set.of())::equals);
    }

    private static Snapshot migrated(Snapshot snapshot) {
        var shown = new CatalogSchemaTableName("weft", "main", "shown");
        Transaction.Builder change = Transaction.on(snapshot);
        new ProvenanceMigration(query -> new QueryNames(query.sql().contains("shown") ? Set.of(shown) : Set.of(), true))
                .advance(change);
        return change.build().writesNothing()
                ? snapshot
                : migrated(change.build().applyTo(snapshot, snapshot.revision() + 1));
    }

    private static Relation.View view(String text) {
        var column = new ConnectorViewDefinition.ViewColumn("y", BigintType.BIGINT.getTypeId(), Optional.empty());
        return Relation.View.of(new ConnectorViewDefinition(
                text,
                Optional.empty(),
                Optional.empty(),
                List.of(column),
                Optional.empty(),
                Optional.of("ann"),
                false,
                List.of()));
    }

    private static Put asItIs(Entry entry) {
        return new Put(entry.key(), entry.json(), entry.roots());
    }

    /** A record as backups of formats 2 and 3 hold it, with the age of a view or a model in its rights. */
    private Put dated(Entry entry) {
        Snapshot snapshot = catalog.snapshot();
        return Rights.objectOf(entry.key())
                .map(object -> object.equals(VIEW)
                        ? ContentAge.of(snapshot, VIEW)
                        : ContentAge.ofInputs(
                                snapshot, snapshot.get(object, Model.class).orElseThrow()))
                .map(age -> entry.as(Rights.class).withContentSince(age).asRecord(entry.key()))
                .orElseGet(() -> asItIs(entry));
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
