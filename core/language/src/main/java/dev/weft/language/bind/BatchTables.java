package dev.weft.language.bind;

import dev.weft.language.ExtraInputs;
import dev.weft.language.Operator.BatchPart;
import dev.weft.language.Shape;
import dev.weft.language.Signature;
import dev.weft.language.syntax.TextPosition;
import dev.weft.language.template.BlockQuery;
import dev.weft.language.template.FromItem;
import dev.weft.language.template.IndexExpression;
import dev.weft.language.template.Template;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** The tables that come from the batch, and that a program may read but not define. */
final class BatchTables {
    private static final TextPosition NOWHERE = new TextPosition(1, 1);

    /** A program may have a table or a group of inputs of one of these names, which then hides the batch's. */
    private static final List<BatchPart> HIDEABLE = List.of(BatchPart.RELATIVE_WEIGHTS, BatchPart.LOG_CHANCES);

    private BatchTables() {}

    /**
     * How many indices each table of the batch has. The label's tables are listed even for a model without a label, so
     * that an error can say why it lacks them.
     */
    static Map<String, Integer> arities(Signature signature, Set<String> defined) {
        Map<String, Integer> arities = new HashMap<>(Map.of("features", 1, "labels", 1, "class_weights", 1));
        HIDEABLE.stream()
                .map(BatchTables::nameOf)
                .filter(name -> !defined.contains(name))
                .forEach(name -> arities.put(name, 1));
        templates(signature, defined)
                .forEach(template ->
                        arities.put(template.family(), 1 + template.patterns().size()));
        return arities;
    }

    static List<Template> templates(Signature signature, Set<String> defined) {
        List<Template> templates = new ArrayList<>();
        if (signature.featureWidth() > 0) {
            templates.add(template(
                    "features", List.of(), new FromItem.Batch(BatchPart.FEATURES, 0, signature.featureWidth())));
        }
        if (signature.labelWidth() > 0) {
            templates.add(
                    template("labels", List.of(), new FromItem.Batch(BatchPart.LABELS, 0, signature.labelWidth())));
            templates.add(template("class_weights", List.of(), new FromItem.Batch(BatchPart.WEIGHTS, 0, 1)));
        }
        for (ExtraInputs.Group group : signature.inputs().groups()) {
            templates.add(template(
                    group.name(),
                    List.of(),
                    new FromItem.Batch(BatchPart.FEATURES, group.firstColumn(), group.width())));
        }
        List<ExtraInputs.Keys> keys = signature.inputs().keys();
        for (int input = 0; input < keys.size(); input++) {
            var source = new FromItem.Batch(BatchPart.FEATURES, input, Shape.KEY_SPACE);
            IndexExpression index = new IndexExpression.Constant(input + 1);
            templates.add(template("keys", List.of(new Template.Pattern(index, Optional.of(index))), source));
            keys.get(input).name().ifPresent(name -> templates.add(template(name, List.of(), source)));
        }
        for (BatchPart part : HIDEABLE) {
            String name = nameOf(part);
            if (signature.labelWidth() > 0
                    && !defined.contains(name)
                    && templates.stream()
                            .noneMatch(template -> template.family().equals(name))) {
                int width = part == BatchPart.LOG_CHANCES ? signature.labelWidth() : 1;
                templates.add(template(name, List.of(), new FromItem.Batch(part, 0, width)));
            }
        }
        return templates;
    }

    private static String nameOf(BatchPart part) {
        return part.name().toLowerCase(Locale.ROOT);
    }

    private static Template template(String family, List<Template.Pattern> patterns, FromItem.Batch source) {
        return new Template(
                NOWHERE,
                family,
                1,
                Template.ENDLESS,
                patterns,
                patterns.size(),
                true,
                BlockQuery.of(NOWHERE, source),
                List.of("r", "c", "m"),
                0);
    }
}
