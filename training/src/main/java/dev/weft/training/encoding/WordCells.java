package dev.weft.training.encoding;

import io.airlift.slice.Slices;
import io.airlift.slice.XxHash64;
import java.text.Normalizer;
import java.util.Arrays;
import java.util.Locale;
import java.util.function.IntUnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Shows each text as the bag of its different words, whose weights are equal and have a length of 1 together. A word is a run of
 * letters, marks and digits, in lower case and in Unicode's form KC. An ideograph is a word by itself, since no spaces part those.
 * In the other scripts without spaces, each two letters in a row are a word, with their marks. Stored models depend on all of this.
 */
public record WordCells(Cells original) implements DerivedCells {
    /** The rest of a longer text is not read. */
    private static final int CHARACTERS_MAX = 1 << 16;

    /** Thai and Lao, Myanmar, Khmer and kana, as the inside of a class of characters. */
    public static final String UNSPACED = "\\u0e00-\\u0eff\\u1000-\\u109f\\u1780-\\u17ff\\u3040-\\u30ff";

    private static final Pattern UNSPACED_LETTER = Pattern.compile("[\\p{L}&&[" + UNSPACED + "]]\\p{M}*");
    private static final int FIRST_UNSPACED = 0x0e00;

    @Override
    public void termIds(int row, TermIds consumer) {
        long[] ids = idsIn(original.text(row));
        double weight = 1 / Math.sqrt(ids.length);
        for (long id : ids) {
            consumer.accept(id, weight);
        }
    }

    @Override
    public long heapBytes(int row) {
        long ofText = original.heapBytes(row);
        long characters = Math.min(CHARACTERS_MAX, ofText / EncodingMemory.bytesFor(1, 0));
        return ofText + EncodingMemory.bytesFor(0, characters / 2);
    }

    static long[] idsIn(String text) {
        String plain = Normalizer.normalize(
                        text.substring(0, Math.min(text.length(), CHARACTERS_MAX)), Normalizer.Form.NFKC)
                .toLowerCase(Locale.ROOT);
        long[] ids = new long[plain.length()];
        int count = 0;
        Matcher letters = UNSPACED_LETTER.matcher(plain);
        IntUnaryOperator pastLetter = at -> at < plain.length()
                        && plain.charAt(at) >= FIRST_UNSPACED
                        && letters.region(at, plain.length()).lookingAt()
                ? letters.end()
                : at;
        int paired = 0;
        for (int start = 0, end; start < plain.length(); start = end) {
            end = pastLetter.applyAsInt(start);
            if (end > start) {
                int next = pastLetter.applyAsInt(end);
                // The last letter of a run is in its last pair, unless it is the only one.
                if (next > paired) {
                    ids[count++] = idOf(plain.substring(start, next));
                }
                paired = next;
                continue;
            }
            int first = plain.codePointAt(start);
            end = start + Character.charCount(first);
            while (joins(first)
                    && end < plain.length()
                    && joins(plain.codePointAt(end))
                    && pastLetter.applyAsInt(end) == end) {
                end += Character.charCount(plain.codePointAt(end));
            }
            if (joins(first) || Character.isIdeographic(first)) {
                ids[count++] = idOf(plain.substring(start, end));
            }
        }
        Arrays.sort(ids, 0, count);
        int different = 0;
        for (int at = 0; at < count; at++) {
            if (at == 0 || ids[at] != ids[at - 1]) {
                ids[different++] = ids[at];
            }
        }
        return Arrays.copyOf(ids, different);
    }

    private static long idOf(String word) {
        return XxHash64.hash(Slices.utf8Slice(word));
    }

    private static boolean joins(int character) {
        return switch (Character.getType(character)) {
            case Character.NON_SPACING_MARK, Character.COMBINING_SPACING_MARK -> true;
            case Character.OTHER_LETTER -> !Character.isIdeographic(character);
            default -> Character.isLetterOrDigit(character);
        };
    }
}
