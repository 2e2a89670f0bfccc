package dev.weft.sql.tables.access;

import com.google.common.base.Suppliers;
import com.google.common.collect.Sets;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.sql.spi.query.InternalQueries.Description;
import dev.weft.sql.spi.query.InternalQuery;
import dev.weft.sql.tables.access.Lineages.Heir;
import dev.weft.sql.tables.access.syntax.Securable;
import dev.weft.sql.tables.accounts.Privilege;
import dev.weft.sql.tables.accounts.Rights;
import dev.weft.sql.tables.catalog.Tables;
import dev.weft.training.model.Model;
import dev.weft.training.model.Models;
import dev.weft.training.model.Provenance;
import dev.weft.training.source.Reading;
import dev.weft.training.source.SourceId;
import dev.weft.training.source.SourceQuery;
import io.trino.spi.ErrorCode;
import io.trino.spi.ErrorType;
import io.trino.spi.StandardErrorCode;
import io.trino.spi.TrinoException;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Decides whether one user may learn what models know of their sources, present and past. */
final class SourceRights {
    /** The edition of a source that was gone before editions were recorded. It guards a model only if it comes back. */
    static final String ANY_EDITION = "*";

    private static final Set<ErrorCode> SOURCE_HAS_CHANGED = Set.of(
            StandardErrorCode.CATALOG_NOT_FOUND.toErrorCode(),
            StandardErrorCode.SCHEMA_NOT_FOUND.toErrorCode(),
            StandardErrorCode.TABLE_NOT_FOUND.toErrorCode(),
            StandardErrorCode.COLUMN_NOT_FOUND.toErrorCode());

    /** @param marking whether attached tables are told from others of their names, which takes a look at their files */
    private record Probe(String sql, boolean marking) {}

    private final Permissions user;
    private final Snapshot snapshot;
    private final Supplier<Lineages> lineages;
    private final Map<Probe, Set<Reading>> probed = new ConcurrentHashMap<>();

    SourceRights(Permissions user) {
        this.user = user;
        snapshot = user.snapshot();
        lineages = Suppliers.memoize(() -> new Lineages(snapshot));
    }

    boolean sees(Model model, Provenance provenance) {
        SourceQuery query = model.definition().trainingSource();
        Predicate<Reading> known = knownAsOwner(model, provenance);
        return readByRunning(query, owns(model))
                .filter(open -> provenance.readings().stream()
                        .allMatch(reading -> mayKnow(reading, open, query, known.test(reading))))
                .isPresent();
    }

    /** Whether the user owns the model, and could once read all that has fed it. */
    boolean hasReadAllOf(Model model, Provenance provenance) {
        return owns(model) && provenance.readings().stream().allMatch(knownAsOwner(model, provenance));
    }

    /** A model's readings for when it, or a copy, becomes this user's. The user is recorded as a reader of those that are open to her now. */
    Provenance takenOver(Model model) {
        Provenance provenance = Provenance.of(snapshot, model);
        SourceQuery query = model.definition().trainingSource();
        Predicate<Reading> known = knownAsOwner(model, provenance);
        Supplier<Set<Reading>> open =
                Suppliers.memoize(() -> readByRunning(query, false).orElse(Set.of()));
        Set<String> own = Readers.marksOf(user);
        Set<String> mark = Set.of(Readers.markOf(snapshot, user.user()));
        return Provenance.of(provenance.readings().stream()
                .map(reading -> user.isAdministrator() || mayKnow(reading, open.get(), query, known.test(reading))
                        ? reading.by(Sets.union(Sets.intersection(reading.readers(), own), mark))
                        : reading)
                .toList());
    }

    private boolean owns(Model model) {
        return Rights.of(snapshot, Models.key(model.name())).isOwnedByAnyOf(user.names());
    }

    /** The readings that a model's owner could read, or that a grant of {@link Privilege#INSPECT} to that owner covers. */
    private Predicate<Reading> knownAsOwner(Model model, Provenance provenance) {
        if (!owns(model)) {
            return _ -> false;
        }
        Set<String> own = Readers.marksOf(user);
        return OpenedSources.coveredForOwner(Rights.of(snapshot, Models.key(model.name())), provenance)
                .or(reading -> !Collections.disjoint(reading.readers(), own));
    }

    /** @param known whether the user needs a right only to what is left of the source */
    private boolean mayKnow(Reading reading, Set<Reading> open, SourceQuery query, boolean known) {
        return isOpen(reading, open) || mayRead(lineages.get().withCopies(reading), open, query, known);
    }

    private static boolean isOpen(Reading reading, Set<Reading> open) {
        return isAmong(reading, open) && !reading.source().equals(SourceId.NOTHING);
    }

    private boolean mayRead(Reading reading, Set<Reading> open, SourceQuery query, boolean known) {
        return isOpen(reading, open)
                || ((known || reading.source().edition().equals(ANY_EDITION)) && mayReadWhatIsLeft(reading, query))
                || mayReadTheSame(reading, query);
    }

