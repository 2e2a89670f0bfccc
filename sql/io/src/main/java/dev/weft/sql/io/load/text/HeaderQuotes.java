package dev.weft.sql.io.load.text;

import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toSet;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Which names of a CSV header have quotes. Other programs quote by a rule: all names, all but numbers, or those with certain
 * characters. An unload signs its header by breaking every such rule: it quotes one name, and leaves one bare that is no plainer.
 */
public final class HeaderQuotes {
    /** From the names that the fewest programs quote to those that an unload always does. */
    private enum Shape {
        WORD("\\w+"),
        PUNCTUATED("\\w[!-~&&[^,\";|]]*"),
        BEYOND_ASCII("[\\p{L}\\w][^\\p{C}\\p{Z},\";|]*"),
        SPACED("[\\p{L}\\w][^\\p{C},\";|]*(?<!\\p{Z})"),
        ODD("(?s).*");

        private final Pattern names;

        Shape(String names) {
            this.names = Pattern.compile(names);
        }

        static Shape of(String name) {
            return Stream.of(values())
                    .filter(shape -> shape.names.matcher(name).matches())
                    .findFirst()
                    .orElseThrow();
        }
    }

    private record Name(String text, Shape shape, boolean isQuoted) {
        /** A number or a date may be bare where all words have quotes. */
        boolean canSign() {
            return shape != Shape.ODD && !Character.isDigit(text.charAt(0));
        }
    }

    private final List<Name> names;
    private final Set<Shape> bareShapes;

    public HeaderQuotes(List<String> header, IntPredicate isQuoted) {
        names = IntStream.range(0, header.size())
                .mapToObj(column -> new Name(header.get(column), Shape.of(header.get(column)), isQuoted.test(column)))
                .toList();
        bareShapes = names.stream()
                .filter(name -> name.canSign() && !name.isQuoted())
                .map(Name::shape)
                .collect(toSet());
    }

    /** Quotes the names of the texts, if that signs the header, and else finds another way to sign it. */
    public static HeaderQuotes ofUnload(List<String> header, IntPredicate isText, IntPredicate isNested) {
        var usual = new HeaderQuotes(header, column -> Shape.of(header.get(column)) != Shape.WORD);
        if (IntStream.range(0, header.size()).noneMatch(isText)) {
            return usual;
        }
        return usual.signedBy(column -> isText.test(column) || usual.shape(column) == Shape.ODD)
                .or(() -> usual.signedByOneBareName(isNested))
                .orElse(usual);
    }

    /** Whether an unload would have written this header, having found no way to sign it. */
    public boolean isUnsignedUnload() {
        var unloaded = ofUnload(names.stream().map(Name::text).toList(), _ -> true, _ -> false);
        return !isSigned() && unloaded.names.equals(names);
    }

    /** Whether a name has quotes that a name like it lacks. */
    public boolean marks(int column) {
        return names.get(column).isQuoted() && bareShapes.contains(shape(column));
    }

    public String line() {
        return names.stream()
                .map(name -> name.isQuoted() ? CsvFields.quoted(name.text()) : name.text())
                .collect(joining(",", "", "\n"));
    }

    /** No nested column may be marked by it, since it has no bare values to show that it is not text. */
    private Optional<HeaderQuotes> signedByOneBareName(IntPredicate isNested) {
        return IntStream.range(0, names.size())
                .filter(column -> names.get(column).canSign())
                .boxed()
                .max(Comparator.comparing(this::shape).thenComparing(column -> isNested.test(column)))
                .flatMap(bare ->
                        signedBy(column -> column != bare && !(isNested.test(column) && shape(column) == shape(bare))));
    }

    private Optional<HeaderQuotes> signedBy(IntPredicate isQuoted) {
        return Optional.of(new HeaderQuotes(names.stream().map(Name::text).toList(), isQuoted))
                .filter(HeaderQuotes::isSigned);
    }

    /** Only then do quotes mark texts. A header of one name, for example, cannot be signed. */
    public boolean isSigned() {
        return names.stream()
                .filter(Name::isQuoted)
                .anyMatch(name ->
                        bareShapes.stream().anyMatch(bare -> name.shape().compareTo(bare) <= 0));
    }

    private Shape shape(int column) {
        return names.get(column).shape();
    }
}
