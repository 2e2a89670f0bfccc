package dev.weft.sql.io.load.text;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The columns that a load takes from folders named {@code column=value}.
 *
 * @param keys the columns that the folders name, in the order of each uploaded file's values
 * @param shadowed those of them that every row of the files has itself
 */
public record FolderColumns(List<String> keys, Set<String> shadowed) {
    public static final FolderColumns NONE = new FolderColumns(List.of(), Set.of());

    /** The columns that folders give, in their order. */
    public List<String> names() {
        return keys.stream().filter(key -> !shadowed.contains(key)).toList();
    }

    /** One file's values by their columns. A value may be null. */
    public Map<String, String> values(List<String> partition) {
        Map<String, String> values = new HashMap<>();
        names().forEach(name -> values.put(name, partition.get(keys.indexOf(name))));
        return values;
    }
}
