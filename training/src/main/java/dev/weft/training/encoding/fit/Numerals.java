package dev.weft.training.encoding.fit;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.regex.Pattern;

/** Finds out whether a column of text is numbers but for a few words, such as NA. Those of any parts add up to the same whole. */
final class Numerals {
    private static final Pattern NUMERAL = Pattern.compile(" *+[-+]?+(\\d++\\.?+\\d*+|\\.\\d++)([eE][-+]?+\\d++)?+ *+");
    private static final int WORDS_MAX = 5;
    private static final int WORD_CHARACTERS_MAX = 40;

    @JsonProperty
    private long numerals;

    /** The texts that are no numerals, until there are too many. */
    @JsonProperty
    private SortedSet<String> words = new TreeSet<>();

    boolean hasManyWords() {
        return words.size() > WORDS_MAX;
    }

    void add(String text, long count) {
        if (hasManyWords()) {
            return;
        }
        if (NUMERAL.matcher(text).matches()) {
            numerals += count;
        } else {
            words.add(text.codePoints()
                    .limit(WORD_CHARACTERS_MAX)
                    .collect(StringBuilder::new, StringBuilder::appendCodePoint, StringBuilder::append)
                    .toString());
        }
    }

    void add(Numerals other) {
        if (!hasManyWords()) {
            numerals += other.numerals;
            words.addAll(other.words);
        }
    }

    /** The words among the numbers, or none if the column is ordinary text. */
    List<String> wordsAmongNumbers() {
        return hasManyWords() || numerals == 0 ? List.of() : List.copyOf(words);
    }
}
