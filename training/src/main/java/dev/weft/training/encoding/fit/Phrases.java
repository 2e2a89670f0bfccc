package dev.weft.training.encoding.fit;

import com.fasterxml.jackson.annotation.JsonProperty;
import dev.weft.training.encoding.Cells;
import dev.weft.training.encoding.InputOptions;
import dev.weft.training.encoding.WordCells;
import java.util.Arrays;
import java.util.regex.Pattern;

/**
 * A sample of a column's different texts, which tells free text from codes and names. It has those with the lowest hashes, so it
 * depends on no order. journal/series-and-text.md has the reasons for the figures.
 */
final class Phrases {
    private static final int SAMPLED = 64;
    private static final int CHARACTERS_READ = 400;

    /** What stands between spaces and has two letters together and no digit, or else two ideographs, or five characters of a script without spaces. */
    private static final Pattern WORD = Pattern.compile(
            "[" + WordCells.UNSPACED
                    + "]{5}|\\p{IsIdeographic}{2}|(?<!\\S)(?![^\\s\\d]*+\\d)[^\\s\\p{L}]*+[\\p{L}\\p{M}&&\\P{IsIdeographic}]{2}");

    /** Texts that never repeat need so many words, on average, and as many more for each tenfold repetition. */
    private static final double WORDS_MIN = 1.5;

    /** A text with more rows is learned as a key, which keeps the order of its words. */
    private static final int REPEATS_MAX = 10;

    /** In ascending order. */
    @JsonProperty
    private long[] hashes = {};

    @JsonProperty
    private int[] words = {};

    void add(long hash, Cells texts, int row) {
        int place = placeFor(hash);
        if (place >= 0) {
            String text = texts.text(row);
            insert(place, hash, (int) WORD.matcher(text)
                    .region(0, Math.min(text.length(), CHARACTERS_READ))
                    .results()
                    .count());
        }
    }

    void add(Phrases other) {
        for (int at = 0; at < other.hashes.length; at++) {
            int place = placeFor(other.hashes[at]);
            if (place >= 0) {
                insert(place, other.hashes[at], other.words[at]);
            }
        }
    }

    /** A text that often repeats is learned well as one key, and one that does not can be learned only by its words. */
    boolean areFreeText(DistinctCount keys) {
        double repeats = keys.usualRepeats();
        return hashes.length == SAMPLED
                && repeats <= REPEATS_MAX
                && (keys.estimate() > InputOptions.CATEGORIES_DEFAULT || repeats < 2)
                && Arrays.stream(words).average().orElseThrow() >= WORDS_MIN * (1 + StrictMath.log10(repeats));
    }

    /** It is negative for a hash that the sample has already, or has no room for. */
    private int placeFor(long hash) {
        return hashes.length == SAMPLED && hash >= hashes[SAMPLED - 1] ? -1 : -Arrays.binarySearch(hashes, hash) - 1;
    }

    private void insert(int place, long hash, int count) {
        int size = Math.min(SAMPLED, hashes.length + 1);
        hashes = Arrays.copyOf(hashes, size);
        words = Arrays.copyOf(words, size);
        System.arraycopy(hashes, place, hashes, place + 1, size - place - 1);
        System.arraycopy(words, place, words, place + 1, size - place - 1);
        hashes[place] = hash;
        words[place] = count;
    }
}
