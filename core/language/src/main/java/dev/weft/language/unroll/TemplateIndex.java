package dev.weft.language.unroll;

import dev.weft.language.Slot;
import dev.weft.language.syntax.TextPosition;
import dev.weft.language.template.IndexExpression;
import dev.weft.language.template.Template;
import dev.weft.language.template.Template.Pattern;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/** Finds the one template that defines a member. */
final class TemplateIndex {
    private static final int DEFINITIONS_PER_FAMILY_MAX = 1_000;

    private final List<Template> templates;
    private final Map<String, List<Template>> byFamily;

    TemplateIndex(List<Template> templates) {
        this.templates = templates;
        this.byFamily = templates.stream().collect(Collectors.groupingBy(Template::family));
        templates.forEach(this::requireNoOverlap);
    }

    List<Template> templates() {
        return templates;
    }

    /** Where a family is first defined for an iteration, or else at all. */
    TextPosition positionOf(String family, long iteration) {
        List<Template> all = byFamily.get(family);
        return all.stream()
                .filter(template -> template.covers(iteration))
                .findFirst()
                .orElse(all.getFirst())
                .position();
    }

    boolean has(String family) {
        return byFamily.containsKey(family);
    }

    boolean definedOnlyAt(String family, long iteration) {
        return byFamily.get(family).stream()
                .allMatch(template -> template.first() == iteration && template.last() == iteration);
    }

    Optional<TemplateInstance> find(Slot member, long iteration) {
        Optional<TemplateInstance> found = Optional.empty();
        for (Template template : byFamily.getOrDefault(member.family(), List.of())) {
            Optional<int[]> variables = template.covers(iteration)
                    ? TemplateInstance.located(template, () -> template.match(member.indices()))
                    : Optional.empty();
            if (variables.isPresent()) {
                found.ifPresent(earlier -> overlap(earlier.template(), template, member, iteration));
                found = Optional.of(new TemplateInstance(member, template, variables.get()));
            }
        }
        return found;
    }

    /** All that a template with closed patterns defines in one iteration. */
    static List<Slot> members(Template template, UnrollBudget budget) {
        return TemplateInstance.located(template, () -> {
            List<int[]> prefixes = List.of(new int[0]);
            for (Pattern pattern : template.patterns()) {
                List<int[]> longer = new ArrayList<>();
                for (int[] prefix : prefixes) {
                    long from = pattern.from().integer(prefix);
                    long to = pattern.to().orElseThrow().integer(prefix);
                    budget.spend(template.position(), to - from + 1);
                    for (long value = from; value <= to; value++) {
                        int[] indices = Arrays.copyOf(prefix, prefix.length + 1);
                        indices[prefix.length] = (int) value;
                        longer.add(indices);
                    }
                }
                prefixes = longer;
            }
            return prefixes.stream()
                    .map(indices -> new Slot(
                            template.family(), Arrays.stream(indices).boxed().toList()))
                    .toList();
        });
    }

    /** Catches overlaps of constant patterns, even endless ones that nothing reads. {@link #find} catches the rest. */
    private void requireNoOverlap(Template template) {
        List<Template> family = byFamily.get(template.family());
        if (family.size() > DEFINITIONS_PER_FAMILY_MAX) {
            throw template.position()
                    .error(template.family() + " has more than " + DEFINITIONS_PER_FAMILY_MAX
                            + " definitions; use ranges");
        }
        for (Template earlier : family) {
            if (earlier == template) {
                return;
            }
            long iteration = Math.max(earlier.first(), template.first());
            if (earlier.covers(iteration) && template.covers(iteration)) {
                lowestCommonMember(earlier, template).ifPresent(member -> find(member, iteration));
            }
        }
    }

    private static Optional<Slot> lowestCommonMember(Template one, Template other) {
        List<Integer> indices = new ArrayList<>();
        for (int index = 0; index < one.patterns().size(); index++) {
            if (!(one.patterns().get(index).from() instanceof IndexExpression.Constant(double first)
                    && other.patterns().get(index).from() instanceof IndexExpression.Constant(double second))) {
                return Optional.empty();
            }
            indices.add((int) Math.max(first, second));
        }
        boolean common = TemplateInstance.located(one, () -> one.match(indices).isPresent())
                && TemplateInstance.located(other, () -> other.match(indices).isPresent());
        return common ? Optional.of(new Slot(one.family(), indices)) : Optional.empty();
    }

    private static void overlap(Template earlier, Template later, Slot member, long iteration) {
        throw later.position()
                .error("patterns overlap: the definition at " + earlier.position() + " also defines "
                        + TemplateInstance.name(member, iteration));
    }
}
