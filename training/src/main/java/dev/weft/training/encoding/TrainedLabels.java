package dev.weft.training.encoding;

import java.util.List;
import java.util.Optional;

/**
 * What a job's scan has found of its labels, by which its result is judged.
 *
 * @param classes is present if the model classifies
 * @param constant the one prediction that suits the training rows best, or none if there are too many classes to record it
 * @param dividedShare of the held-out rows, that have a copy among the training rows although the holdout means to keep copies together
 */
public record TrainedLabels(Optional<ClassSizes> classes, List<Float> constant, float dividedShare) {}
