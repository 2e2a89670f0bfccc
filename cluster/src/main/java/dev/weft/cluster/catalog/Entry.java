package dev.weft.cluster.catalog;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonProperty;
import dev.weft.cluster.base.Json;
import java.util.List;
import java.util.Objects;

/** One key of the catalog with its value. It would be a Java record, except that it caches its decoded value. */
public final class Entry {
    private final String key;
    private final String json;
    private final long revision;
    private final List<String> roots;
    private volatile Object decoded;

    @JsonCreator
    public Entry(
            @JsonProperty("key") String key,
            @JsonProperty("json") String json,
            @JsonProperty("revision") long revision,
            @JsonProperty("roots") List<String> roots) {
        this.key = key;
        this.json = json;
        this.revision = revision;
        this.roots = List.copyOf(roots);
    }

    @JsonProperty
    public String key() {
        return key;
    }

    @JsonProperty
    public String json() {
        return json;
    }

    /** The catalog's revision when this key was last written. */
    @JsonProperty
    public long revision() {
        return revision;
    }

    /** The files that this entry keeps alive, in the store's notation. */
    @JsonProperty
    public List<String> roots() {
        return roots;
    }

    /** The value, decoded once and shared by all readers, who must not change it. */
    public <T> T as(Class<T> type) {
        Object value = decoded;
        if (!type.isInstance(value)) {
            value = Json.read(json, type);
            decoded = value;
        }
        return type.cast(value);
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof Entry that
                && key.equals(that.key)
                && revision == that.revision
                && json.equals(that.json)
                && roots.equals(that.roots);
    }

    @Override
    public int hashCode() {
        return Objects.hash(key, revision);
    }

    @Override
    public String toString() {
        return key + "@" + revision + " = " + json;
    }
}
