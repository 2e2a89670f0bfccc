package dev.weft.language.syntax;

import java.util.List;
import java.util.Optional;

/** What follows {@code USING RECURSIVE}. */
public record ProgramText(
        List<RecursiveDefinition> definitions,
        Optional<Minimize> minimize,
        Optional<IndexedName> loss,
        Optional<IndexedName> predict) {
    /** {@code MINIMIZE loss OVER families} */
    public record Minimize(IndexedName loss, List<IndexedName> families) {}

    /** A program with the given definitions, and with the LOSS and PREDICT clauses of this one. */
    public String printWith(List<String> sources) {
        String clauses = loss.map(name -> "LOSS " + name + " ").orElse("")
                + predict.map(name -> "PREDICT " + name).orElse("");
        return (String.join(",", sources) + "\n" + clauses).stripTrailing();
    }
}
