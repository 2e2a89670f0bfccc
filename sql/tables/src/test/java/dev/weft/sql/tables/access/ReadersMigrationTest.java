package dev.weft.sql.tables.access;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.cluster.base.Json;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.catalog.Transaction;
import dev.weft.sql.tables.accounts.Account;
import dev.weft.sql.tables.accounts.Accounts;
import dev.weft.sql.tables.accounts.Privilege;
import dev.weft.sql.tables.accounts.Rights;
import dev.weft.store.FileId;
import dev.weft.store.FileRef;
import dev.weft.training.model.Model;
import dev.weft.training.model.ModelDefinition;
import dev.weft.training.model.Models;
import dev.weft.training.model.Provenance;
import dev.weft.training.source.Reading;
import dev.weft.training.source.SourceId;
import dev.weft.training.source.SourceQuery;
import java.time.Instant;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

/** The records are those of format 5, which did not say who had read a model's sources. */
final class ReadersMigrationTest {
    private static final Reading READING = Reading.of(SourceId.fresh(), Set.of());

    private Snapshot snapshot = Snapshot.EMPTY;

    @Test
    void onlyAnOwnerWhoWasNotLeftOutIsRecordedAsAReader() {
        apply(change -> Accounts.create(change, Account.bare("team", Account.Kind.ROLE)));
        Set<String> marks = Set.of(Readings.digest(READING.source().lineage() + " "));
        create("own", rights -> rights);
        create("handed", rights -> rights.withInherited(true));
        create(
                "opened",
                rights -> rights.withGrants(Map.of("team", Set.of(Privilege.INSPECT)))
                        .withOpened(Map.of("team", marks)));

        complete(ReadersMigration::recordSome);

        assertThat(readingsOf("own")).containsExactly(READING.by(Set.of(Readers.markOf(snapshot, "team"))));
        assertThat(readingsOf("handed")).containsExactly(READING);
        assertThat(readingsOf("opened")).as("a revoke must close it").containsExactly(READING);
    }

    @Test
    void aModelThatWasRestoredIsDatedAfterTheClustersJobs() {
        create("kept", rights -> rights);
        long keptSince = Rights.of(snapshot, Models.key("kept")).since();
        create(
                "restored",
                rights -> Json.read(
                        Rights.restored(rights.asRecord(Rights.key("")), 100).json(), Rights.class));
        long upgrade = snapshot.revision();

        complete(Rights::dateNextRestored);

        assertThat(Rights.of(snapshot, Models.key("restored")).since()).isEqualTo(upgrade);
        assertThat(Rights.of(snapshot, Models.key("kept")).since()).isEqualTo(keptSince);
    }

    private Set<Reading> readingsOf(String model) {
        return Provenance.of(snapshot, Models.get(snapshot, model)).readings();
    }

    private void create(String name, UnaryOperator<Rights> edit) {
        var source = new SourceQuery("SELECT * FROM t", "weft", "main", "team");
        var inputs = new Model.Inputs(new FileRef(new FileId(1, 0), 0, 1, 0, false), 1, 2, 10, 0);
        var model = new Model(
                name, name, Instant.EPOCH, ModelDefinition.of(Map.of("label", "y"), source, Optional.empty()), inputs);
        String key = Models.key(name);
        apply(change ->
                Rights.begin(Provenance.add(Models.put(change, model), model, Set.of(READING)), key, "team", snapshot));
        apply(change -> Rights.put(change, key, edit.apply(Rights.of(snapshot, key))));
    }

    private void complete(Consumer<Transaction.Builder> step) {
        for (int pieces = 0; apply(step); pieces++) {
            assertThat(pieces).isLessThan(10);
        }
    }

    /** Returns whether the rule wrote anything. */
    private boolean apply(Consumer<Transaction.Builder> rule) {
        Transaction.Builder change = Transaction.on(snapshot);
        rule.accept(change);
        snapshot = change.build().applyTo(snapshot, snapshot.revision() + 1);
        return !change.build().writesNothing();
    }
}
