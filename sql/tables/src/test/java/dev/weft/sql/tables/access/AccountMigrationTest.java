package dev.weft.sql.tables.access;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.cluster.base.Json;
import dev.weft.cluster.catalog.Migration;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.catalog.Transaction.Put;
import dev.weft.sql.tables.accounts.Accounts;
import dev.weft.sql.tables.accounts.Rights;
import dev.weft.sql.tables.catalog.DroppedTable;
import dev.weft.sql.tables.catalog.Relation;
import dev.weft.sql.tables.catalog.Tables;
import dev.weft.training.job.records.Job;
import dev.weft.training.job.records.Jobs;
import io.trino.spi.connector.SchemaTableName;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The records are as format 4 wrote them. */
final class AccountMigrationTest {
    private static final String TABLE = Tables.key(new SchemaTableName("s", "t"));

    @Test
    void aClusterAndItsEarlierBackupAgreeOnAUser() {
        assertThat(Accounts.isSameAsIn(migrated(joe('a', 70)), true, migrated(joe('a', 70)), "Joe"))
                .isTrue();
    }

    @Test
    void aNamesakeIsAnotherThoughAWholeRestoreHasResetHisRevision() {
        assertThat(Accounts.isSameAsIn(migrated(joe('a', 0)), true, migrated(joe('b', 0)), "joe"))
                .isFalse();
    }

    @Test
    void aUserWhomAWholeRestoreRemovedIsNotTakenForALogin() {
        assertThat(Accounts.isSameAsIn(migrated(joe('a', 0)), true, migrated(), "joe"))
                .isFalse();
    }

    @Test
    void aLoginPassesOnlyToTheFirstAccountOfItsNameInItsOwnCluster() {
        assertThat(Accounts.isSameAsIn(migrated(), true, migrated(), "joe")).isTrue();
        assertThat(Accounts.isSameAsIn(migrated(), true, migrated(joe('a', 0)), "joe"))
                .isTrue();
        assertThat(Accounts.isSameAsIn(migrated(), true, migrated(joe('a', 70)), "joe"))
                .isFalse();
        assertThat(Accounts.isSameAsIn(migrated(), false, migrated(joe('a', 0)), "joe"))
                .isFalse();
        assertThat(Accounts.isSameAsIn(migrated(), false, migrated(), "admin")).isFalse();
    }

    @Test
    void aUserKeepsHisOwnJobsAndDroppedTablesAndGetsNoneOfHisNamesakes() {
        Snapshot snapshot = migrated(
                joe('a', 70), job(60), job(80), dropped(60), rightsOf(dropped(60)), dropped(80), rightsOf(dropped(80)));
        Permissions joe = new Permissions("joe", snapshot, snapshot, true, null);

        assertThat(Jobs.all(snapshot).stream().filter(joe::sees).map(Job::id)).containsExactly(80L);
        assertThat(DroppedTable.allIn(snapshot))
                .hasSize(2)
                .filteredOn(table -> table.managers(snapshot).anyMatch(joe::ownsAs))
                .extracting(DroppedTable::revision)
                .containsExactly(80L);
    }

    @Test
    void whatALoginMadeUnderARolesNameDoesNotPassToTheRole() {
        Put role = put("account/joe", "{'format':1,'name':'joe','kind':'ROLE','roles':[]}");
        Put schema = put("schema/s", "{}");

        assertThat(Rights.of(migrated(role, schema, rightsOf(schema)), schema.key())
                        .owner())
                .isEmpty();
    }

    private static Snapshot migrated(Put... records) {
        return Snapshot.of(new Migration(List.of(AccountMigration::identifyNext)).upToDate(0, List.of(records)));
    }

    private static Put joe(char salt, long since) {
        String hash =
                "pbkdf2-sha256:600000:%s:%s".formatted(String.valueOf(salt).repeat(32), "0".repeat(64));
        return put(
                "account/joe",
                "{'format':1,'name':'joe','kind':'USER','password':'%s','roles':[],'since':%d}".formatted(hash, since));
    }

    private static Put job(long id) {
        return put(Jobs.PREFIX + id, "{'id':%d,'terms':{'model':'gone','user':'joe','queryId':'q'}}".formatted(id));
    }

    private static Put dropped(long revision) {
        return new Put(
                "dropped/%019d-0-joe/%s".formatted(revision, TABLE), Json.write(new Relation.View("{}")), List.of());
    }

    private static Put rightsOf(Put object) {
        return put("rights/" + object.key(), "{'format':1,'owner':'joe','since':1,'grants':{}}");
    }

    private static Put put(String key, String json) {
        return new Put(key, json.replace('\'', '"'), List.of());
    }
}
