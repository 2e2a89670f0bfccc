package dev.weft.sql.tables.accounts;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import dev.weft.cluster.base.Json;
import dev.weft.cluster.catalog.Entry;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.catalog.Transaction;
import dev.weft.training.model.Models;
import dev.weft.training.source.SourceId;
import io.trino.spi.StandardErrorCode;
import io.trino.spi.TrinoException;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * The owner of one schema, table, view or model, and what has been granted on it. It is recorded beside the object, and
 * is made, moved and deleted in the same transactions, so that a new object never inherits from an old one of its name.
 *
 * @param owner empty for what is built in, which only administrators manage
 * @param since the revision of the catalog from which the object has had its name
 * @param grants by user or role
 * @param contentSince in formats before 4, the revision from which it had held what it held. Only their migration reads it
 * @param identity of a table or a view
 * @param inherited whether a handover would have opened a view's rows, which therefore stay closed to all but its owner, until she grants on it or
 *     replaces it; with {@code SECURITY INVOKER}, only through other views and models. A model's is read only by the migration to format 6
 * @param opened for each grantee of {@link Privilege#INSPECT}, the marks of the sources that the grant covers
 * @param departures how often a table or a view has been moved from this schema to another
 */
public record Rights(
        int format,
        Optional<String> owner,
        long since,
        Map<String, Set<Privilege>> grants,
        @JsonInclude(JsonInclude.Include.NON_ABSENT) Optional<Long> contentSince,
        @JsonInclude(JsonInclude.Include.NON_ABSENT) Optional<Identity> identity,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean inherited,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, Set<String>> opened,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) int departures) {
    /**
     * @param copy is higher for what was restored than for all that existed then
     * @param originals the lineages from which it was restored, directly or not
     */
    public record Identity(
            SourceId id,
            @JsonInclude(JsonInclude.Include.NON_DEFAULT) int copy,
            @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> originals) {
        public Identity {
            originals = List.copyOf(Objects.requireNonNullElse(originals, List.of()));
        }

        public static Identity of(SourceId id) {
            return new Identity(id, 0, List.of());
        }
    }

    /** Stands for the catalog {@code weft}, which has no record of its own. */
    public static final String CATALOG = "catalog/weft";

    /** The prefix of the tables that were dropped. Their grants allow nothing, and are only kept up to date for their return. */
    public static final String DROPPED = "dropped/";

    private static final String PREFIX = "rights/";
    private static final int FORMAT = 1;
    public static final Rights NONE =
            new Rights(FORMAT, Optional.empty(), 0, Map.of(), Optional.empty(), Optional.empty(), false, Map.of(), 0);

    public Rights {
        grants = Map.copyOf(grants);
        Map<String, Set<Privilege>> held = grants;
        opened = Map.copyOf(Maps.filterKeys(
                Objects.requireNonNullElse(opened, Map.<String, Set<String>>of()),
                grantee -> held.getOrDefault(grantee, Set.of()).contains(Privilege.INSPECT)));
    }

    /** The key of the record that holds an object's rights. */
    public static String key(String object) {
        return PREFIX + object;
    }

    /** @param object the key of the object's own record */
    public static Rights of(Snapshot snapshot, String object) {
        return snapshot.get(key(object), Rights.class).orElse(NONE);
    }

    /** The rights of all objects whose keys have the prefix, by those keys. */
    public static Map<String, Rights> under(Snapshot snapshot, String objectPrefix) {
        Map<String, Rights> found = new TreeMap<>();
        for (Entry entry : snapshot.scan(key(objectPrefix))) {
            found.put(entry.key().substring(PREFIX.length()), entry.as(Rights.class));
        }
        found.keySet().removeIf(object -> object.startsWith(DROPPED));
        return found;
    }

    /** The key of the object whose rights are recorded under a key, if any are. */
    public static Optional<String> objectOf(String key) {
        return key.startsWith(PREFIX) ? Optional.of(key.substring(PREFIX.length())) : Optional.empty();
    }

    public Rights withContentSince(long revision) {
        return new Rights(FORMAT, owner, since, grants, Optional.of(revision), identity, inherited, opened, departures);
    }

    public Rights withIdentity(Identity other) {
        return new Rights(
                FORMAT, owner, since, grants, contentSince, Optional.of(other), inherited, opened, departures);
    }

    public Rights withOwner(String login) {
        return new Rights(
                FORMAT, Optional.of(login), since, grants, contentSince, identity, inherited, opened, departures);
    }

    public Rights withoutOwner() {
        return new Rights(
                FORMAT, Optional.empty(), since, grants, contentSince, identity, inherited, opened, departures);
    }

    public Rights withGrants(Map<String, Set<Privilege>> others) {
        return new Rights(FORMAT, owner, since, others, contentSince, identity, inherited, opened, departures);
    }

    public Rights withInherited(boolean flag) {
        return new Rights(FORMAT, owner, since, grants, contentSince, identity, flag, opened, departures);
    }

    public Rights withOpened(Map<String, Set<String>> others) {
        return new Rights(FORMAT, owner, since, grants, contentSince, identity, inherited, others, departures);
    }

    /** Whether these are the rights of the same object, and not of another that has had its name. */
    public boolean isOfSameObjectAs(Rights other) {
        return since == other.since && owner.equals(other.owner);
    }

    /** The owner and the grants that both have. */
    public Rights sharedWith(Rights other) {
        Rights owned = owner.equals(other.owner) ? this : withoutOwner();
        return owned.withGrants(Maps.transformEntries(
                grants, (grantee, held) -> Set.copyOf(Sets.intersection(held, other.grantedTo(grantee)))));
    }

    public Transaction.Put asRecord(String key) {
        return new Transaction.Put(key, Json.write(this), List.of());
    }

    public boolean isOwnedBy(String user) {
        return owner.map(Accounts::userOf).equals(Optional.of(Accounts.userOf(user)));
    }

    /** @param names as {@link Accounts#namesOf} gives them */
    public boolean isOwnedByAnyOf(Set<String> names) {
        return owner.filter(login -> Accounts.isAmong(login, names)).isPresent();
    }

    /** Who owns a view or a model that a user creates or replaces. It stays with a role that he has, and is otherwise his. */
    public static String nextOwner(Snapshot snapshot, String object, String maker) {
        return of(snapshot, object)
                .owner
                .filter(owner -> !Accounts.userOf(owner).equals(Accounts.userOf(maker)))
                .filter(owner -> Accounts.isAmong(owner, Accounts.namesOf(snapshot, Accounts.userOf(maker))))
                .orElse(maker);
    }

    public Set<Privilege> grantedTo(String grantee) {
        return grants.getOrDefault(grantee, Set.of());
    }

    /**
     * Makes the user the owner of an object that is being created. An object that is only being replaced keeps its
     * rights.
     */
    public static void claim(Transaction.Builder change, String object, String maker, Snapshot seen) {
        claim(change, object, maker, seen, /* passesToMaker= */ false);
    }

    /** Claims an object. A view passes to whoever replaces it, since its owner lends it rights and vouches for its text. */
    public static void claim(
            Transaction.Builder change, String object, String maker, Snapshot seen, boolean passesToMaker) {
        checkNotTakenMeanwhile(change, object, maker, seen);
        if (change.snapshot().get(object).isEmpty()) {
            change.put(key(object), fresh(maker, change.snapshot()).withIdentity(Identity.of(SourceId.fresh())));
        } else {
            Rights old = of(change.snapshot(), object);
            Identity identity = old.identity
                    .map(was -> new Identity(was.id.replaced(), was.copy, was.originals))
                    .orElseGet(() -> Identity.of(SourceId.fresh()));
            Rights owned = passesToMaker && !old.isOwnedBy(maker) ? old.withOwner(maker) : old;
            put(change, object, owned.withIdentity(identity).withInherited(false));
        }
    }

    /** Does as {@link #claim} does, except that a replaced object counts as a new one, which only its grants pass on to. */
    public static void claimAfresh(Transaction.Builder change, String object, String maker, Snapshot seen) {
        checkNotTakenMeanwhile(change, object, maker, seen);
        Rights old = of(change.snapshot(), object);
        put(change, object, fresh(maker, seen).withGrants(old.grants).withOpened(old.opened));
    }

    /**
     * Refuses if another object has taken the name. A statement's right to drop or rename was judged on the snapshot
     * that it saw, and holds only for that object.
     */
    public static void requireSameObject(Transaction.Builder change, String object, Snapshot seen) {
        if (!of(change.snapshot(), object).isOfSameObjectAs(of(seen, object))) {
            throw new TrinoException(
                    StandardErrorCode.TRANSACTION_CONFLICT,
                    "Something else took the name meanwhile; nothing was changed");
        }
    }

    public static void begin(Transaction.Builder change, String object, String owner, Snapshot since) {
        change.put(key(object), fresh(owner, since));
    }

    private static Rights fresh(String owner, Snapshot since) {
        return new Rights(
                FORMAT,
                Optional.of(owner),
                since.revision(),
                Map.of(),
                Optional.empty(),
                Optional.empty(),
                false,
                Map.of(),
                0);
    }

    public static void move(Transaction.Builder change, String from, String to) {
        Rights old = of(change.snapshot(), from);
        move(change, from, to, old.owner, old.identity);
    }

    public static void noteDeparture(Transaction.Builder change, String schemaKey) {
        Rights old = of(change.snapshot(), schemaKey);
        put(
                change,
                schemaKey,
                new Rights(
                        FORMAT,
                        old.owner,
                        old.since,
                        old.grants,
                        old.contentSince,
                        old.identity,
                        old.inherited,
                        old.opened,
                        old.departures + 1));
    }

    /** Moves a dropped table's rights back. If a whole restore has taken them, the table gets a new identity. */
    public static void bringBack(Transaction.Builder change, String from, String to, String owner) {
        Identity identity = of(change.snapshot(), from).identity.orElseGet(() -> Identity.of(SourceId.fresh()));
        move(change, from, to, Optional.of(owner), Optional.of(identity));
    }

    private static void move(
            Transaction.Builder change, String from, String to, Optional<String> owner, Optional<Identity> identity) {
        Rights old = of(change.snapshot(), from);
        var moved = new Rights(
                FORMAT,
                owner,
                change.snapshot().revision(),
                old.grants,
                Optional.empty(),
                identity,
                old.inherited,
                old.opened,
                old.departures);
        change.requireUnchanged(key(from)).delete(key(from)).put(key(to), moved);
    }

    /**
     * Adapts a record from a backup to another cluster. Its revisions keep their order among the backup's, but come
     * before all of that cluster's.
     */
    public static Transaction.Put restored(Transaction.Put record, long backupRevision) {
        if (!record.key().startsWith(PREFIX)) {
            return record;
        }
        Rights old = Json.read(record.json(), Rights.class);
        Optional<Long> contentSince = old.contentSince.map(revision -> revision - backupRevision);
        return new Rights(
                        FORMAT,
                        old.owner,
                        old.since - backupRevision,
                        old.grants,
                        contentSince,
                        old.identity,
                        old.inherited,
                        old.opened,
                        old.departures)
                .asRecord(record.key());
    }

    /**
     * Dates a restored model from the revision at which it came to this cluster, once its record has the current format. The cluster's earlier jobs
     * are not its own, even if they were of the same model: that may have read other sources since the backup. Other records stay as they are.
     */
    public static Transaction.Put arrivingAt(long revision, Transaction.Put record) {
        return record.key().startsWith(key(Models.PREFIX))
                ? Json.read(record.json(), Rights.class).namedSince(revision).asRecord(record.key())
                : record;
    }

    /** A step of the migration to format 6, which does the same for the next model that an earlier release restored. */
    public static void dateNextRestored(Transaction.Builder change) {
        under(change.snapshot(), Models.PREFIX).entrySet().stream()
                .filter(model -> model.getValue().since < 0)
                .findFirst()
                .ifPresent(model -> change.put(
                        key(model.getKey()),
                        model.getValue().namedSince(change.snapshot().revision())));
    }

    private Rights namedSince(long revision) {
        return new Rights(FORMAT, owner, revision, grants, contentSince, identity, inherited, opened, departures);
    }

    public static Transaction.Builder end(Transaction.Builder change, String object) {
        return change.delete(key(object));
    }

    /** Moves the rights of all objects whose keys have one prefix, as they are, to another. */
    public static void moveUnder(Transaction.Builder change, String from, String to) {
        change.moveUnder(key(from), key(to));
    }

    /** Sets what each of some users and roles has been granted. */
    public Rights regranted(Collection<String> grantees, Consumer<Set<Privilege>> edit) {
        Map<String, Set<Privilege>> edited = new HashMap<>(grants);
        for (String grantee : grantees) {
            Set<Privilege> privileges = new TreeSet<>(grantedTo(grantee));
            edit.accept(privileges);
            edited.put(grantee, privileges);
        }
        edited.values().removeIf(Set::isEmpty);
        return withGrants(edited);
    }

    public static void regrant(
            Transaction.Builder change, String object, Collection<String> grantees, Consumer<Set<Privilege>> edit) {
        put(change, object, of(change.snapshot(), object).regranted(grantees, edit));
    }

    public static void put(Transaction.Builder change, String object, Rights rights) {
        of(change.snapshot(), object)
                .owner
                .filter(former -> !rights.isOwnedBy(former))
                .ifPresent(former -> Accounts.noteHandover(change, former));
        change.requireUnchanged(key(object)).put(key(object), rights);
    }

    /** The records of the objects on which something is granted to a user or role. */
    static Stream<Entry> granting(Snapshot snapshot, String grantee) {
        return snapshot.scan(PREFIX).stream()
                .filter(entry -> entry.as(Rights.class).grants.containsKey(grantee));
    }

    static void requireAllUnchanged(Transaction.Builder change) {
        change.requireUnchangedUnder(PREFIX);
    }

    /**
     * Refuses if another user has created the object meanwhile, or has got the maker's name. A statement's right to replace was judged on the
     * snapshot that it saw, perhaps hours ago.
     */
    private static void checkNotTakenMeanwhile(Transaction.Builder change, String object, String maker, Snapshot seen) {
        Accounts.requireNoNamesake(change, maker, seen);
        Optional<String> owner = of(change.snapshot(), object).owner;
        if (owner.isPresent() && !owner.get().equals(maker) && !owner.equals(of(seen, object).owner)) {
            throw new TrinoException(
                    StandardErrorCode.TRANSACTION_CONFLICT,
                    "Another user took the name meanwhile; nothing was changed");
        }
    }
}
