package dev.weft.training.encoding.fit;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import dev.weft.training.encoding.exact.ExactSum;
import java.math.BigDecimal;
import java.util.Arrays;

/**
 * What the rows' weights add to a few numbered sums, beyond what rows of weight 1 would. So a source without weights pays
 * nothing for it. It is exact, and therefore the same in any order.
 */
final class Surplus {
    private static final ExactSum[] NONE = {};

    private ExactSum[] sums;

    Surplus() {
        this(NONE);
    }

    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    private Surplus(ExactSum[] sums) {
        this.sums = sums;
    }

    /** Counts a row in a sum of rows. */
    void add(int place, double weight) {
        add(place, weight, 1, 1);
    }

    /** Counts a row in a sum of products. */
    void add(int place, double weight, double left, double right) {
        if (weight != 1) {
            ExactSum sum = sumAt(place);
            sum.addProduct(weight, left, right);
            sum.addProduct(-1, left, right);
        }
    }

    void add(int place, Surplus other, int theirPlace) {
        if (theirPlace < other.sums.length) {
            sumAt(place).add(other.sums[theirPlace]);
        }
    }

    void add(Surplus other) {
        for (int place = 0; place < other.sums.length; place++) {
            add(place, other, place);
        }
    }

    /** Makes room for a new sum, and drops the last if there would be more than so many. */
    void insert(int place, int places) {
        if (place < sums.length) {
            sums = sums.length < places ? Arrays.copyOf(sums, sums.length + 1) : sums;
            System.arraycopy(sums, place, sums, place + 1, sums.length - place - 1);
            sums[place] = new ExactSum();
        }
    }

    BigDecimal at(int place) {
        return place < sums.length ? sums[place].exact() : BigDecimal.ZERO;
    }

    private ExactSum sumAt(int place) {
        if (place >= sums.length) {
            ExactSum[] fewer = sums;
            sums = new ExactSum[place + 1];
            Arrays.setAll(sums, index -> index < fewer.length ? fewer[index] : new ExactSum());
        }
        return sums[place];
    }

    @JsonValue
    ExactSum[] sums() {
        return sums;
    }
}
