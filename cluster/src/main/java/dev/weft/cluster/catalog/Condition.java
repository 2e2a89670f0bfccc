package dev.weft.cluster.catalog;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonSubTypes.Type;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;

/** What must be true of the catalog for a transaction to commit. */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "is")
@JsonSubTypes({
    @Type(value = Condition.Absent.class, name = "absent"),
    @Type(value = Condition.Present.class, name = "present"),
    @Type(value = Condition.AtRevision.class, name = "at"),
    @Type(value = Condition.PrefixUnchanged.class, name = "unchanged")
})
public sealed interface Condition {
    record Absent(String key) implements Condition {}

    record Present(String key) implements Condition {}

    record AtRevision(String key, long revision) implements Condition {}

    /** The prefix has {@code count} keys and none was written after {@code revision}, so none came or went either. */
    record PrefixUnchanged(String key, long revision, int count) implements Condition {}

    String key();

    default boolean holdsIn(Snapshot snapshot) {
        return switch (this) {
            case Absent(var key) -> snapshot.get(key).isEmpty();
            case Present(var key) -> snapshot.get(key).isPresent();
            case AtRevision(var key, var revision) ->
                snapshot.get(key).filter(entry -> entry.revision() == revision).isPresent();
            case PrefixUnchanged(var prefix, var revision, var count) -> {
                List<Entry> entries = snapshot.scan(prefix);
                yield entries.size() == count && entries.stream().allMatch(entry -> entry.revision() <= revision);
            }
        };
    }
}
