package dev.weft.server.load;

import dev.weft.sql.io.load.text.DateOrder;
import java.nio.charset.Charset;
import java.nio.file.Path;
import java.util.List;
import picocli.CommandLine.Option;

/** What the user says about text files, where their contents leave a doubt. */
final class TextOptions {
    @Option(names = "--delimiter", paramLabel = "C", description = "Default: a comma, tab, semicolon or bar, as found.")
    Character delimiter;

    @Option(names = "--null", paramLabel = "TEXT", description = "Also means NULL in CSV, such as NA.")
    String nullText = "";

    @Option(
            names = "--encoding",
            paramLabel = "NAME",
            description = "Such as windows-1252. Default: UTF-8, or what a byte order mark says.")
    Charset encoding;

    @Option(names = "--date-order", paramLabel = "dmy|mdy", description = "How to read dates such as 03/04/2026.")
    DateOrder dateOrder = DateOrder.UNKNOWN;

    /**
     * This loads the good rows of a file that has bad ones. It is off so that a load takes all rows or none, and
     * finding the bad ones takes a pass of its own. Set it for a file with a few faults that you can mend later. See
     * journal/loading-files.md.
     */
    @Option(
            names = "--max-bad-rows",
            paramLabel = "N",
            description = "Sets aside up to N rows that cannot be loaded. Default: 0.")
    long badRowsMax;

    @Option(
            names = "--bad-rows-file",
            paramLabel = "FILE",
            description = "Where to write those. Default: TABLE.bad-rows.jsonl.")
    Path badRowsFile;

    /**
     * This admits a header that looks like data, which is no gain in speed. It is off because a file without a header
     * would lose its first row. Turn it on when the names really are like 2025. See journal/loading-files.md.
     */
    @Option(names = "--header", description = "The first line names the columns, even if it looks like data.")
    boolean header;

    @Option(names = "--columns", paramLabel = "NAME", split = ",", description = "Names for CSV that has no header.")
    List<String> columns = List.of();
}
