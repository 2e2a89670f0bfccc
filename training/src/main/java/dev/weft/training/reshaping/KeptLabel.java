package dev.weft.training.reshaping;

import com.google.common.base.Ascii;
import dev.weft.training.encoding.Encoding;
import dev.weft.training.encoding.Feature;
import dev.weft.training.encoding.FeatureEncoder;
import dev.weft.training.encoding.PredictionTarget;
import dev.weft.training.encoding.fit.ColumnReporter;
import dev.weft.training.model.ModelException;
import java.math.BigInteger;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** How a label changes under a model's name. Clients take probabilities by their positions, so no class ever moves or goes. */
public final class KeptLabel {
    private static final List<String> WHOLE_NUMBERS = List.of("tinyint", "smallint", "integer", "bigint");
    private static final Pattern TEXT = Pattern.compile("varchar(?:\\((\\d+)\\))?");
    private static final int LISTED_CHARACTERS_MAX = 10_000;

    private KeptLabel() {}

    /** The old label, with the classes or the range that a new fit has found besides. */
    static PredictionTarget grown(PredictionTarget old, PredictionTarget fitted) {
        if (old instanceof PredictionTarget.Quantity was && fitted instanceof PredictionTarget.Quantity now) {
            return new PredictionTarget.Quantity(
                    now.column(), now.type(), was.scaling().map(kept -> {
                        Feature.Scaling found = now.scaling().orElse(kept);
                        return new Feature.Scaling(
                                kept.mean(),
                                kept.scale(),
                                kept.fill(),
                                Math.min(kept.low(), found.low()),
                                Math.max(kept.high(), found.high()));
                    }));
        }
        if (!(old instanceof PredictionTarget.Classes was && fitted instanceof PredictionTarget.Classes now)) {
            throw otherKind(old, fitted);
        }
        List<String> classes = KeptFeature.joined(was.values(), KeptFeature.newAmong(now.values(), was.values()));
        List<Double> weights = positions(classes, now.values()).stream()
                .map(at -> at == Carryover.NEW ? 1.0 : now.weights().get(at))
                .toList();
        return new PredictionTarget.Classes(now.column(), typeFor(classes, was, now), classes, weights);
    }

    /** Another model's encoding, with the classes of the given one in their places. */
    public static Encoding alignedWith(Encoding own, Encoding other) {
        if (own.target().isEmpty() || other.target().isEmpty()) {
            return other;
        }
        PredictionTarget both = grown(own.target().get(), other.target().get());
        return both instanceof PredictionTarget.Classes ? predicting(other, Optional.of(both)) : other;
    }

    /** Where each class was, unless all are where they were. */
    static Optional<List<Integer>> carryover(PredictionTarget from, PredictionTarget to) {
        return from instanceof PredictionTarget.Classes was && to instanceof PredictionTarget.Classes now
                ? Carryover.unlessUnchanged(positions(now.values(), was.values()), was.width())
                : Optional.empty();
    }

    /** What has become of the label, in words and by its name, if it is not as it was. */
    public static Map<String, String> changes(Optional<PredictionTarget> from, Optional<PredictionTarget> to) {
        if (!(from.orElse(null) instanceof PredictionTarget.Classes was
                && to.orElse(null) instanceof PredictionTarget.Classes now)) {
            return Map.of();
        }
        String retyped = was.type().equals(now.type())
                ? ""
                : "; predictions become %s, so replace any view that returns them as %s"
                        .formatted(now.type(), was.type());
        return KeptFeature.gains(KeptFeature.newAmong(now.values(), was.values()))
                .map(gains -> Map.of(now.column(), gains + retyped))
                .orElse(Map.of());
    }

    /** An encoding with another target. Its report lists the classes if they may no longer be the source's, in sorted order. */
    static Encoding predicting(Encoding encoding, Optional<PredictionTarget> target) {
        if (target.equals(encoding.target())) {
            return encoding;
        }
        String words = ColumnReporter.describe(target.orElseThrow())
                + (target.get() instanceof PredictionTarget.Classes classes
                        ? ", in the order "
                                + Ascii.truncate(String.join(", ", classes.values()), LISTED_CHARACTERS_MAX, "...")
                        : "");
        return encoding.predicting(target)
                .withReports(encoding.reports().stream()
                        .map(report ->
                                report.role().equals("label") ? report.encodedAs(words, report.inputs()) : report)
                        .toList());
    }

    private static List<Integer> positions(List<String> classes, List<String> among) {
        Map<String, Integer> known = FeatureEncoder.positionsOf(among);
        return classes.stream()
                .map(name -> known.getOrDefault(name, Carryover.NEW))
                .toList();
    }

    /** A view that returns predictions has their type, so that stays for as long as it holds all classes. */
    private static String typeFor(List<String> classes, PredictionTarget was, PredictionTarget now) {
        Matcher text = TEXT.matcher(was.type());
        Predicate<String> fits;
        if (was.type().equals(now.type())) {
            fits = _ -> true;
        } else if (text.matches() && TEXT.matcher(now.type()).matches()) {
            fits = name ->
                    text.group(1) == null || name.codePointCount(0, name.length()) <= Integer.parseInt(text.group(1));
        } else if (WHOLE_NUMBERS.contains(was.type()) && WHOLE_NUMBERS.contains(now.type())) {
            fits = name -> new BigInteger(name).bitLength() < (Byte.SIZE << WHOLE_NUMBERS.indexOf(was.type()));
        } else {
            throw otherKind(was, now);
        }
        return classes.stream().allMatch(fits) ? was.type() : now.type();
    }

    private static ModelException otherKind(PredictionTarget was, PredictionTarget now) {
        return ModelException.invalid(
                "The model predicts %s, and its clients could not read %s; cast the label, or use CREATE OR REPLACE MODEL",
                kindOf(was), kindOf(now));
    }

    private static String kindOf(PredictionTarget target) {
        return target instanceof PredictionTarget.Classes ? "classes of type " + target.type() : "a quantity";
    }
}
