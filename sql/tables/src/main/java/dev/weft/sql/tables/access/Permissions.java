package dev.weft.sql.tables.access;

import com.google.common.base.Suppliers;
import com.google.common.collect.Sets;
import dev.weft.cluster.base.Json;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.sql.spi.query.CpuBudget;
import dev.weft.sql.spi.query.FrozenTables;
import dev.weft.sql.spi.query.InternalQueries;
import dev.weft.sql.spi.query.InternalQuery;
import dev.weft.sql.spi.query.QuerySettings;
import dev.weft.sql.tables.access.syntax.Securable;
import dev.weft.sql.tables.accounts.Account;
import dev.weft.sql.tables.accounts.Accounts;
import dev.weft.sql.tables.accounts.Privilege;
import dev.weft.sql.tables.accounts.Rights;
import dev.weft.sql.tables.attached.AttachedCatalog;
import dev.weft.sql.tables.catalog.Tables;
import dev.weft.training.job.records.Job;
import dev.weft.training.job.records.TrainingSchedule;
import dev.weft.training.model.Model;
import dev.weft.training.model.Models;
import dev.weft.training.model.Provenance;
import dev.weft.training.source.FrozenQuery;
import dev.weft.training.source.SourceQuery;
import io.trino.spi.ErrorType;
import io.trino.spi.TrinoException;
import io.trino.spi.security.AccessDeniedException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What one user may do with the objects at one snapshot of the catalog. In a transaction that snapshot may be old, and
 * a right must then hold in a current one too. One that was granted since is not enough: it was given to the object as it
 * is now, and the snapshot may hold what was taken out first.
 */
public final class Permissions {
    /** Set while a model's query is being checked, to stop a recursion: that query can name a model, even its own. */
    private static final ScopedValue<Boolean> TRYING_A_SOURCE = ScopedValue.newInstance();

    /** Set while a query is analysed to learn whether its user could grant all that it reads. */
    private static final ScopedValue<Boolean> TRYING_TO_SHARE = ScopedValue.newInstance();

    private static final Duration CPU_FOR_AN_AUTHOR = Duration.ofSeconds(5);
    private static final Duration CPU_FOR_A_SOURCE = Duration.ofMillis(100);

    private final Map<String, CpuBudget> budgetByAuthor = new ConcurrentHashMap<>();
    private final Map<String, Boolean> sourcesOfJobsSeen = new ConcurrentHashMap<>();
    private final Supplier<SourceRights> sources = Suppliers.memoize(() -> new SourceRights(this));
    private final String user;
    private final Snapshot snapshot;
    private final Snapshot current;
    private final InternalQueries queries;
    private final boolean enforced;

    /** The rights at the snapshot, and the current ones if those are others. */
    private final List<RightsAt> moments;

    private final Set<String> names;
    private final boolean administrator;

    Permissions(String login, Snapshot snapshot, Snapshot current, boolean enforced, InternalQueries queries) {
        this.user = Accounts.userOf(login);
        this.snapshot = snapshot;
        this.current = current;
        this.enforced = enforced;
        this.queries = queries;
        RightsAt then = RightsAt.of(user, snapshot, snapshot, enforced);
        this.moments =
                current == snapshot ? List.of(then) : List.of(then, RightsAt.of(user, snapshot, current, enforced));
        this.names = Sets.intersection(then.names(), moments.getLast().names());
        this.administrator = always(RightsAt::isAdministrator);
    }

    public String user() {
        return user;
    }

    /** Whether the login, such as that of a view's definer, stands for this user. */
    boolean areOf(String login) {
        return user.equals(Accounts.userOf(login));
    }

    /** Whether the user has the rights of an owner of that name, by being it or having it as a role. */
    public boolean ownsAs(String login) {
        return Accounts.isAmong(login, names);
    }

    /** Whether the user may give something to an account, whose rights its views and models then lend. */
    public boolean mayGiveTo(String receiver) {
        return !receiver.equals(Accounts.PUBLIC) && (administrator || ownsAs(receiver));
    }

    /** The user's own name, and those of all their roles. */
    Set<String> names() {
        return names;
    }

    /** The roles that the user has, also where nothing is enforced. */
    public Set<String> roles() {
        return Set.copyOf(Sets.intersection(
                Set.copyOf(Accounts.rolesOf(snapshot, user)), Set.copyOf(Accounts.rolesOf(current, user))));
    }

    /** The roles that an account was granted directly. */
    Set<String> rolesGrantedTo(String member) {
        Function<Snapshot, Set<String>> at =
                moment -> Accounts.find(moment, member).map(Account::roles).orElse(Set.of());
        return Sets.intersection(at.apply(snapshot), at.apply(current));
    }

