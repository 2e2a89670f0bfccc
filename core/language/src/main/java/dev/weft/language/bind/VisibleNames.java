package dev.weft.language.bind;

import dev.weft.language.ExtraInputs;
import dev.weft.language.Shape;
import dev.weft.language.Signature;
import dev.weft.language.bind.BoundExpression.Numeric;
import dev.weft.language.bind.BoundExpression.Type;
import dev.weft.language.syntax.TextPosition;
import dev.weft.language.template.IndexExpression;
import io.trino.sql.tree.Identifier;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.commons.text.similarity.LevenshteinDistance;

/** The constants and index variables that an expression can see. */
record VisibleNames(Map<String, Numeric> numbers) {
    private static final Set<String> COLUMNS = Set.of("r", "c", "m");
    private static final int TYPO_LENGTH_MAX = 64;

    static VisibleNames of(Signature signature) {
        Map<String, Numeric> numbers = new HashMap<>();
        signature.constants().forEach((name, value) -> numbers.put(name, constant(value, Type.REAL)));
        numbers.put("batch_size", constant(signature.batchSize(), Type.INTEGER));
        numbers.put("feature_width", constant(signature.featureWidth(), Type.INTEGER));
        numbers.put("label_width", constant(signature.labelWidth(), Type.INTEGER));
        for (ExtraInputs.Group group : signature.inputs().groups()) {
            numbers.put(group.name() + "_width", constant(group.width(), Type.INTEGER));
            if (group.channels() > 0) {
                numbers.put(group.name() + "_channels", constant(group.channels(), Type.INTEGER));
                numbers.put(
                        group.name() + "_steps",
                        constant(Math.floorDiv(group.width(), group.channels()), Type.INTEGER));
            }
        }
        if (!signature.inputs().keys().isEmpty()) {
            numbers.put("key_space", constant(Shape.KEY_SPACE, Type.INTEGER));
        }
        return new VisibleNames(numbers);
    }

    static Numeric constant(double value, Type type) {
        return new Numeric(new IndexExpression.Constant(value), type);
    }

    static String of(Identifier identifier) {
        return identifier.getValue().toLowerCase(Locale.ROOT);
    }

    VisibleNames withIndex(TextPosition position, Optional<String> variable, IndexExpression value) {
        if (variable.isEmpty()) {
            return this;
        }
        String name = variable.get();
        if (COLUMNS.contains(name) || numbers.containsKey(name)) {
            throw position.error("the name " + name + " is taken; choose another for this index");
        }
        Map<String, Numeric> more = new HashMap<>(numbers);
        more.put(name, new Numeric(value, Type.INTEGER));
        return new VisibleNames(more);
    }

    /** The end of a message about an unknown name: a guess at what was meant, or nothing. */
    static String hint(String unknown, Set<String> known) {
        if (unknown.length() > TYPO_LENGTH_MAX) {
            return "";
        }
        return known.stream()
                .sorted()
                .filter(name -> distance(unknown, name) <= Math.min(2, unknown.length() / 2))
                .min(Comparator.comparingInt(name -> distance(unknown, name)))
                .map(name -> "; did you mean " + name + "?")
                .orElse("");
    }

    private static int distance(String from, String to) {
        return LevenshteinDistance.getDefaultInstance().apply(from, to);
    }
}
