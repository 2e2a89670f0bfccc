package dev.weft.training.reshaping;

import com.google.common.base.Ascii;
import dev.weft.training.encoding.Encoding;
import dev.weft.training.encoding.Feature;
import dev.weft.training.encoding.FeatureEncoder;
import dev.weft.training.encoding.PredictionTarget;
import dev.weft.training.encoding.fit.ColumnReporter;
import dev.weft.training.encoding.fit.SourceProfile;
import dev.weft.training.model.ModelException;
import java.math.BigInteger;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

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
        List<String> placed = KeptFeature.joined(was.placed(), KeptFeature.newAmong(now.values(), was.placed()));
        if (placed.size() > was.placed().size()) {
            requireWithinLimits(placed);
        }
        int width = Math.max(was.width(), Collections.max(positions(now.values(), placed)) + 1);
        List<String> classes = placed.subList(0, width);
        List<Double> weights = positions(classes, now.values()).stream()
                .map(at -> at == Carryover.NEW ? 1.0 : now.weights().get(at))
                .toList();
        List<PredictionTarget.ClassSize> sizes = positions(classes, now.values()).stream()
                .filter(_ -> !now.fitted().isEmpty())
                .map(at -> at == Carryover.NEW
                        ? new PredictionTarget.ClassSize(0, 1)
                        : now.fitted().get(at))
                .toList();
        return new PredictionTarget.Classes(
                now.column(),
                typeFor(classes, was, now),
                classes,
                weights,
                placed.subList(width, placed.size()),
                sizes);
    }

    private static void requireWithinLimits(List<String> classes) {
        if (classes.size() > SourceProfile.CLASSES_MAX
                || classes.stream().mapToLong(String::length).sum() > SourceProfile.CLASS_CHARACTERS_MAX) {
            throw ModelException.invalid(
                    "No class ever goes, so the model would have %d; it may have %d, whose names have %d characters in all. Use CREATE OR REPLACE MODEL",
                    classes.size(), SourceProfile.CLASSES_MAX, SourceProfile.CLASS_CHARACTERS_MAX);
        }
    }

    /** The encoding of a version to restore, with places kept for the classes that the model has gained since. */
    public static Encoding keepingPlacesOf(Encoding latest, Encoding restored) {
        if (!(latest.target().orElse(null) instanceof PredictionTarget.Classes now
                && restored.target().orElse(null) instanceof PredictionTarget.Classes then)) {
            return restored;
        }
        int shared = Math.min(then.width(), now.placed().size());
        if (!then.values().subList(0, shared).equals(now.placed().subList(0, shared))) {
            throw ModelException.invalid(
                    "That version has its classes in other positions than the model's clients expect; CLONE it, and PROMOTE the clone, which puts them there");
        }
        List<String> reserved = now.placed().subList(shared, now.placed().size());
        return restored.predicting(Optional.of(new PredictionTarget.Classes(
                then.column(), then.type(), then.values(), then.weights(), reserved, then.fitted())));
    }

    /** Another model's encoding, with the classes of the given one in their places. */
    public static Encoding alignedWith(Encoding own, Encoding other) {
        if (own.target().isEmpty()) {
            return other;
        }
        if (other.target().isEmpty()) {
            throw ModelException.invalid(
                    "The other model has no label, and this one's clients expect '%s'; use CREATE OR REPLACE MODEL with CLONE",
                    own.target().get().column());
        }
        PredictionTarget both = grown(own.target().get(), other.target().get());
        return both instanceof PredictionTarget.Classes ? predicting(other, Optional.of(both)) : other;
    }

    /** An untrained model's encoding, with the classes of imported weights in their places, if those include all of its own. */
    public static Encoding placedAsIn(Encoding imported, Encoding own) {
        return imported.target().orElse(null) instanceof PredictionTarget.Classes theirs
                        && own.target().orElse(null) instanceof PredictionTarget.Classes ours
                        && !theirs.values().equals(ours.values())
                        && Set.copyOf(theirs.values()).containsAll(ours.values())
                ? alignedWith(imported, own)
                : own;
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
        boolean texts =
                TEXT.matcher(was.type()).matches() && TEXT.matcher(now.type()).matches();
        if (!texts && !was.type().equals(now.type()) && !WHOLE_NUMBERS.containsAll(List.of(was.type(), now.type()))) {
            throw otherKind(was, now);
        }
        return Stream.of(was.type(), now.type())
                .filter(type -> classes.stream().allMatch(fitting(type)))
                .findFirst()
                .orElse(texts ? "varchar" : "bigint");
    }

    private static Predicate<String> fitting(String type) {
        Matcher text = TEXT.matcher(type);
        if (text.matches() && text.group(1) != null) {
            return name -> name.codePointCount(0, name.length()) <= Integer.parseInt(text.group(1));
        }
        int size = WHOLE_NUMBERS.indexOf(type);
        return name -> size < 0 || new BigInteger(name).bitLength() < (Byte.SIZE << size);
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
