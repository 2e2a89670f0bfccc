package dev.weft.sql.io.unload;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weft.sql.io.load.text.Conventions;
import dev.weft.sql.io.load.text.CsvDialect;
import dev.weft.sql.io.load.text.CsvFields;
import dev.weft.sql.io.load.text.CsvRecords;
import dev.weft.sql.io.load.text.CsvSurvey;
import dev.weft.sql.io.load.text.FieldParser;
import dev.weft.sql.io.load.text.HeaderNames;
import dev.weft.sql.io.load.text.HeaderQuotes;
import dev.weft.sql.io.load.text.TextMarks;
import io.airlift.slice.DynamicSliceOutput;
import io.airlift.slice.Slice;
import io.airlift.slice.Slices;
import io.trino.spi.Page;
import io.trino.spi.block.Block;
import io.trino.spi.type.Type;
import java.util.List;
import java.util.Map;

/** A file of CSV with its header, or of JSON Lines. It mostly fits one fragment. */
final class TextPiece implements PieceWriter {
    private static final int BYTES = Fragment.BYTES_MAX * 15 / 16;

    private final DynamicSliceOutput file = new DynamicSliceOutput(Fragment.BYTES_MAX);
    private final StringBuilder line = new StringBuilder();
    private final List<String> names;
    private final List<Type> types;
    private final boolean csv;
    private final boolean isSigned;
    private final HeaderNames headerNames;
    private final UnmarkedTexts unmarked;

    /** The current row of CSV, without quotes. */
    private final String[] fields;

    TextPiece(List<String> names, List<Type> types, boolean csv) {
        this.names = names;
        this.types = types;
        this.csv = csv;
        var header = HeaderQuotes.ofUnload(
                names, column -> isText(types.get(column)), column -> FieldParser.isNested(types.get(column)));
        isSigned = header.isSigned();
        headerNames = new HeaderNames(names);
        unmarked = new UnmarkedTexts(names, header, column -> csv && isText(types.get(column)));
        fields = new String[names.size()];
        if (csv) {
            file.writeBytes(header.line().getBytes(UTF_8));
        }
    }

    private static boolean isText(Type type) {
        return FieldParser.holdsText(type) || FieldParser.isJson(type);
    }

    @Override
    public int write(Page page, int from) {
        int row = from;
        do {
            byte[] record = csv ? csvRecord(page, row) : jsonRecord(page, row);
            TextValues.checkRecordFits(record.length);
            file.writeBytes(record);
            file.writeByte('\n');
        } while (++row < page.getPositionCount() && !isFull());
        return row;
    }

    @Override
    public boolean isFull() {
        return file.size() >= BYTES;
    }

    @Override
    public long retainedBytes() {
        return file.getRetainedSize() + 2L * line.capacity();
    }

    @Override
    public Slice finish() {
        return file.slice();
    }

    @Override
    public Map<String, Long> unmarkedTexts() {
        return unmarked.guesses();
    }

    private byte[] jsonRecord(Page page, int row) {
        line.setLength(0);
        TextValues.appendRecord(names, types, page, row, line);
        return line.toString().getBytes(UTF_8);
    }

    private byte[] csvRecord(Page page, int row) {
        String text = csvLine(page, row, false);
        byte[] bytes = text.getBytes(UTF_8);
        if (text.indexOf('\n') < 0 && text.indexOf('\r') < 0) {
            return bytes;
        }
        var record = new CsvRecords("", 1, bytes, bytes.length, true, new CsvDialect(','));
        return record.next() && record.joinsRows() ? csvLine(page, row, true).getBytes(UTF_8) : bytes;
    }

    private String csvLine(Page page, int row, boolean quotesAll) {
        line.setLength(0);
        for (int column = 0; column < types.size(); column++) {
            TextValues.checkRecordFits(line.length());
            if (column > 0) {
                line.append(',');
            }
            Block values = page.getBlock(column);
            if (values.isNull(row)) {
                fields[column] = "";
            } else {
                String text = TextValues.text(types.get(column), values, row);
                fields[column] = text;
                unmarked.add(column, text);
                line.append(quotesAll || needsQuotes(types.get(column), text) ? CsvFields.quoted(text) : text);
            }
        }
        if (names.size() > 1
                && headerNames.repeatIn(column -> Slices.utf8Slice(fields[column])) != HeaderNames.Repeat.NONE) {
            throw FileTypes.refusal("a row holds the names of its columns, and would be read back as a second header;"
                    + " unload to JSON Lines or Parquet, or rename a column in a --query");
        }
        return line.toString();
    }

    /** Without quotes, a load would ask whether a text such as NA means NULL, make a number of one such as 1.10, and refuse a closing Total. */
    private boolean needsQuotes(Type type, String text) {
        return !TextValues.isLiteral(type, text)
                && (CsvFields.needsQuotes(text)
                        || Conventions.mayMeanNull(Slices.utf8Slice(text))
                        || (!isSigned && CsvSurvey.isTotal(Slices.utf8Slice(text)))
                        || (isText(type) && TextMarks.mayBeValue(text)));
    }
}
