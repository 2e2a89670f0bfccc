package dev.weft.training.encoding;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.cluster.base.Json;
import org.junit.jupiter.api.Test;

final class StoredFeaturesTest {
    private static final String SCALING = "{\"mean\": 3, \"scale\": 2, \"fill\": 5}";

    @Test
    void aNumberWithoutBoundsIsNeitherBoundedNorFlagged() {
        var number = (Feature.Numeric) read("\"Numeric\", \"scaling\": " + SCALING);
        assertThat(number.width()).isEqualTo(1);
        assertThat(number.scaling().apply(-1e30)).isEqualTo(-0.5e30f);
        assertThat(number.scaling().apply(Double.POSITIVE_INFINITY)).isEqualTo(1);
    }

    @Test
    void aMomentWithoutWavesHasZerosForNull() {
        var moment = (Feature.Moment) read("\"Moment\", \"cycles\": [\"DAY\"], \"scaling\": " + SCALING);
        float[] inputs = {9, 9, 9};
        moment.expand(Double.NaN, inputs, 0);
        assertThat(inputs).containsExactly(1, 0, 0);
        assertThat(moment.maskRate()).isZero();
    }

    @Test
    void aCategoryWithoutAFlagTakesNullForAnotherValue() {
        var category = (Feature.Category) read("\"Category\", \"values\": [\"a\"]");
        assertThat(category.positionOfNull())
                .isEqualTo(category.positionOfOthers())
                .isEqualTo(1);
        assertThat(category.positions()).containsOnlyKeys("a");
        assertThat(category.maskRate()).isZero();
    }

    private static Feature read(String kindAndFields) {
        return Json.read("{\"column\": \"x\", \"kind\": " + kindAndFields + "}", Feature.class);
    }
}
