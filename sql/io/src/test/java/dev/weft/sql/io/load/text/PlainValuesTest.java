package dev.weft.sql.io.load.text;

import static java.time.temporal.ChronoUnit.MICROS;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.airlift.slice.Slice;
import io.airlift.slice.Slices;
import java.time.LocalDate;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The shortcuts agree with the general parsers, on plain values and on those that are one slip away from plain. */
final class PlainValuesTest {
    private static final String SLIPS = "0123456789-+.,: Te/é";

    private final Random random = new Random(1);
    private final List<Slice> texts =
            Stream.generate(this::text).limit(30_000).map(Slices::utf8Slice).toList();

    @Test
    void guessesAreThoseOfTheTests() {
        for (Slice text : texts.subList(0, 10_000)) {
            assertThat(TypeGuess.narrow(TypeGuess.ALL, text))
                    .as(text::toStringUtf8)
                    .isEqualTo(TypeGuess.fittedByTest(TypeGuess.ALL, text, text));
        }
    }

    @Test
    void integersAreJavas() {
        assertThat(texts)
                .filteredOn(text -> PlainValues.integer(text) != PlainValues.OTHER)
                .hasSizeGreaterThan(500)
                .allMatch(text -> PlainValues.integer(text) == Long.parseLong(text.toStringUtf8()));
    }

    @Test
    void doublesHaveJavasBits() {
        assertThat(texts)
                .filteredOn(text -> !Double.isNaN(PlainValues.floating(text)))
                .hasSizeGreaterThan(500)
                .allMatch(text -> Double.valueOf(text.toStringUtf8()).equals(PlainValues.floating(text)));
    }

    @Test
    void daysAreThoseOfTheGeneralParser() {
        assertThat(texts)
                .filteredOn(text -> PlainValues.day(text) != PlainValues.OTHER)
                .hasSizeGreaterThan(500)
                .allMatch(text -> PlainValues.day(text) == TimeParsers.day(text.toStringUtf8(), DateOrder.MDY));
    }

    @Test
    void timesAreThoseOfTheGeneralParser() {
        assertThat(texts)
                .filteredOn(text -> PlainValues.micros(text, 6) != PlainValues.OTHER)
                .hasSizeGreaterThan(500)
                .allMatch(text -> PlainValues.micros(text, 6)
                        == MICROS.between(LocalDate.EPOCH.atStartOfDay(), ValueSyntax.timestamp(text.toStringUtf8())));
    }

    @Test
    void aTimeThatMustBeRoundedIsLeftToTheGeneralParser() {
        assertThat(PlainValues.micros(Slices.utf8Slice("2026-01-31 08:15:00.2567"), 3))
                .isEqualTo(PlainValues.OTHER);
    }

    private String text() {
        String whole = (random.nextBoolean() ? "-" : "") + digits(1 + random.nextInt(1 + random.nextInt(40)));
        String date = "%s-%02d-%02d".formatted(digits(4), random.nextInt(14), random.nextInt(33));
        String time = "%s %02d:%02d:%02d".formatted(date, random.nextInt(25), random.nextInt(61), random.nextInt(61));
        var text = new StringBuilder(List.of(
                        whole,
                        whole + "." + digits(random.nextInt(1 + random.nextInt(40))),
                        date,
                        time,
                        time + "." + digits(random.nextInt(11)))
                .get(random.nextInt(5)));
        if (random.nextInt(3) == 0) {
            int at = random.nextInt(text.length());
            text.replace(at, at + random.nextInt(2), String.valueOf(SLIPS.charAt(random.nextInt(SLIPS.length()))));
        }
        return text.toString();
    }

    private String digits(int count) {
        return random.ints(count, 0, 10).mapToObj(String::valueOf).collect(joining());
    }
}