    /**
     * The stored tables and views that the user reads by running a model's query now. It is absent if they may not. An owner need not be
     * able to if its tables have changed or are out of reach.
     */
    private Optional<Set<Reading>> readByRunning(SourceQuery query, boolean owner) {
        try {
            Set<Reading> readings = readingsOf(user.describe(user.asOwn(query, Instant.now()), query.user()));
            readings.removeIf(reading -> reading.table().isPresent());
            return Optional.of(readings);
        } catch (TrinoException e) {
            boolean excused = e.getErrorCode().getType() == ErrorType.EXTERNAL || showsChangedSource(e);
            return owner && excused ? Optional.of(Set.of()) : Optional.empty();
        }
    }

    /** A view fails with an error of its own, whose cause says what is wrong beneath it. */
    private static boolean showsChangedSource(TrinoException failure) {
        return failure.getErrorCode().equals(StandardErrorCode.INVALID_VIEW.toErrorCode())
                ? failure.getCause() instanceof TrinoException beneath && showsChangedSource(beneath)
                : SOURCE_HAS_CHANGED.contains(failure.getErrorCode());
    }

    /** Whether the user may read the very table or view, itself or through the very views that were around it. */
    private boolean mayReadTheSame(Reading reading, SourceQuery query) {
        boolean directly = lineages.get().heirsOf(reading.source()).stream()
                .filter(heir -> user.may(Privilege.SELECT, heir.object()))
                .anyMatch(heir -> reading.table().isEmpty()
                        ? heir.id().equals(reading.source())
                        : isAmong(reading, readBy(heir, reading, query)));
        return directly
                || reading.views().stream()
                        .flatMap(view -> lineages.get().heirsOf(view).stream()
                                .filter(heir -> heir.id().equals(view)))
                        .anyMatch(view -> isAmong(reading, readBy(view, reading, query)));
    }

    /**
     * Whether the user may read what a source has become, if anything. Another user's view that was around it will do, as it is now, and so will
     * one that has taken its name. A view of the user's own, or of one of their roles, will not, since they can point that anywhere.
     */
    private boolean mayReadWhatIsLeft(Reading reading, SourceQuery query) {
        List<Heir> heirs = lineages.get().heirsOf(reading.source());
        return heirs.isEmpty()
                || heirs.stream().anyMatch(heir -> user.may(Privilege.SELECT, heir.object()))
                || reading.through().stream()
                        .flatMap(this::lendersAfter)
                        .flatMap(view -> readBy(view, reading, query).stream())
                        .anyMatch(found ->
                                found.source().lineage().equals(reading.source().lineage())
                                        && (reading.table().isEmpty()
                                                || reading.table().equals(found.table())));
    }

    private Stream<Heir> lendersAfter(Reading.View view) {
        return view.lentAs().stream()
                .filter(_ -> user.names().stream()
                        .map(Readings::digest)
                        .map(Optional::of)
                        .noneMatch(view.definer()::equals))
                .flatMap(name ->
                        Stream.concat(lineages.get().heirsOf(view.id()).stream(), lineages.get().named(name).stream()))
                .filter(heir -> heir.object() instanceof Securable.Table(var name)
                        && Tables.view(snapshot, name)
                                .filter(now -> now.decoded()
                                        .getOwner()
                                        .filter(definer -> !user.ownsAs(definer))
                                        .isPresent())
                                .isPresent());
    }

    /** Whether one of some readings is of the same source, with no further view around it that might hide rows. */
    private static boolean isAmong(Reading wanted, Set<Reading> readings) {
        return readings.stream()
                .anyMatch(
                        found -> isOfSameSource(wanted, found) && wanted.views().containsAll(found.views()));
    }

    /** A migrated reading of an attached catalog names no table. */
    private static boolean isOfSameSource(Reading wanted, Reading found) {
        return wanted.table().isEmpty() && found.table().isPresent()
                ? wanted.source().equals(new SourceId(found.source().lineage(), ""))
                : wanted.source().equals(found.source()) && wanted.table().equals(found.table());
    }

    /** All that the user reads by selecting from a view, or from the wanted table of a catalog. It is nothing if they cannot. */
    private Set<Reading> readBy(Heir heir, Reading wanted, SourceQuery query) {
        String name = heir.object() instanceof Securable.Attached(String catalog)
                ? Readings.quoted(catalog) + "." + wanted.table().orElse("")
                : Readings.OWN_CATALOG + "."
                        + Readings.quoted(Tables.nameOf(heir.object().key()));
        return probed.computeIfAbsent(
                new Probe("SELECT * FROM " + name, wanted.table().isPresent()), probe -> {
                    InternalQuery select = user.asOwn(query.withSql(probe.sql), Instant.now())
                            .with(probe.marking ? Map.of(InternalQuery.REPEATABLE, "true") : Map.of());
                    try {
                        return readingsOf(user.describe(select, authorOf(heir).orElse(query.user())));
                    } catch (TrinoException _) {
                        return Set.of();
                    }
                });
    }

    private Optional<String> authorOf(Heir heir) {
        return Rights.of(snapshot, heir.object().key()).owner();
    }

    private Set<Reading> readingsOf(Description description) {
        return Readings.of(description, snapshot);
    }
}
