package dev.weft.sql.tables.access;

import dev.weft.sql.tables.access.Lineages.Heir;
import dev.weft.sql.tables.accounts.Accounts;
import dev.weft.sql.tables.accounts.Privilege;
import dev.weft.sql.tables.accounts.Rights;
import dev.weft.training.model.Model;
import dev.weft.training.model.Provenance;
import dev.weft.training.source.Reading;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * The sources that a grant of {@link Privilege#INSPECT} covers: those that its giver could have granted, and later ones with the same names and
 * owners. So it outlasts a nightly rebuild of a table, but not a refit to another, about which its giver has said nothing.
 */
final class OpenedSources {
    private OpenedSources() {}

    /** The marks to store with a grant. It is refused unless the giver could grant all that has fed the model, and all that it would read now. */
    static Set<String> marksFor(Permissions giver, Model model) {
        var lineages = new Lineages(giver.snapshot());

        Set<String> marks = new TreeSet<>();
        for (Reading reading : pastAndPresent(giver, model)) {
            List<Heir> heirs = lineages.heirsOf(reading.source());
            Permissions.require(
                    giver.isAdministrator() || couldGrant(giver, reading, heirs),
                    "grant INSPECT on model %s without the right to grant all of its sources, past ones included; an administrator can"
                            .formatted(model.name()));
            placeMark(reading).ifPresent(marks::add);
            if (!heirs.isEmpty() || reading.place().isEmpty()) {
                marks.add(lineageMark(reading));
            }
        }
        return marks;
    }

    /** Whether a user passes the test of {@link #marksFor}, as she must to show others a model's sources in any way. */
    static boolean couldOpen(Permissions giver, Model model) {
        var lineages = new Lineages(giver.snapshot());
        return pastAndPresent(giver, model).stream()
                .allMatch(reading -> couldGrant(giver, reading, lineages.heirsOf(reading.source())));
    }

    private static Set<Reading> pastAndPresent(Permissions giver, Model model) {
        Set<Reading> readings =
                new LinkedHashSet<>(Provenance.of(giver.snapshot(), model).readings());
        giver.tryToRun(model.definition().trainingSource())
                .ifPresent(now -> readings.addAll(Readings.of(now, giver.snapshot())));
        return readings;
    }

    /** Whether the grants to a user's names cover all that has fed a model. */
    static boolean cover(Rights rights, Set<String> names, Provenance provenance) {
        return provenance.readings().stream().allMatch(covered(rights, names, provenance));
    }

    /** Tells which of a model's readings the grants to some names cover. */
    static Predicate<Reading> covered(Rights rights, Set<String> names, Provenance provenance) {
        Set<String> marks = names.stream()
                .flatMap(name -> rights.opened().getOrDefault(name, Set.of()).stream())
                .collect(Collectors.toCollection(HashSet::new));
        // A later table that was covered by its place stays so when it is renamed or handed over.
        provenance.readings().stream()
                .filter(reading -> placeMark(reading).filter(marks::contains).isPresent())
                .map(OpenedSources::lineageMark)
                .toList()
                .forEach(marks::add);
        return reading -> marks.contains(lineageMark(reading));
    }

    /** Tells which of a model's readings have been opened to its owner. */
    static Predicate<Reading> coveredForOwner(Rights rights, Provenance provenance) {
        return covered(rights, rights.owner().map(Accounts::userOf).map(Set::of).orElse(Set.of()), provenance);
    }

    /** What is gone goes by who owned it when it was read. */
    private static boolean couldGrant(Permissions giver, Reading reading, List<Heir> heirs) {
        if (!heirs.isEmpty()) {
            return heirs.stream().allMatch(heir -> giver.mayShare(heir.object()));
        }
        Set<String> own = Readers.marksOf(giver);

        return reading.place()
                .filter(place -> !Collections.disjoint(place.owners(), own))
                .isPresent();
    }

    private static String lineageMark(Reading reading) {
        return Readings.digest(
                reading.source().lineage() + " " + reading.table().orElse(""));
    }

    private static Optional<String> placeMark(Reading reading) {
        return reading.place().map(place -> Readings.digest(place.name() + " " + String.join(" ", place.owners())));
    }
}
