package dev.weft.server.cli;

/** Arguments and the names of files, which the JVM decodes by the locale. */
public final class LocaleText {
    private static final char REPLACEMENT = '\uFFFD';

    private LocaleText() {}

    /** Whether some of the text's bytes meant nothing in the locale, and have been replaced. */
    public static boolean isMangled(String text) {
        return text.indexOf(REPLACEMENT) >= 0;
    }
}
