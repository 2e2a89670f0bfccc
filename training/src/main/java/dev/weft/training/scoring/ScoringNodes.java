package dev.weft.training.scoring;

import dev.weft.executor.ForwardSpec;
import dev.weft.store.FileRef;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;

/** The nodes of a job's attempt, which score rows beside its training, each with the weights that it has saved. */
public interface ScoringNodes {
    ScoringNodes NONE = _ -> Optional.empty();

    /**
     * @param rows drawn by a {@link Validator}
     * @param chosen those that are to be scored, which are numbered from 0 in this order
     * @param without the features that count as NULL
     */
    record Order(Scorers.Subject subject, FileRef rows, List<Chosen> chosen, List<String> without) {
        public int size() {
            return chosen.stream().mapToInt(Chosen::size).sum();
        }
    }

    /**
     * At least one row of a file.
     *
     * @param file its position among those of the drawn rows
     * @param bits of a {@link BitSet}
     */
    record Chosen(int file, byte[] bits) {
        public int size() {
            return BitSet.valueOf(bits).cardinality();
        }

        public int[] positions() {
            return BitSet.valueOf(bits).stream().toArray();
        }
    }

    /** @param losses of some rows from the first on, as doubles */
    record Piece(int first, byte[] losses) {}

    /** One node's part in an {@link Order}. It has the losses of the rows whose predictions end there. */
    interface Share extends ForwardSpec.Callbacks {
        List<Piece> pieces();
    }

    /**
     * The losses of all rows, or nothing if they must be scored elsewhere.
     *
     * @throws dev.weft.cluster.base.ClusterException if the attempt has broken down
     */
    Optional<List<Piece>> score(Order order);
}