    /** An object's owner and grants, as far as they hold. */
    Rights rightsOn(Securable object) {
        return moments.stream()
                .map(at -> at.on(object.key()))
                .reduce(Rights::sharedWith)
                .orElseThrow();
    }

    public Snapshot snapshot() {
        return snapshot;
    }

    public boolean isAdministrator() {
        return administrator;
    }

    /**
     * Refuses unless the user is an administrator.
     *
     * @param action completes the message "Cannot ..."
     */
    public void requireAdministrator(String action) {
        require(administrator, action);
    }

    /**
     * Refuses unless the action is allowed.
     *
     * @param action completes the message "Cannot ..."
     */
    public static void require(boolean allowed, String action) {
        if (!allowed) {
            throw new AccessDeniedException("Cannot " + action);
        }
    }

    /**
     * Whether the user may alter and drop the object, and grant on it. The owner of a schema manages all that is in it.
     */
    public boolean manages(Securable object) {
        return always(at -> at.manages(object));
    }

    public boolean may(Privilege privilege, Securable object) {
        return always(at -> at.may(privilege, object));
    }

    /** Whether the user may let others read the object, through a view or through what a model knows of it. */
    boolean mayShare(Securable object) {
        return manages(object) && !awaitsItsOwnersWord(object);
    }

    /** Whether the user may let others learn what a model knows of its sources. That takes the right to grant each of them. */
    boolean mayShareSourceOf(Model model) {
        return administrator || (!TRYING_A_SOURCE.isBound() && OpenedSources.couldOpen(this, model));
    }

    /** Whether it is a view that lends its owner's rights to a text which its former owner could not have shared. */
    boolean awaitsItsOwnersWord(Securable object) {
        return !always(at -> !at.awaitsItsOwnersWord(object));
    }

    /** Whether the model knows of sources that this user, though she may own it, has never been able to read. */
    public boolean isLeftOutOf(Model model) {
        return !administrator
                && !sources.get().hasReadAllOf(model, Provenance.of(snapshot, model))
                && !seesSourceOf(model);
    }

    boolean speaksForOwnerOf(Securable object) {
        return always(at -> at.speaksForOwnerOf(object));
    }

    /** Whether reading something takes the right to share it too, in the analysis that this thread is making. */
    public static boolean isTryingToShare() {
        return TRYING_TO_SHARE.isBound();
    }

    /** Whether others could read a view of this user's that had the query. */
    boolean couldGrantAllOf(SourceQuery query) {
        return administrator
                || ScopedValue.where(TRYING_TO_SHARE, true)
                        .call(() -> tryToRun(query).isPresent());
    }

    /** Analyses a query that another user may have written. The result is empty if this one cannot run it. An outage is thrown. */
    Optional<InternalQueries.Description> tryToRun(SourceQuery query) {
        try {
            return Optional.of(describe(asOwn(query, Instant.now()), ""));
        } catch (TrinoException e) {
            ErrorType type = e.getErrorCode().getType();
            if (type == ErrorType.USER_ERROR || type == ErrorType.INSUFFICIENT_RESOURCES) {
                return Optional.empty();
            }
            throw e;
        }
    }

    /** Whether the user has any right to the object, and so may know its shape. */
    public boolean sees(Securable object) {
        return always(at -> at.sees(object));
    }

    public boolean sees(Model model) {
        return sees(new Securable.Model(model.name()));
    }

    /**
     * Whether the user may see the job's progress. Its errors count as a part of {@link #seesSourceOf(Job) the source}.
     */
    public boolean sees(Job job) {
        return administrator || started(job) || modelOf(job).filter(this::sees).isPresent();
    }

    /** Whether there is anywhere that the user could put rows. */
    public boolean mayLoad() {
        return administrator || always(at -> at.holdsUnder("", Set.of(Privilege.CREATE, Privilege.INSERT)));
    }

    public boolean seesSourceOf(Job job) {
        return administrator
                || modelOf(job)
                        .filter(model -> sourcesOfJobsSeen.computeIfAbsent(model.id(), _ -> seesSourceOf(model)))
                        .isPresent();
    }

    /**
     * Whether the user may learn what a model knows of its source: the query, the encoding, the batches and the errors.
     * That takes the right to run the query oneself, and to read all that has ever fed the model.
     */
    public boolean seesSourceOf(Model model) {
        if (administrator) {
            return true;
        }
        if (TRYING_A_SOURCE.isBound() || !sees(model)) {
            return false;
        }
        // The model may be gone by now, and its provenance with it.
        Provenance provenance = Provenance.of(snapshot, model);
        return sources.get().sees(model, provenance)
                && (current == snapshot || new SourceRights(atPresent()).sees(model, provenance));
    }

    /** Whether the user may see how a model encodes its inputs, and how they have drifted. */
    public boolean seesInputsOf(Model model) {
        return inspects(model) || seesSourceOf(model);
    }

