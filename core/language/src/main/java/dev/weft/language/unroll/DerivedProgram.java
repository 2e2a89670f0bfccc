package dev.weft.language.unroll;

import dev.weft.language.syntax.ProgramText;
import dev.weft.language.syntax.RecursiveDefinition;
import dev.weft.language.syntax.TextPosition;
import dev.weft.language.template.Template;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Writes a program again, with joins and aggregations in place of each definition that has an expression over whole tables. */
final class DerivedProgram {
    private final ProgramText text;
    private final Map<TextPosition, RecursiveDefinition> written = new HashMap<>();
    private final Set<String> timelessFamilies = new HashSet<>();
    private final Set<String> names = new HashSet<>();
    private final Map<String, Integer> counts = new HashMap<>();
    /** What takes the place of the definition at each position. */
    private final Map<TextPosition, List<String>> replacements = new HashMap<>();

    private final List<String> additions = new ArrayList<>();

    DerivedProgram(ProgramText text, List<Template> templates) {
        this.text = text;
        templates.forEach(template -> names.add(template.family()));
        for (RecursiveDefinition definition : text.definitions()) {
            written.put(definition.head().position(), definition);
            if (definition.head().brackets().isEmpty()) {
                timelessFamilies.add(definition.head().family());
            }
        }
    }

    void add(IterationRange iterations, OperatorLowering lowering) {
        JoinPrinter indexed = new JoinPrinter(iterations, lowering, this::freshName, timelessFamilies, false);
        JoinPrinter constant = new JoinPrinter(iterations, lowering, this::freshName, timelessFamilies, true);
        Set<ReferenceTarget> unread = new LinkedHashSet<>(iterations.past().keySet());
        UnrollBudget budget = new UnrollBudget();
        for (TemplateInstance instance : iterations.instances()) {
            Template template = instance.template();
            boolean timeless = timelessFamilies.contains(template.family());
            if (!template.query().hasTableExpression()) {
                if (!template.onDemand()) {
                    UnionExpansion.forEachReference(
                            template.query(),
                            instance.variables(),
                            budget,
                            reference -> unread.remove(iterations.resolve(reference, instance.variables())));
                }
            } else if (!(timeless && replacements.containsKey(template.position()))) {
                List<String> definitions = (timeless ? constant : indexed)
                        .print(
                                lowering.nodeOf(instance.member()),
                                written.get(template.position()).head());
                replacements
                        .computeIfAbsent(template.position(), _ -> new ArrayList<>())
                        .addAll(definitions);
            }
        }
        // A table is a part of the state only if a later iteration reads it, and the printed gradients may no longer do
        // so. Add a definition that reads each such table.
        unread.removeAll(indexed.pastReads());
        if (!replacements.isEmpty()) {
            unread.forEach(target -> additions.add(
                    indexed.copyOf(target, freshName("keeps_" + target.member().family()))));
        }
    }

    String text() {
        List<String> sources = new ArrayList<>();
        for (RecursiveDefinition definition : text.definitions()) {
            List<String> replacement = replacements.get(definition.head().position());
            sources.add(
                    replacement == null ? definition.source() : definition.comments() + String.join(",", replacement));
        }
        sources.addAll(additions);
        return text.printWith(sources);
    }

    private String freshName(String stem) {
        String name = stem.equals(JoinPrinter.NAMELESS) ? stem + counts.merge(stem, 1, Integer::sum) : stem;
        while (!names.add(name)) {
            name = stem + "_" + counts.merge(stem, 1, Integer::sum);
        }
        return name;
    }
}
