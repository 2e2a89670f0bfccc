package dev.weft.training.encoding.fit;

import dev.weft.training.encoding.ColumnReport;
import dev.weft.training.encoding.Encoding;
import dev.weft.training.encoding.EncodingException;
import dev.weft.training.encoding.PredictionTarget;
import dev.weft.training.encoding.SourceColumn;
import java.util.List;
import java.util.stream.IntStream;

/** Judges a numeric label whose values have become classes only because no task was given. */
public final class NumericLabels {
    /** So many whole numbers are taken for classes without a word. */
    private static final int FEW = 10;

    private static final int CODES_MAX = 20;

    /** Classes are often numbered from 0 or 1 without a gap, and there may be more of those. */
    private static final int NUMBERED_MAX = 100;

    private static final String ADVICE =
            "add task = 'regression' to predict the amount, or task = 'classification' if each value is a class";

    private NumericLabels() {}

    /** Refuses a label that is far more likely an amount than a class, and warns of one that may be either. */
    public static Encoding checked(Encoding encoding) {
        if (!(encoding.target().orElse(null) instanceof PredictionTarget.Classes classes)
                || encoding.reports().stream().noneMatch(NumericLabels::isNumericLabel)) {
            return encoding;
        }
        List<String> values = classes.values();
        boolean fractions = values.size() > 2 && values.stream().anyMatch(value -> value.contains("."));
        if (fractions || values.size() > (areNumbered(values) ? NUMBERED_MAX : CODES_MAX)) {
            throw new EncodingException("Label '%s' is a number with %d different values; %s"
                    .formatted(classes.column(), values.size(), ADVICE));
        }
        return encoding.withReports(encoding.reports().stream()
                .map(report -> values.size() > FEW && isNumericLabel(report)
                        ? report.warningOf("Each of its %d numbers is a class; %s".formatted(values.size(), ADVICE))
                        : report)
                .toList());
    }

    private static boolean isNumericLabel(ColumnReport report) {
        return report.role().equals("label") && report.column().kind() == SourceColumn.Kind.NUMBER;
    }

    private static boolean areNumbered(List<String> values) {
        int first = values.contains("0") ? 0 : 1;
        return IntStream.range(0, values.size())
                .allMatch(place -> values.get(place).equals(String.valueOf(first + place)));
    }
}
