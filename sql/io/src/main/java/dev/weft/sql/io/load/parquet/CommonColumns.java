package dev.weft.sql.io.load.parquet;

import com.google.common.collect.Sets;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.Set;

/** The columns of the files of one load, in the order of the first. A file without rows has no say beside one with rows. */
public final class CommonColumns {
    private final SequencedMap<String, FileType> types = new LinkedHashMap<>();
    private String first = "";
    private boolean hasRows;

    /** @throws Refusal if the file cannot be loaded with the earlier ones */
    public CommonColumns add(String name, ForeignParquet file) {
        if (!file.hasRows() && !types.isEmpty()) {
            return this;
        }
        SequencedMap<String, FileType> own = file.columns();
        if (!hasRows) {
            types.clear();
            types.putAll(own);
            first = name;
            hasRows = file.hasRows();
            return this;
        }
        Set<String> odd = Sets.symmetricDifference(types.keySet(), own.keySet());
        if (!odd.isEmpty()) {
            throw new Refusal(
                    "it does not have the columns of %s, since only one of them has %s; load them one after the other"
                            .formatted(first, Collections.min(odd)));
        }
        own.forEach((column, type) -> types.merge(
                column,
                type,
                (known, _) -> known.unitedWith(type)
                        .orElseThrow(() -> new Refusal("column %s is %s here, but %s in the files before it"
                                .formatted(column, type.displayName(), known.displayName())))));
        return this;
    }

    public SequencedMap<String, FileType> types() {
        return Collections.unmodifiableSequencedMap(types);
    }
}
