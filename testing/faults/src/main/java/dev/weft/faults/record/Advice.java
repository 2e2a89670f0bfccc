package dev.weft.faults.record;

import java.util.regex.Pattern;
import java.util.stream.Stream;

/** What an error tells its reader. The first that matches counts. */
public enum Advice {
    /** The driver's own words: it lost the gateway, which therefore said nothing. */
    GATEWAY_LOST("^(Error executing query|Error fetching results|No answer)(?!.*invalid response)"),
    OUTCOME_UNKNOWN("may or may not"),
    /** Whoever is told to send a write again must be able to do so without doubling it. */
    SEND_AGAIN("can be retried|try again"),
    NOTHING_CHANGED("nothing was (changed|committed)|Too few machines can take a copy|The disk of machine .* is full"),
    /** An answer rather than a failure. */
    NO_SUCH_THING("(Table|Schema|Model) '[^']*' (does not exist|has no version)|No dropped table"),
    NONE("");

    private final Pattern words;

    Advice(String words) {
        this.words = Pattern.compile(words, Pattern.CASE_INSENSITIVE);
    }

    public static Advice in(String error) {
        return Stream.of(values())
                .filter(advice -> advice.words.matcher(error).find())
                .findFirst()
                .orElseThrow();
    }
}
