package dev.weft.server.cli;

import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.TypeConversionException;

/** A number of bytes, written as {@code 1500M} or {@code 3G}. The launcher reads the same syntax. */
public record ByteSize(long bytes) {
    private static final Pattern SYNTAX = Pattern.compile("(\\d*\\.?\\d+)([MG])B?", Pattern.CASE_INSENSITIVE);

    public static ByteSize parse(String text) {
        Matcher matcher = SYNTAX.matcher(text);
        if (!matcher.matches()) {
            throw new TypeConversionException("'" + text + "' is not a size such as 1500M or 3G");
        }
        int shift = matcher.group(2).equalsIgnoreCase("G") ? 30 : 20;
        return new ByteSize((long) (Double.parseDouble(matcher.group(1)) * (1L << shift)));
    }

    /** Formats a size for people to read: rounded, in the unit that suits it. */
    public static String readable(double bytes) {
        String[] units = {"B", "kB", "MB", "GB", "TB", "PB"};
        int unit = 0;
        for (; bytes >= 1000 && unit < units.length - 1; unit++) {
            bytes /= 1000;
        }
        return String.format(Locale.ROOT, unit == 0 ? "%.0f %s" : "%.1f %s", bytes, units[unit]);
    }

    @Override
    public String toString() {
        return (bytes >> 20) + "M";
    }
}
