package dev.weft.store.backup;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.weft.store.CopyPlacement;
import dev.weft.store.FileRef;
import dev.weft.store.Lease;
import java.util.Set;

/** What a node is to do with each file of a batch. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
@JsonSubTypes({
    @JsonSubTypes.Type(Chore.Save.class),
    @JsonSubTypes.Type(Chore.Verify.class),
    @JsonSubTypes.Type(Chore.Load.class),
    @JsonSubTypes.Type(Chore.Reinstate.class)
})
public sealed interface Chore {
    /** Writes the file to the target, provided that the target has the {@linkplain TargetClaim#mark mark}. A paused writer may still delete the unsafe names. */
    record Save(String mark, Set<String> unsafeNames) implements Chore {
        String nameFor(FileRef file) {
            String usual = Archive.nameOf(file);
            return unsafeNames.contains(usual) ? usual + Archive.SPARE : usual;
        }
    }

    /** Reads the file from the target. */
    record Verify() implements Chore {}

    /**
     * Writes the file to the store as a new one.
     *
     * @param copies how many it had
     */
    record Load(Lease lease, int copies) implements Chore {
        public CopyPlacement placement() {
            return copies == CopyPlacement.table().copies() ? CopyPlacement.table() : CopyPlacement.upTo(copies);
        }
    }

    /** Puts a lost file back under its own reference. */
    record Reinstate() implements Chore {}
}
