package dev.weft.sql.io.load.text;

import java.util.Base64;
import java.util.HexFormat;
import java.util.Optional;
import java.util.regex.Pattern;

/** How a text spells bytes. */
public enum BinaryText {
    /** As hexadecimal, unless the whole column may as well be Base64. */
    UNKNOWN,
    HEX,
    BASE64;

    private static final Pattern DIGITS = Pattern.compile("(?:\\p{XDigit}{2})++");

    /** Base64 of this length is made only of hexadecimal digits about once in 25 million times, unless it stands for zeros. */
    private static final int TELLING_LENGTH = 16;

    byte[] parse(String text) {
        return this == BASE64
                ? Base64.getDecoder().decode(text)
                : HexFormat.of().parseHex(text);
    }

    /** What a text says about its column. An unload writes no capitals, and Base64 comes in fours and has A for zeros. */
    static Optional<Spellings.Sign> signOf(String text) {
        if (!DIGITS.matcher(text).matches()) {
            return Optional.empty();
        }
        boolean mayBeBase64 = text.length() % 4 == 0
                && text.chars().anyMatch(Character::isUpperCase)
                && text.chars().filter(digit -> digit != 'A').count() < TELLING_LENGTH;
        return Optional.of(mayBeBase64 ? Spellings.Sign.HEX_OR_BASE64 : Spellings.Sign.ONLY_HEX);
    }
}