    public boolean seesInputsOf(Job job) {
        return modelOf(job).filter(this::inspects).isPresent() || seesSourceOf(job);
    }

    private boolean inspects(Model model) {
        Provenance provenance = Provenance.of(snapshot, model);
        Securable object = new Securable.Model(model.name());
        return always(at -> {
            Rights rights = at.on(object.key());
            return (at.may(Privilege.SELECT, object) || at.may(Privilege.SCORE, object))
                    && at.grants(rights, Set.of(Privilege.INSPECT))
                    && OpenedSources.cover(rights, at.names(), provenance);
        });
    }

    private boolean maySelect(String key) {
        return may(
                Privilege.SELECT,
                AttachedCatalog.nameOf(key)
                        .<Securable>map(Securable.Attached::new)
                        .orElseGet(() -> new Securable.Table(Tables.nameOf(key))));
    }

    /** Whether the user may also read all that lies under the source's views. A forecast of its size rests on that. */
    public boolean seesTablesOf(Model model) {
        return administrator
                || (seesSourceOf(model)
                        && closedAmong(describe(model.definition().trainingSource(), Instant.now(), FrozenTables.NONE)
                                        .frozen())
                                .isEmpty());
    }

    /**
     * Whether the user may still run a query that was frozen earlier. Its names can mean something else by now, as when one of its
     * views has been dropped, so it is analysed as it was.
     */
    public boolean mayReadAgain(FrozenQuery source) {
        if (current != snapshot) {
            // The analysis below goes by the rights at its snapshot.
            return atPresent().mayReadAgain(source);
        }
        FrozenTables frozen = Json.read(source.snapshot(), FrozenTables.class);
        if (closedAmong(frozen).isEmpty()) {
            return true;
        }
        try {
            describe(source.query(), Instant.ofEpochMilli(source.timeMillis()), frozen);
            return true;
        } catch (TrinoException _) {
            return false;
        }
    }

    /** The keys of those tables, views and attached catalogs that exist now, and that the user may not read. */
    private Set<String> closedAmong(FrozenTables tables) {
        return Stream.concat(
                        tables.records().keySet().stream().filter(Tables::isRelationKey),
                        tables.attached().keySet().stream().map(AttachedCatalog::key))
                .filter(key -> snapshot.get(key).isPresent())
                .filter(key -> !maySelect(key))
                .collect(Collectors.toSet());
    }

    /** Analyses a model's query with this user's rights. */
    private InternalQueries.Description describe(SourceQuery source, Instant time, FrozenTables frozen) {
        return describe(asOwn(source, time).reading(frozen).rechecking(closedAmong(frozen)), source.user());
    }

    InternalQuery asOwn(SourceQuery source, Instant time) {
        var settings =
                new QuerySettings(user, source.catalog(), source.schema(), time, source.timeZone(), source.language());
        return InternalQuery.of(source.sql(), settings).at(snapshot);
    }

    InternalQueries.Description describe(InternalQuery query, String author) {
        return ScopedValue.where(TRYING_A_SOURCE, true).call(() -> describeInTime(query, author));
    }

    /** Another user's text gets only so much time, or one model could hang everybody's list of models. */
    private InternalQueries.Description describeInTime(InternalQuery query, String author) {
        if (areOf(author)) {
            return queries.describe(query);
        }
        CpuBudget budget = budgetByAuthor.computeIfAbsent(author, _ -> new CpuBudget(CPU_FOR_AN_AUTHOR));
        budget.add(CPU_FOR_A_SOURCE);
        return queries.describe(query, budget);
    }

    /** Whether grants to this user or role reach the user. */
    boolean actsAs(String name) {
        return names.contains(name);
    }

    /**
     * The model that a job trained, if it still exists. A job outlives its model, whose name someone else may then
     * take; a job's id is the revision that recorded it, which tells the two apart. The model's id would not: it outlasts a restore, which takes
     * back what the model has read since.
     */
    private Optional<Model> modelOf(Job job) {
        return Models.find(snapshot, job.terms().model())
                .filter(model ->
                        job.id() > Rights.of(snapshot, Models.key(model.name())).since());
    }

    /** Whether the job is this user's, and not that of a dropped user of the same name, or of a schedule that she once set. */
    private boolean started(Job job) {
        return areOf(job.terms().user())
                && !TrainingSchedule.hasStarted(job)
                && Accounts.find(current, user)
                        .filter(account -> account.isMeantBy(job.terms().account()))
                        .isPresent();
    }

    private boolean always(Predicate<RightsAt> right) {
        return moments.stream().allMatch(right);
    }

    private Permissions atPresent() {
        return new Permissions(user, current, current, enforced, queries);
    }
}
