package dev.weft.sql.tables.access;

import static com.google.common.collect.ImmutableSet.toImmutableSet;

import com.google.common.base.Suppliers;
import com.google.common.collect.Sets;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.sql.spi.query.InternalQueries.Description;
import dev.weft.sql.tables.accounts.Account;
import dev.weft.sql.tables.accounts.Accounts;
import dev.weft.sql.tables.accounts.Privilege;
import dev.weft.sql.tables.accounts.Rights;
import dev.weft.training.model.Models;
import dev.weft.training.source.Reading;
import dev.weft.training.source.SourceId;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Records with a {@link Reading} who could read it. Only they keep a right to what a model knows of a source that is gone or replaced. */
public final class Readers {
    private Readers() {}

    /**
     * The readings of a model's query, by the user as whom it runs. Each is also by those of the user's roles that own a model and may read the same,
     * since a member may be training a candidate for it.
     */
    public static Set<Reading> of(Description query, Snapshot snapshot, String login) {
        String user = Accounts.userOf(login);
        Set<String> names = Accounts.namesOf(snapshot, user);
        Collection<Rights> models = Rights.under(snapshot, Models.PREFIX).values();
        List<String> teams = names.stream()
                .filter(name -> !name.equals(user) && models.stream().anyMatch(model -> model.isOwnedBy(name)))
                .toList();
        Supplier<Lineages> lineages = Suppliers.memoize(() -> new Lineages(snapshot));
        return Readings.of(query, snapshot).stream()
                .map(reading -> reading.by(Stream.concat(
                                Stream.of(user),
                                teams.stream()
                                        .filter(team -> isOpenTo(
                                                RightsAt.of(team, snapshot, snapshot, true),
                                                reading,
                                                names,
                                                lineages.get())))
                        .map(reader -> markOf(snapshot, reader))
                        .collect(toImmutableSet())))
                .collect(toImmutableSet());
    }

    /** The same readings, by one more account. */
    public static List<Reading> alsoBy(String login, Snapshot snapshot, Collection<Reading> readings) {
        Set<String> mark = Set.of(markOf(snapshot, login));
        return readings.stream()
                .map(reading -> reading.by(Sets.union(reading.readers(), mark)))
                .toList();
    }

    /** The marks of those users and roles whose names pass a test. */
    public static Set<String> marksOfAccounts(Snapshot snapshot, Predicate<String> wanted) {
        return snapshot.scan(Accounts.PREFIX, Account.class).stream()
                .map(Account::name)
                .filter(wanted)
                .map(name -> markOf(snapshot, name))
                .collect(toImmutableSet());
    }

    static String markOf(Snapshot snapshot, String login) {
        return Readings.markOf(Accounts.userOf(login), Accounts.idOf(snapshot, login));
    }

    /** All the marks that stand for a user, or for one of the roles whose things the user shares. */
    static Set<String> marksOf(Permissions user) {
        return user.names().stream()
                .filter(user::ownsAs)
                .flatMap(name -> Accounts.find(user.snapshot(), name).stream())
                .flatMap(account -> Stream.of(account.id(), Account.NO_ID)
                        .filter(account::isMeantBy)
                        .map(id -> Readings.markOf(account.name(), id)))
                .collect(toImmutableSet());
    }

    /** A view counts only if it is a third party's, since the query has then shown that its owner may share it. */
    private static boolean isOpenTo(RightsAt team, Reading reading, Set<String> namesOfMember, Lineages lineages) {
        Set<String> own = namesOfMember.stream().map(Readings::digest).collect(toImmutableSet());
        Stream<SourceId> lenders = reading.through().stream()
                .filter(view ->
                        view.definer().filter(definer -> !own.contains(definer)).isPresent())
                .map(Reading.View::id);
        return Stream.concat(Stream.of(reading.source()), lenders)
                .flatMap(source -> lineages.heirsOf(source).stream())
                .anyMatch(heir -> team.may(Privilege.SELECT, heir.object()));
    }
}
