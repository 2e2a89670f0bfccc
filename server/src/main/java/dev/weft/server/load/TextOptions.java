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

    @Option(names = "--header", description = "The first line names the columns, even if it looks like data.")
    boolean header;

    @Option(names = "--columns", paramLabel = "NAME", split = ",", description = "Names for CSV that has no header.")
    List<String> columns = List.of();
}
