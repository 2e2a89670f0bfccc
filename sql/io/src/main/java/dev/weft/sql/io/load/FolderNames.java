package dev.weft.sql.io.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.HexFormat;
import java.util.Optional;

/** The names of folders such as {@code city=Z%C3%BCrich}, which give a column's value for all the files in them. */
public final class FolderNames {
    private FolderNames() {}

    /**
     * Decodes a name or a value, in which writers escape some bytes as in %2F. Unlike in a URL, a plus sign and a lone
     * percent sign stand for themselves.
     *
     * @return nothing if the bytes are not UTF-8
     */
    public static Optional<String> unescaped(String text) {
        byte[] written = text.getBytes(UTF_8);
        var bytes = new ByteArrayOutputStream();
        for (int at = 0; at < written.length; at++) {
            if (written[at] == '%'
                    && at + 2 < written.length
                    && HexFormat.isHexDigit(written[at + 1])
                    && HexFormat.isHexDigit(written[at + 2])) {
                bytes.write(HexFormat.fromHexDigit(written[at + 1]) << 4 | HexFormat.fromHexDigit(written[at + 2]));
                at += 2;
            } else {
                bytes.write(written[at]);
            }
        }
        try {
            return Optional.of(UTF_8.newDecoder()
                    .decode(ByteBuffer.wrap(bytes.toByteArray()))
                    .toString());
        } catch (CharacterCodingException _) {
            return Optional.empty();
        }
    }
}
