package dev.weft.sql.tables.access;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.weft.cluster.base.Json;
import dev.weft.cluster.catalog.Entry;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.catalog.Transaction;
import dev.weft.sql.tables.accounts.Account;
import dev.weft.sql.tables.accounts.Accounts;
import dev.weft.sql.tables.accounts.Rights;
import dev.weft.sql.tables.catalog.DroppedTable;
import dev.weft.training.job.records.Job;
import dev.weft.training.job.records.Jobs;
import java.util.List;
import java.util.UUID;

/**
 * The step of the migration to format 5 that gives each account its id. Earlier formats told a user from a dropped namesake by the
 * revision at which the name had passed on. That is read here for the last time.
 */
public final class AccountMigration {
    private AccountMigration() {}

    public static void identifyNext(Transaction.Builder change) {
        change.snapshot().scan(Accounts.PREFIX).stream()
                .filter(entry -> entry.as(Account.class).id().equals(Account.NO_ID))
                .findFirst()
                .ifPresent(entry -> identify(change, entry));
    }

    /** The account itself is written last, since it loses its revision then. */
    private static void identify(Transaction.Builder change, Entry entry) {
        Snapshot snapshot = change.snapshot();
        long since = Json.read(entry.json(), JsonNode.class).path("since").asLong();
        Account old = entry.as(Account.class);
        Account account = old.identified(idOf(old), since != 0);
        if (since != 0) {
            List<DroppedTable> ofNamesakes = DroppedTable.allIn(snapshot).stream()
                    .filter(dropped -> dropped.revision() < since)
                    .toList();
            DroppedTable.disownSome(change, ofNamesakes, account.name());
        }
        if (change.build().writesNothing() && account.kind() == Account.Kind.ROLE) {
            disownNext(change, account.name());
        }
        if (change.build().writesNothing() && !signNextJob(change, account, since)) {
            change.put(entry.key(), account);
        }
    }

    /**
     * A cluster and its earlier backups are migrated apart, and must agree on a user. Its name and revision will not do, since a whole
     * restore reset the revision. Its salted password is no other account's. Roles owned nothing, so no backup asks for them.
     */
    private static String idOf(Account account) {
        if (Accounts.isBuiltIn(account.name())) {
            return account.name();
        }
        return account.password()
                .map(hash -> Readings.digest(account.name() + " " + hash.text()))
                .orElseGet(() -> UUID.randomUUID().toString());
    }

    /** What a login made under the name of a role was nobody's, and must not become its members'. */
    private static void disownNext(Transaction.Builder change, String role) {
        Rights.under(change.snapshot(), "").entrySet().stream()
                .filter(object -> object.getValue().isOwnedBy(role))
                .findFirst()
                .ifPresentOrElse(
                        object -> {
                            Handover.runAs(change, object.getKey(), Accounts.absent(role));
                            change.put(
                                    Rights.key(object.getKey()),
                                    object.getValue().withoutOwner());
                        },
                        () -> DroppedTable.disownSome(change, DroppedTable.allIn(change.snapshot()), role));
    }

    private static boolean signNextJob(Transaction.Builder change, Account account, long since) {
        if (account.kind() != Account.Kind.USER) {
            return false;
        }
        for (Entry entry : change.snapshot().scan(Jobs.PREFIX)) {
            Job job = entry.as(Job.class);
            if (job.terms().account().equals(Account.NO_ID)
                    && job.id() > since
                    && Accounts.userOf(job.terms().user()).equals(account.name())) {
                ObjectNode signed = Json.read(entry.json(), ObjectNode.class);
                signed.withObjectProperty("terms").put("account", account.id());
                change.put(entry.key(), signed, entry.roots());
                return true;
            }
        }
        return false;
    }
}
