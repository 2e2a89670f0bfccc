package dev.weft.sql.io.load.text;

import java.util.regex.Pattern;

/** Which sign begins the fraction of a number in CSV. The other sign, a space or an apostrophe may then group its thousands. */
public enum DecimalMark {
    /** A point begins the fraction, and nothing is grouped. */
    UNKNOWN('.', ""),
    POINT('.', ","),
    COMMA(',', ".");

    private final char mark;
    private final Pattern numeral;
    private final Pattern grouping;

    DecimalMark(char mark, String other) {
        this.mark = mark;
        String group = "[" + other + " '\u00a0\u2019\u202f]";
        grouping = Pattern.compile(group);
        numeral = Pattern.compile(
                "[-+]?(?:\\d++|[1-9]\\d{0,2}+(?:%s\\d{3})++)?(?:[%s]\\d++)?(?:[eE][-+]?\\d++)?".formatted(group, mark));
    }

    /** Whether the text is a number with this mark. */
    boolean spells(String text) {
        return numeral.matcher(text).matches() && text.chars().anyMatch(Character::isDigit);
    }

    /** The number as SQL spells it. Text that is no number with this mark does not become one. */
    String plain(String text) {
        if (spells(text)) {
            return grouping.matcher(text).replaceAll("").replace(mark, '.');
        }
        return this == COMMA ? text.replace('.', ',') : text;
    }
}
