package dev.weft.sql.lake.iceberg;

import dev.weft.sql.io.load.parquet.ForeignParquet.Terms;
import dev.weft.sql.io.load.parquet.ReadFields;
import dev.weft.sql.lake.folder.Footers;
import io.trino.filesystem.Location;
import io.trino.filesystem.TrinoFileSystem;
import io.trino.plugin.iceberg.delete.DeleteFile;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.iceberg.FileContent;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.MetadataColumns;

/**
 * Checks the pages of the files that say which rows are deleted, where a flipped bit would bring one row back and hide another. Such a
 * file may apply to many splits, so a scan remembers those that have passed.
 */
final class DeleteFileCheck {
    private static final List<Integer> POSITION_COLUMNS =
            List.of(MetadataColumns.DELETE_FILE_PATH.fieldId(), MetadataColumns.DELETE_FILE_POS.fieldId());

    private final Map<String, Terms> passed = new ConcurrentHashMap<>();

    Terms check(TrinoFileSystem files, DeleteFile deletion) {
        if (deletion.format() != FileFormat.PARQUET
                || deletion.parquetFileDecryptionData().isPresent()) {
            return Terms.ANY;
        }
        Terms known = passed.get(deletion.path());
        if (known != null) {
            return known;
        }
        List<Integer> columns =
                deletion.content() == FileContent.EQUALITY_DELETES ? deletion.equalityFieldIds() : POSITION_COLUMNS;
        var fields = ReadFields.byNumber(columns.stream().map(List::of).toList());
        long length = deletion.fileSizeInBytes();
        Terms terms = Footers.with(
                files, Location.of(deletion.path()), length, file -> file.check(fields, fields, 0, length, _ -> false));
        passed.put(deletion.path(), terms);
        return terms;
    }
}
