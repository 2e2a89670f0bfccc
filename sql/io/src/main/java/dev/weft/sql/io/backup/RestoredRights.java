package dev.weft.sql.io.backup;

import com.google.common.collect.Sets;
import dev.weft.cluster.base.Json;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.catalog.Transaction.Put;
import dev.weft.sql.tables.access.Lineages;
import dev.weft.sql.tables.access.Readers;
import dev.weft.sql.tables.accounts.Accounts;
import dev.weft.sql.tables.accounts.Rights;
import dev.weft.sql.tables.catalog.Relation;
import dev.weft.sql.tables.catalog.Tables;
import dev.weft.training.model.Model;
import dev.weft.training.model.Models;
import dev.weft.training.model.Provenance;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Decides whose a {@link RestoredPart} is, and with whose rights it runs. It keeps no grant, since some may have been revoked after the backup.
 *
 * @param backup all its records, in the current format
 * @param ownBackup whether this cluster made it
 */
record RestoredRights(Snapshot now, Snapshot backup, boolean ownBackup) {
    /** Says so if the part comes back without the owner that it had. */
    String noteOn(RestoredPart part) {
        return Rights.of(backup, part.key())
                .owner()
                .filter(owner -> !isSameUser(owner))
                .map(
                        " Its owner, the backup's '%s', has no account here; ALTER ... SET AUTHORIZATION gives it another."
                                ::formatted)
                .orElse("");
    }

    List<Put> appliedTo(List<Put> records) {
        return records.stream()
                .map(record -> new Put(record.key(), adapted(record), record.roots()))
                .toList();
    }

    private String adapted(Put record) {
        if (Rights.objectOf(record.key()).isPresent()) {
            Rights old = Json.read(record.json(), Rights.class);
            return Json.write(new Rights(
                    old.format(),
                    old.owner().filter(this::isSameUser),
                    now.revision(),
                    Map.of(),
                    Optional.empty(),
                    old.identity().map(identity -> Lineages.ofRestored(identity, now)),
                    old.inherited(),
                    Map.of(),
                    0));
        }
        // Another cluster's logins are other people, though they have the same marks.
        if (record.key().startsWith(Provenance.PREFIX) && !ownBackup) {
            Set<String> same = Readers.marksOfAccounts(backup, this::isSameUser);
            return Json.write(Provenance.of(Json.read(record.json(), Provenance.class).readings().stream()
                    .map(reading -> reading.by(Sets.intersection(reading.readers(), same)))
                    .toList()));
        }
        if (record.key().startsWith(Models.PREFIX)) {
            Model model = Json.read(record.json(), Model.class);
            return Json.write(model.withDefinition(model.definition()
                    .ownedBy(userFor(model.definition().source().user()))));
        }
        if (Tables.isRelationKey(record.key())
                && Json.read(record.json(), Relation.class) instanceof Relation.View view) {
            return Json.write(view.withDefiner(view.decoded().getOwner().map(this::userFor)));
        }
        return record.json();
    }

    private String userFor(String login) {
        return isSameUser(login) ? login : Accounts.absent(login);
    }

    private boolean isSameUser(String login) {
        return Accounts.isSameAsIn(backup, ownBackup, now, login);
    }
}
