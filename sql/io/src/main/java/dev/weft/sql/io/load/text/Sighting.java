package dev.weft.sql.io.load.text;

import com.google.common.base.Ascii;
import io.airlift.slice.Slice;
import java.util.Optional;

/** A value in a file, which a message can point to. */
public record Sighting(String file, long line, String value) {
    private static final int CHARACTERS_MAX = 60;

    static Sighting of(String file, long line, Slice value) {
        return new Sighting(file, line, shortened(value));
    }

    static String shortened(Slice value) {
        return Ascii.truncate(value.toStringUtf8(), CHARACTERS_MAX, "...");
    }

    static Optional<Sighting> earlier(Optional<Sighting> a, Optional<Sighting> b) {
        if (a.isEmpty() || b.isEmpty()) {
            return a.or(() -> b);
        }
        return Optional.of(a.get().orEarlier(b.get()));
    }

    Sighting orEarlier(Sighting other) {
        int files = file.compareTo(other.file);
        return files < 0 || (files == 0 && line <= other.line) ? this : other;
    }

    public String place() {
        return file + ", line " + line;
    }

    /** The words that advise the option by which this value is NULL. */
    public String asNull() {
        return "--null " + (value.matches("[\\w/.]+") ? value : "'" + value + "'");
    }

    @Override
    public String toString() {
        return "'" + value + "' (" + place() + ")";
    }
}
