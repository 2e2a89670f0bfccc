package dev.weft.sql.trino.mend;

import dev.weft.sql.preempt.Checkpoint;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.Optional;

/** A pattern of {@code LIKE}, as code points and the two wildcards. Trino has already checked its escapes. */
final class Wildcards {
    private static final int ANY_ONE = -1;
    private static final int ANY_RUN = -2;

    private final int[] pattern;

    private Wildcards(int[] pattern) {
        this.pattern = pattern;
    }

    static Wildcards of(String written, Optional<Character> escape) {
        IntArrayList pattern = new IntArrayList();
        var characters = written.codePoints().iterator();
        while (characters.hasNext()) {
            int character = characters.nextInt();
            if (escape.isPresent() && character == escape.get()) {
                pattern.add(characters.nextInt());
            } else {
                pattern.add(character == '_' ? ANY_ONE : character == '%' ? ANY_RUN : character);
            }
        }
        return new Wildcards(pattern.toIntArray());
    }

    /** Each run takes as little as it can. After a mismatch only the latest run needs to take more. */
    boolean match(String value) {
        int[] text = value.codePoints().toArray();
        int inPattern = 0;
        int afterRun = -1;
        int runEnd = 0;
        for (int inText = 0; inText < text.length; ) {
            boolean more = inPattern < pattern.length;
            if (more && pattern[inPattern] == ANY_RUN) {
                afterRun = ++inPattern;
                runEnd = inText;
            } else if (more && (pattern[inPattern] == ANY_ONE || pattern[inPattern] == text[inText])) {
                inPattern++;
                inText++;
            } else if (afterRun >= 0) {
                Checkpoint.pass();
                inPattern = afterRun;
                inText = ++runEnd;
            } else {
                return false;
            }
        }
        return Arrays.stream(pattern, inPattern, pattern.length).allMatch(rest -> rest == ANY_RUN);
    }
}
