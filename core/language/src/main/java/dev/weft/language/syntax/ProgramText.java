package dev.weft.language.syntax;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/**
 * What follows {@code USING RECURSIVE}.
 *
 * @param standIns for some families of the state, the one that PREDICT reads in its place
 */
public record ProgramText(
        List<RecursiveDefinition> definitions,
        Optional<Minimize> minimize,
        Optional<IndexedName> loss,
        Optional<IndexedName> predict,
        SequencedMap<String, String> standIns) {
    /** {@code MINIMIZE loss OVER families} */
    public record Minimize(IndexedName loss, List<IndexedName> families) {}

    public ProgramText withLoss(IndexedName other) {
        return new ProgramText(definitions, minimize, Optional.of(other), predict, standIns);
    }

    /** The clauses of this program once some families have new names, and PREDICT reads those of the old names in their place. */
    public ProgramText standingInFor(Map<String, String> newNames) {
        UnaryOperator<IndexedName> renamed = name ->
                new IndexedName(name.position(), newNames.getOrDefault(name.family(), name.family()), name.brackets());
        SequencedMap<String, String> all = new LinkedHashMap<>();
        predict.ifPresent(_ -> newNames.forEach((old, name) -> all.put(name, old)));
        standIns.forEach((family, standIn) -> all.put(newNames.getOrDefault(family, family), standIn));
        return new ProgramText(definitions, minimize, loss.map(renamed), predict.map(renamed), all);
    }

    /** A program with the given definitions, and with the LOSS and PREDICT clauses of this one. */
    public String printWith(List<String> sources) {
        String clauses = loss.map(name -> "LOSS " + name + " ").orElse("")
                + predict.map(name -> "PREDICT " + name).orElse("");
        if (!standIns.isEmpty()) {
            clauses += standIns.entrySet().stream()
                    .map(pair -> pair.getValue() + " FOR " + pair.getKey())
                    .collect(Collectors.joining(", ", " USING ", ""));
        }
        return (String.join(",", sources) + "\n" + clauses).stripTrailing();
    }
}
