package dev.weft.server.node;

import com.google.common.base.Strings;
import dev.weft.cluster.base.SettingsException;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** The setting of how long tables keep their history, and a node then the files that they no longer need. */
public final class Retention {
    public static final String HELP =
            "How long tables' earlier versions, dropped tables and unneeded files are kept while there is room, such as 12h or 0s. Default: $WEFT_RETENTION, or 1d.";

    private static final String VARIABLE = "WEFT_RETENTION";

    private Retention() {}

    /** @param option what {@code --retention} says, which comes before the environment */
    public static Duration of(@Nullable String option) {
        String text = option != null ? option : Strings.emptyToNull(System.getenv(VARIABLE));
        try {
            return text == null
                    ? Duration.ofDays(1)
                    : io.airlift.units.Duration.valueOf(text).toJavaTime();
        } catch (IllegalArgumentException | ArithmeticException e) {
            throw new SettingsException(
                    "%s is '%s', and must be a time with its unit, such as 0s, 30m, 12h or 7d"
                            .formatted(option != null ? "--retention" : VARIABLE, text),
                    e);
        }
    }
}
