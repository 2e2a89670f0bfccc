package dev.weft.server.load;

import dev.weft.sql.io.load.text.BinaryText;
import dev.weft.sql.io.load.text.Conventions;
import dev.weft.sql.io.load.text.CsvDialect;
import dev.weft.sql.io.load.text.DateOrder;
import dev.weft.sql.io.load.text.DecimalMark;
import java.nio.charset.Charset;
import java.nio.file.Path;
import java.util.List;
import picocli.CommandLine.Option;

/** What the user says about text files, where their contents leave a doubt. */
final class TextOptions {
    @Option(names = "--delimiter", paramLabel = "C", description = "Default: a comma, tab, semicolon or bar, as found.")
    Character delimiter;

    @Option(
            names = "--quotes",
            paramLabel = "doubled|backslash|none",
            description = "How quotes stand inside quotes, or that no field is quoted.")
    CsvDialect.Quotes quotes = CsvDialect.Quotes.UNKNOWN;

    @Option(names = "--null", paramLabel = "TEXT", description = "Also means NULL, such as NA. May be repeated.")
    List<String> nulls = List.of();

    @Option(names = "--decimal-mark", paramLabel = "comma|point", description = "Reads 1.250,5 or 1,250.5 as a number.")
    DecimalMark decimalMark = DecimalMark.UNKNOWN;

    /**
     * This admits padded and signed numbers, which is no gain in speed. It is off because a postal code or a telephone
     * number would become another one. Turn it on when 007 really is seven. See journal/loading-files.md.
     */
    @Option(names = "--codes-as-numbers", description = "Reads 007, +47 and 1E5 as numbers.")
    boolean codesAreNumbers;

    @Option(
            names = "--encoding",
            paramLabel = "NAME",
            description = "Such as windows-1252. Default: UTF-8, or what a byte order mark says.")
    Charset encoding;

    @Option(names = "--date-order", paramLabel = "dmy|mdy", description = "How to read dates such as 03/04/2026.")
    DateOrder dateOrder = DateOrder.UNKNOWN;

    @Option(
            names = "--binary",
            paramLabel = "hex|base64",
            description = "How a varbinary is spelled. Default: hex, unless it may be Base64.")
    BinaryText binary = BinaryText.UNKNOWN;

    /**
     * This admits a last row that is labelled as a total, which is no gain in speed. It is off because such a row doubles every sum. Turn it on when the label is a name or a category. See journal/meaning-of-values.md.
     */
    @Option(names = "--keep-total", description = "Loads a last row that is labelled Total or the like.")
    boolean keepsTotal;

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
     * This admits a header that leaves most columns unnamed, which is no gain in speed. It is off because such a line is
     * nearly always a title. Turn it on when it is not, or to be spared the note on the names. See journal/loading-files.md.
     */
    @Option(names = "--header", description = "Confirms that the first line names the columns.")
    boolean header;

    @Option(names = "--columns", paramLabel = "NAME", split = ",", description = "Names for CSV that has no header.")
    List<String> columns = List.of();

    Conventions conventions(List<InputFile> files) {
        var conventions = new Conventions(dateOrder, decimalMark, nulls, codesAreNumbers).with(binary);
        for (String key : files.getFirst().partition().keySet()) {
            conventions = conventions.besideFolders(InputFile.folderValues(files, key));
        }
        return conventions;
    }
}
