package dev.weft.server.load;

import java.util.List;
import picocli.CommandLine.Option;

/** What the user says about CSV files, where their contents leave a doubt. */
final class CsvOptions {
    @Option(names = "--delimiter", paramLabel = "C", description = "Default: a comma, tab, semicolon or bar, as found.")
    Character delimiter;

    @Option(names = "--null", paramLabel = "TEXT", description = "Also means NULL in CSV, such as NA.")
    String nullText = "";

    @Option(names = "--header", description = "The first line names the columns, even if it looks like data.")
    boolean header;

    @Option(names = "--columns", paramLabel = "NAME", split = ",", description = "Names for CSV that has no header.")
    List<String> columns = List.of();
}
